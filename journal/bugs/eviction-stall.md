# One eviction stalled a node for over a second

**Found.** A tester added a 30,000-token dialogue to a full budget of 14,400 small caches. Peers
declared the node dead. The finder and the fix's author are models, so this account is
model-labelled.

**Cause.** Each victim cost a scan of all caches, on the event loop.

**Fix.** One scan selects a 32nd of the caches as the next victims, and one that was used since is
skipped. Unsaved caches and redundant files are ranked once per call.

**Rejected.** One ranking per call alone: every small write would still pay a scan.

**Cost.** A cache that is added after a scan is no victim until the next.

**Tests.**
`tests/kv_cache/test_spill_faults.py::test_evictions_do_not_rank_every_cache_for_each_victim`.
