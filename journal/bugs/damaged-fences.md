# A flipped bit in the fences of two nodes needed the operator

**Found by** a model that tested the rule for [new directories](two-replaced-nodes.md), which caused it.
The fix is a model's too, and the labels are model-labelled.

**How it showed.** Two of three stopped nodes had one bit of that row flipped. They did not catch up, and a GET got 503.

**Cause.** The row also records that the replica caught up in this directory. The salvage dropped it, so both directories were new.

**Fix.** The same transaction writes a second table, `fences_copy`. The salvage takes whichever row is intact. The rule is unchanged.

**Cost.** About 6 KiB more per change of fences, with 1,024 shards. A node that loses both rows counts as new, and so does one
whose only row is damaged before its first start on this release.

21ed652 does not update the copy. A salvage directly after running it again may restore older fences, which the protocol
treats as an old disk. That was reasoned, not run.

**Test.** `tests/turn_log/test_sqlite_store.py::test_damaged_fences_need_a_copy_or_after_a_restart_a_salvage`.
