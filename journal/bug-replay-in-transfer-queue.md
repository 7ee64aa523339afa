# A replay is refused in the transfer queue (open)

**Found by** the model that wrote the turn log's fixes. Another model wrote the test, in one process; the
labels are model-labelled.

**How it showed.** While other tenants held all four large reads of each node, a replay after its home's loss
got 429, or 503 if the entry node was the new home. With three held, it succeeded.

**Cause.** A node without the dialogue in memory reads its whole log. Beyond 512 KiB, that read waits at most
5 s in a queue that all tenants share.

**Fix.** Not attempted. A replay could read only its own entry.

**Expected to fail,** in `tests/turn_log/test_open_limits.py`:
`test_replay_is_not_refused_during_large_reads_of_other_tenants`.
