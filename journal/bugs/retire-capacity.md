# `rebalance --retire` accepted a site that the model needed

**Found.** A tester of the operator's tools retired the only large site and stopped it. 12 of 12
turns got 503. The finder and the fix's author are models, so this account is model-labelled.

**Cause.** Only the later `init` checked the expert slots.

**Fix.** The node refuses a retirement unless the remaining sites of one placement group can hold the
model. The first fix added the slots of all groups, and another tester stopped a cluster with one retirement in
each of two. A retiring
node with a failed disk is now drained too.

**Rejected.** Refusing `--lost` as well would leave the log without its third replica, and restore
no expert.

**Cost.** None.

**Test.**
`tests/cluster/test_operator_commands.py::test_a_site_change_is_checked_and_its_cluster_can_start_empty`
and `tests/cluster/test_retirement_capacity.py`.
