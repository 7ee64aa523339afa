# An interrupted deletion left its text on every disk

**Found by** a model that tested the turn log. The fix and its labels are a model's too.

**How it showed.** The entry node was killed among 16 DELETEs. After 45 s, 4 or 5 dialogues were deleted but still in
all three logs.

**Cause.** Only a proposer sent the purge, after the tombstone's decision. Without retention, nothing else read the key.

**Fix.** The store notes each tombstone that it writes or scans. A replica reads any key that still ends in one after a
sweep interval, which completes the deletion.

**Cost.** A restart needs [an index](late-erasure-on-large-logs.md) to find the tombstones again.

**Test.** `tests/turn_log/test_deleted_text.py::test_replicas_complete_an_interrupted_deletion`.
