# A half-accepted turn blocked reads on full disks

**Found.** The author of fencing recorded it as a limit. A turn that one replica accepted, and that
fits in no other's reserve, made reads and deletions fail. The finder and the fix's author are
models, so this account is model-labelled.

**Cause.** Each attempt used the two fastest votes. If one was the holder's, the turn had to be
written to a second disk.

**Fix.** After that write fails, the next attempt reads the other two members. Any quorum is safe.

**Still open.** A full replica that restarts with over 512 missing keys in a shard abstains on the
shard, which then needs both other replicas. It must remember each missing head, has no disk space
for them, and its memory must stay bounded. A larger limit would only delay this.

**Cost.** One more attempt.

**Test.** `tests/turn_log/test_full_disk_reads.py`, with one expected failure, and a race in the
simulation.
