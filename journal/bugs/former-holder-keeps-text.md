# A deletion did not reach a shard's former holder

**Found by** a model that tested the operator's tools. The fix and its labels are a model's too.

**How it showed.** A retiring node with 10,000 dialogues and a slow disk kept 7 of 20 deleted messages for over 30 s,
with `has_residue` false.

**Cause.** Purges and repair cover current holders only. The former holder erased in shard order, in the loop that also
schedules repair.

**Fix.** Erasure has its own task, and counts as residue. Meanwhile the node polls the members for their recent purges,
and erases those keys first. Keeping former holders in the map was rejected: it changes the stored format, and a lost
purge would still need repair.

**Cost.** Up to 65,536 keys in each node's memory. A deletion that no member still remembers waits for the erasure.

**Test.** `tests/turn_log/test_deleted_text.py`.
