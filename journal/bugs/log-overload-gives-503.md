# A burst that overloads the log gets 503 instead of `busy` (partly open)

**Found by** a model that followed a lead about the queue of 4,096 log requests. The labels are model-labelled.

**How it showed.** Five nodes shared three CPUs, and got 12,000 first turns at once. In one run, 1,389 completed, 189
got `busy`, and 10,422 got 503, about half of them for a missing quorum. So did 4,830 of 12,000 GETs.

**Cause.** Nothing limited a node's concurrent log operations. A proposer treats a vote that a full queue refused, or
that came late, like that of a failed replica. Three nodes logged a full queue; the share of late votes was not measured.

**Fix.** A node runs 256 reads and home lookups at once, and queues the others. While reads succeed, that wait
does not count toward the 5 s timeout. A read gives up its slot after 1 s, so an unavailable shard cannot hold them all.
Writes do not queue. The turns thus reach the engine's admission, which answers `busy`. In two runs, 6,929 and 6,538
turns completed, at least 500 and 650 got 503, and no GET did.

**Rejected.** `busy` from that queue: a node cannot recognize a replay before its read.

**Cost.** A request in such a burst can wait for over 10 s. A home lookup that waits 1 s returns no hint, which costs a
redirect. On 300 ms links with 3,000 GETs in flight (three runs each), the queue about halves a node's GET throughput, while
another tenant's turn takes 4.6 s instead of about 17 (0.9 s idle). Its later [round-robin order](read-queue-blocks-healthy-shards.md)
keeps that throughput.

**Still open.** In the remaining 503s, a home had failed and its replacement was busy: the nodes' logs show that they
declared each other dead during the burst. `busy` would be wrong then, since it promises that nothing was saved, and the
first home may still save the turn. With [more batches per submission](replica-behind-event-loop.md), one such burst had 979 of
these and 34 missing quorums; one without had 4,630 and 519.

**Full replica queues.** A replica now refuses with `busy`. A read or takeover that fails after such a refusal gives `busy` too,
since it saved nothing. An append still gives `unavailable`: it may have been saved.

**Test.** `tests/turn_log/test_read_queue.py`.
`tests/turn_log/test_open_limits.py::test_new_turn_gets_busy_from_full_log_queues`.
