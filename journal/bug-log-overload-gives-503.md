# A burst that overloads the log gets 503 instead of `busy` (open)

**Found by** a model that followed a lead about the queue of 4,096 log requests. The labels are model-labelled.

**How it showed.** Five nodes shared three CPUs, and got 12,000 first turns at once. In one run, 1,389 completed, 189
got `busy`, and 10,422 got 503, about half of them for a missing quorum. So did 4,830 of 12,000 GETs.

**Cause.** Nothing limits a node's concurrent log operations. A proposer treats a vote that a full queue refused, or
that came late, like that of a failed replica. Three nodes logged a full queue; the share of late votes was not measured.

**Considered, not built.** A limit on concurrent operations, with `busy` beyond it. Operations on an unavailable shard
would hold its slots for 5 s each, and so refuse healthy shards' turns. It would also give `busy` to replays, which a
node cannot recognize before that read.

**Expected to fail:** `tests/turn_log/test_open_limits.py::test_new_turn_gets_busy_from_full_log_queues`.
