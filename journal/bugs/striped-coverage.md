# A rolling restart to the `striped` placement stopped the cluster

**Found** by a tester of the operator's tools; the testers and developers are models. After two of four sites had
restarted, 96 experts were loaded nowhere, and every turn got 503.

**Cause.** Restarted nodes load the new policy's first placement, while the others keep the old one. `striped` never
repaired anything, so it also broke the promise that a dialogue resumes after a site's loss.

**Fix.** `striped` restores missing experts like the other policies, and makes no other change.

**Cost.** It is no longer a baseline without repair. A repair also fills spare slots.

**Test.** `tests/placement/runtime/test_coverage_repair.py::test_a_rolling_restart_to_the_striped_policy_keeps_every_expert`.
A planner test that required the missing repair now requires the repair, and no change after it.
