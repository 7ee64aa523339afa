# A damaged quarantined file was never salvaged

**Found by.** `test_promises_hold_under_every_fault_action`, once: `old_disk` and then `corrupt_log`
chose the same site, and the second fault came before the quarantined file had been erased.

**Symptom.** The node logged `turn log is unreadable`, and kept `turn-log.unreadable-1`, which no
deletion and no recovery reaches.

**Cause.** Only the main file was salvaged. A quarantined file that failed its check at opening was
renamed, however small the damage. Damage that was found later, as in a large file, ended every
pass of the eraser at the same key.

**Wrong guess.** That the salvage could not read the new digest tables. The main file's salvage in
the same run succeeded.

**Fix.** Either kind of damage closes the file. The eraser copies its intact records in steps of
20 ms, marks the copy as salvaged, so that a recovery counts it as incomplete, and renames it.

**Rejected.** Deleting the file: it may have the only copy of a turn. A salvage in one step: a large
file would stall the node's replica.

**Tests.** `tests/turn_log/test_quarantine_damage.py`.
