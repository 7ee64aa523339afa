# A half-accepted turn blocked reads on full disks

**Found.** The author of fencing recorded it as a limit. A turn that one replica accepted, and that
fits in no other's reserve, made reads and deletions fail. The finder and the fix's author are
models, so this account is model-labelled.

**Cause.** Each attempt used the two fastest votes. If one was the holder's, the turn had to be
written to a second disk.

**Fix.** After that write fails, the next attempt reads the other two members. Any quorum is safe.

**Cost.** One more attempt.

**Test.** `tests/turn_log/test_full_disk_reads.py`, and a race in the simulation.
