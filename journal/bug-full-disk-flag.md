# Open: a half-saved large turn can block its dialogue on nearly full disks

**Found** by a test that failed in 5 of 48 concurrent runs. The analysis is a model's.

**Cause.** A proposer skips the only holder of a turn that fits nowhere else only if a vote has `is_full`. By
reading, a replica with room for small writes clears that flag again, although the turn still does not fit.
With the flag set in every vote, 96 of 96 runs passed. With it cleared, all failed.

**Fix.** None yet. Skipping the holder after any accept without a quorum is the next thing to try, with a
case in the simulation.

**Test.** `tests/turn_log/test_full_disk_reads.py::test_half_accepted_turn_that_fits_nowhere_blocks_no_read_or_deletion`
has one case for each value of the flag. The second is expected to fail.
