# Deleted text can outlast 30 s on a large log (open)

**Found by** the model that wrote the turn log's fixes. Another model wrote the test, in one process; the
labels are model-labelled.

**How it showed.** Text stayed on disk in two cases: all three replicas restarted after an interrupted DELETE,
and a shard's former holder missed more purges than the members remember (65,536; 2 in the test). The tests
stall the scan and the erasure instead of building a large log. With a normal scan, or enough remembered
purges, the text was erased.

**Cause.** Pending tombstones and recent purges are listed only in memory. Without them, the text waits for
the first scan or for the erasure of the moved shards, which are both linear in the log.

**Fix.** Not attempted. Both lists could be stored.

**Expected to fail,** in `tests/turn_log/test_open_limits.py`:
`test_interrupted_deletion_completes_before_the_first_scan_ends`,
`test_former_holder_erases_text_after_missing_many_purges`.
