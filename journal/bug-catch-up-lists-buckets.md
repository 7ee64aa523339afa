# Catch-up lists a whole bucket for one missing turn (open)

**Found by** a model that tested an aged log. The analysis is a model's too.

**How it showed.** A replica that missed one turn in a bucket of 2,000 old keys receives 2,001 heads. After an outage
under load most buckets differ, so catch-up is linear in the log, not in what is missing.

**Cause.** The hash tree ends at 64 buckets per shard, and the file's index is by bucket and key.

**Considered, not built.** Digests of key ranges would shorten the messages, but both sides would still read the bucket.
A list of recent changes in memory would cover only minutes at the target's rate, by estimate. A fix needs a stored
index below the bucket, and so a migration of every head.

**Test.** `tests/turn_log/test_open_bugs.py::test_catch_up_lists_few_heads_for_one_missing_turn` is expected to fail.
