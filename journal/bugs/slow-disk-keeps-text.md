# A replica with a slow disk kept deleted text for minutes (partly open)

**Found by** a tester of the core, a model. The fix is a model's too, and the labels are model-labelled.

**How it showed.** One of three nodes took 500 ms per `fsync`, under 60 turns/s. It still had 20 of 20 texts 96 s after their deletion.

**Cause.** No proposer waits for the third replica, so its queue stayed full of votes. A purge was refused, or waited over a minute.

**Fix.** Purges precede the other requests, and are admitted up to twice the queue's limit. To the protocol, the overtaken
requests are delayed messages. No text remained at the first check, after 32 s.

**Cost.** At a replica with a backlog, votes wait for the purges.

**Still open.** Such a replica erased after 50 to 64 s if it had missed the purge, since repair waits behind the votes, and after 30 to
60 s in a burst of 4,000 deletions. Priority for repair was [rejected](catch-up-under-overload.md) untried.

**Test.** `tests/turn_log/test_open_limits.py::test_purge_precedes_a_full_queue_of_votes`.
`test_repair_of_a_missed_purge_does_not_wait_behind_queued_votes` and `test_purge_is_not_refused_behind_a_full_queue_of_purges`
are expected to fail.
