# A replay is refused in the transfer queue (partly open)

**Found by** the model that wrote the turn log's fixes. Other models wrote the test, in one process, and the fix; the
labels are model-labelled.

**How it showed.** While other tenants held all four large reads of each node, a replay after its home's loss
got 429, or 503 if the entry node was the new home.

**Cause.** A node without the dialogue in memory reads its whole log. Beyond 512 KiB, that read waited at most
5 s in a queue that all tenants shared.

**Fix.** A tenant's only large read starts at once. Its further ones share the node's four.

**Cost.** A node can read one large log per tenant, of up to 16 MiB, beyond those four.

**Still open.** A replay that waits 5 s behind its own tenant's large reads is refused. That queue bounds the node's
memory. Reading only the replayed entry would avoid it, but an OpenAI retry needs the history too. That is not built.

**Test.** In `tests/turn_log/test_open_limits.py`, `test_replay_is_not_refused_during_large_reads_of_other_tenants`.
`test_replay_is_not_refused_during_large_reads_of_its_tenant` is expected to fail.
