# Catch-up listed a whole bucket for one missing turn

**Found by** a model that tested an aged log. The fix and its labels are a model's too.

**How it showed.** A replica that missed one turn in a bucket of 2,000 old keys received 2,001 heads. After an outage
under load most buckets differ, so catch-up was linear in the log, not in what was missing.

**Cause.** The hash tree ended at 64 buckets per shard.

**Fix.** A third level, in memory. One key in 64, by its hash, starts a key range, so equal replicas have equal ranges,
and the file's existing index reads one. When a page ends inside a bucket, the next request carries that bucket's range
digests, and the peer omits the equal ranges. A differing bucket thus costs at most one page of 256 heads, and each
missing key about 128 more.

**Rejected.** Range digests computed on request: both sides would still read the bucket. A list of recent changes: it
covers only minutes. An earlier analysis concluded that a fix needs a stored index and a migration. That was wrong,
because a start reads every head anyway.

**Cost.** By estimate, two bytes of memory per key, two more row reads per new key, and 9 bytes in a request per 64 keys
of a differing bucket. A start also reads every key once more, and remains linear in the log. Ids that are chosen to
start no range make their bucket as slow as before.

**Test.** `tests/turn_log/test_key_ranges.py`, and
`tests/turn_log/test_catch_up_cost.py::test_catch_up_lists_few_heads_for_one_missing_turn`.
