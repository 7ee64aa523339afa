# A new cluster could not drop a site that never started

**Found by** a model that tested the log's fixes. The fix is a model's too, so the labels are model-labelled.

**How it showed.** `rebalance --lost` hung, and `init --change-sites` said that no node had answered.

**Cause.** A regression: a new cluster now [waits for every node](copy-from-before-reset.md), and neither command
expected running nodes without a shard map.

**Fix.** `rebalance` refuses, and names the missing nodes and the steps. `init --change-sites` proceeds if every
remaining node answers that it has no map.

**Cost.** If all remaining disks were emptied, `init` cannot tell whether the omitted site has data. That disk keeps it.

**Test.** `tests/cluster/test_cluster_reset.py::test_new_cluster_can_drop_a_site_that_never_started`.
