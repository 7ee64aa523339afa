# `rebalance` reported success while an added site had no shard

**Found.** A tester of the operator's tools left one node out of the rolling restart. `rebalance`
printed that the shards were balanced. The finder and the fix's author are models, so this account
is model-labelled.

**Cause.** The first node took the targets from its own topology.

**Fix.** Before and after its work, `rebalance` compares each running node's list of nodes with
`cluster.json`, and names one that differs.

**Rejected.** Checking with `--lost` too: that must run before any restart.

**Cost.** None.

**Test.**
`tests/cluster/test_operator_commands.py::test_a_site_change_is_checked_and_its_cluster_can_start_empty`.
