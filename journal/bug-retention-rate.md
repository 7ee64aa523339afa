# Retention fell behind a light load

**Found.** A tester of the operator's tools saved 10 dialogues a second on three sites 80 ms apart,
with 10 s of retention. 35 s after the last expiry, 408 of 600 were still readable. The finder and
the fix's author are models, so this account is model-labelled.

**Cause.** A sweep deleted one dialogue at a time, and all three replicas competed for the same
ones. The scan also slept 20 ms per 32 keys, which limited it to 1,600 keys a second.

**Fix.** A sweep runs 16 deletions at a time. The replicas of a shard have ranks, and each waits one
sweep interval longer than the previous one. The scan sleeps only as long as a page took.

**Rejected.** A single sweeper per shard would never expire a dialogue that its replica lacks or
cannot read.

**Cost.** A sweep uses the log's thread for up to half of the time. Its duration still grows with
the number of keys, tombstones included.

**Test.** The last three tests of `tests/dialogues/test_retention.py`. The last one is expected to
fail: skipping tombstones needs an index, and so a new log format.
