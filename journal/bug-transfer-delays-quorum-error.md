# A large transfer delays the error for a missing quorum (open)

**Found by** the model that wrote the turn log's fixes. Another model wrote the test, in one process; the
labels are model-labelled.

**How it showed.** With two replicas stopped and the transfer to the third held, an append of 512 KiB
outlasted twice the operation's timeout. One of 100 bytes failed within it.

**Cause.** The 5 s timeout is suspended while the key has a transfer, and the broadcast waits for the last
replica although it cannot form a quorum.

**Fix.** Not attempted. The broadcast could end once too few calls remain for a quorum.

**Expected to fail,** in `tests/turn_log/test_open_limits.py`:
`test_large_append_without_a_quorum_fails_within_the_timeout`.
