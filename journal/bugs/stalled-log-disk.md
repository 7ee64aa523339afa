# A node with a stalled log disk was ready

**Found.** A tester of the log blocked one node's `fsync`. It stored none of 640 turns, and `status`
exited with 0. The finder and the fix's author are models, so this account is model-labelled.

**Cause.** The status was captured after each finished batch, on the blocked thread. A review found
related faults: statistics accessed the disk on the event loop, shutdown waited for the thread, and
one exception ended the queue's or the scrubber's loop.

**Fix.** After 15 s in which no function returns on that thread, all waiting and new requests fail,
and the node is `disk failed` until the thread resumes. The time is counted in polls, so a paused
process raises no alarm. The loops contain each failure.

**Cost.** A single step of over 15 s also counts as a stall. The first opening has no timeout,
because a large file takes minutes.

**Test.** `tests/turn_log/test_replica_worker.py`.
