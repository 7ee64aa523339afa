# `rebalance --lost` gave shards to a site that was being removed

**Found by** a model that tested the operator's procedures. The fix is a model's too.

**How it showed.** Site c died during the rolling restart that removes the retired site e. `rebalance --lost c` made e a learner, and
waited for it without end. Once c was back, `status` printed that its shard map names an unknown node, but exited with 0.

**Cause.** A coordinator takes its targets from its own configuration, which still had e. With `--lost`, the command cannot
refuse differing configurations, since the site must be replaced before any restart. And the exit status ignored that problem.

**Fix.** The command also excludes each site that holds no shard and does not answer, or is missing from a running node's configuration.
That covers a site that is being added. If fewer than three sites would remain, it waits for that site as before. `status` exits with 1.

**First attempt.** It read the configurations once. A tester paused the coordinator during that query, and the hang returned. The
command now prefers a coordinator that has answered, and asks again after a failed step: a coordinator that had restarted
with new files refused the removed site as unknown.

**Cost.** With `--lost`, the command first waits up to 5 s for the nodes' statuses.

**Test.** The last three tests of `tests/cluster/test_restored_site_map.py`, and `test_exit_code_of_status`.
