# A second `--retire` moved shards back to a retired site

**Found.** A tester of the operator's tools suspected it, and reading confirmed it. The finder and
the fix's author are models, so this account is model-labelled.

**Cause.** The targets are all configured sites that the command does not name.

**Fix.** `--retire` is refused if it omits a draining site that holds no shard.

**Rejected.** Refusing a plain `rebalance` too: that is how a site is taken back. `--lost` is never
refused.

**Cost.** None.

**Test.**
`tests/cluster/test_operator_commands.py::test_a_site_change_is_checked_and_its_cluster_can_start_empty`.
