# A rolling restart left a group without a coordinator

**Found.** A tester of the operator's tools swapped two `rtt_ms` values and followed the manual.
After the second restart, 0 of 297 turns succeeded in 190 s. The finder and the fix's author are
models, so this account is model-labelled.

**Cause.** The coordinator was the group's first node, in an order that depends on links and file
order, so old and new nodes deferred to each other. Reading found two more cases: the groups
themselves can differ, and a coordinator with an old topology repeats an assignment that exceeds a
restarted node's lower limits.

**Fix.** The order is by site name. A node that lacks an expert and has heard from no coordinator of
the same group for two intervals takes the role until it has coverage. Nodes report their own
limits.

**Rejected.** Letting every node without coverage repair at once: under a partial partition, it
would undo the working coordinator's steps.

**Cost.** While groups differ, a repair can start 20 to 30 s late, and two groups that share a site
can undo each other's changes until the restart ends.

**Test.** The last three tests of `tests/placement/runtime/test_coverage_repair.py`.
