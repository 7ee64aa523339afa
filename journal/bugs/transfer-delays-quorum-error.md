# A large transfer delayed the error for a missing quorum

**Found by** the model that wrote the turn log's fixes. Other models wrote the test, in one process, and the fix; the
labels are model-labelled.

**How it showed.** With two replicas stopped and the transfer to the third held, an append of 512 KiB
outlasted twice the operation's timeout. One of 100 bytes failed within it.

**Cause.** The 5 s timeout is suspended while the key has a transfer, and the broadcast waited for the last
replica although it could not form a quorum.

**Fix.** A broadcast ends once only transfers remain, and too few for a quorum.

**Rejected.** The same rule for small calls: the last vote may name a newer shard map, in which there is a quorum.

**Test.** `tests/turn_log/test_open_limits.py::test_large_append_without_a_quorum_fails_within_the_timeout`.
