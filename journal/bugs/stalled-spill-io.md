# A stalled disk hung the turns of spilled dialogues

**Found.** A tester blocked one node's disk I/O without an error, and four turns had no reply after
185 s. The finder and the fix's author are models, so this account is model-labelled.

**Cause.** Spill I/O had no timeout, and heartbeats and keep-alives never touch the disk.

**Fix.** An operation times out after 20 s plus 1 s per 10 MB. Until its thread returns, the node is
`disk failed`, writes nothing and rebuilds instead of loading. The turn of a blocked read gets
`unavailable`. Its key is free for the retry, but its blocks stay reserved, because the read may
still write to them. Reader threads start with the node, since a `submit` that cannot start one
still leaves its read queued.

**Follow-up.** A tester blocked all reader threads with a peer's fetch, which was then cancelled. Only
callers counted time, so later loads hung. Each operation is now timed by a task of its own.

**Rejected.** One progress clock for all threads, which misses a single blocked read.

**Cost.** Up to four leases are unusable during a stall.

**Tests.** `tests/kv_cache/test_spill_faults.py`.
