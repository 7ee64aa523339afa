# A half-saved large turn blocked its dialogue on nearly full disks

**Found** by a test that failed in 5 of 48 concurrent runs. The analysis, the fix and their labels are models'.

**Cause.** A proposer skipped the only holder of a turn that fits nowhere else only if a vote had `is_full`. A replica
with room for small writes clears that flag, although the turn still does not fit.

**Fix.** The proposer skips the holder after any accept without a quorum. Eight at a time on three CPUs, the test failed
28 of 96 runs before, and none of 96 after.

**Cost.** If that accept failed for another reason while a replica is down, one attempt is wasted.

**Test.** `tests/turn_log/test_full_disk_reads.py::test_half_accepted_turn_that_fits_nowhere_blocks_no_read_or_deletion`,
and the race `accept_turn_that_exceeds_two_nearly_full_disks`.
