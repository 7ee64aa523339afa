# Catch-up can take minutes under overload (open)

**Found by** a model that ran the audit's `shedding` plan. The analysis is by models, and is model-labelled.

**How it showed.** In one run, a killed node needed 291 s to catch up, and logged that its queue of 4,096 requests was full.

**Likely cause.** Sync steps share that queue with votes, which peers keep sending to a replica that is behind. Each step
waits behind them, and a refused one ends its pass. Only that refusal was reproduced, in one process.

**Fix.** Not attempted. Sync steps could bypass the limit, or peers could treat a replica whose calls time out as congested.

**Expected to fail:** `tests/turn_log/test_open_limits.py::test_sync_step_is_not_refused_behind_a_full_queue_of_votes`.
