# `drain` stopped at a site's first unreachable node

**Found.** A tester of the operator's tools killed one of a site's two nodes. `drain` and `drain
--cancel` never reached the other. The finder and the fix's author are models, so this account is
model-labelled.

**Cause.** The nodes were called in order, and the first error ended the command.

**Fix.** Every node is called. `drain` names unreachable nodes and waits for them until `--timeout`.

**Rejected.** Waiting also when no node answers the first request: a stopped cluster should give an
error at once.

**Cost.** None.

**Test.**
`tests/cluster/test_operator_commands.py::test_drain_reaches_the_other_nodes_of_a_site_and_outlasts_a_restart`.
