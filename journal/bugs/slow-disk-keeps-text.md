# A replica with a slow disk kept deleted text for minutes

**Found by** a tester of the core, a model. The fix is a model's too, and the labels are model-labelled.

**How it showed.** One of three nodes took 500 ms per `fsync`, under 60 turns/s. It still had 20 of 20 texts 96 s after their deletion.

**Cause.** No proposer waits for the third replica, so its queue stayed full of votes. A purge was refused, or waited over a minute.

**Fix.** Purges precede the other requests, and are admitted up to twice the queue's limit. To the protocol, the overtaken
requests are delayed messages. No text remained at the first check, after 32 s.

**Cost.** At a replica with a backlog, votes wait for the purges.

**The rest.** Such a replica erased after 50 to 64 s if it had missed the purge, since repair waited behind the votes, and after 30 to
60 s in a burst of 4,000 deletions, at 128 purges per commit. Repair now has a [CPU limit](../turn-log-growth.md), so it always goes first.
A purge is never refused, and up to 2,048 share a batch. With sleeps of 0.5 s per commit and 1.5 s per WAL reset at one of three replicas, the text of a burst of 4,000 deletions
was gone 10 s after the burst's end instead of 54 s (one run each).

**Test.** In `tests/turn_log/test_open_limits.py`: `test_purge_precedes_a_full_queue_of_votes`, `test_backlog_of_purges_shares_few_commits`,
`test_repair_of_a_missed_purge_does_not_wait_behind_queued_votes` and `test_purge_is_not_refused_behind_a_full_queue_of_purges`.
