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

**Second cause.** A sweep read every key, so tombstones and index records, which stay for good, made
it slower with the log's age. The store now keeps the row ids of its stored dialogues in memory, and
fills that set while it reads the heads at the start. An index in the file was rejected: each write
would change one more page, and its damage would hide dialogues from the sweep.

**Cost.** A sweep uses the log's thread for up to half of the time, and reads the last turn of each
stored dialogue. The set takes two bytes per dialogue.

**Test.** The last three tests of `tests/dialogues/erasure/test_retention.py`, and
`tests/turn_log/test_dialogue_listing.py`.
