# Deleted text can outlast 30 s on a large log

**Found by** the model that wrote the turn log's fixes. Another model wrote the test, in one process; the
labels are model-labelled.

**How it showed.** Text stayed on disk in two cases: all three replicas restarted after an interrupted DELETE,
and a shard's former holder missed more purges than the members remember (65,536; 2 in the test). The tests
stall the scan and the erasure instead of building a large log. With a normal scan, or enough remembered
purges, the text was erased.

**Cause.** Pending tombstones and recent purges are listed only in memory. Without them, the text waits for
the first scan or for the erasure of the moved shards, which are both linear in the log.

**Fix.** A partial SQLite index lists the pending tombstones, and a start reads it. A purge moves its head
to the end of the table, so the table stores the order of the purges. A former holder reads the members'
tables from that end, which reaches a deletion in time proportional to the keys added or purged since.
Neither changes the log's format.

**Rejected.** A table of tombstones would lack those from before the upgrade, which restarts all replicas.
Replacing a former holder's file by an empty one works only if it keeps no shard.

**Cost.** The first start builds the index, which reads every leaf of the entries (0.06 s for 200,000 cached
turns). On a full disk it starts without it. Each deletion writes a few more pages, and members list their
heads while a former holder erases.

**Test.** `tests/turn_log/test_erasure_during_repairs.py`, and in `tests/turn_log/test_open_limits.py`:
`test_interrupted_deletion_completes_before_the_first_scan_ends`,
`test_former_holder_erases_text_after_missing_many_purges`.
