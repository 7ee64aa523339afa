# After a restore of all nodes, every rebalance failed

**Found by** a model that tested the operator's tools. The fix is a model's too.

**How it showed.** Of five sites' backups, only one followed a rebalance, and that site was no replica of the map's shard. Every
later `rebalance` repeated `internal error: ValueError`.

**Cause.** The newer map spread to all nodes, but its log was restored without it. The coordinator appended beyond the log's end.

**Fix.** The command names the cause. With `--accept-data-loss`, it [recovers every shard](unblocked-shards-skip-recovery.md),
which continues the map in a new log.

**Cost.** None.

**Test.** The race `restore_log_of_the_map_to_an_earlier_version`, in `tests/turn_log/test_simulation.py`.
