# A replay was refused at a tenant's request limit

**Found by** a model that compared the manual with the code, in one process. Another model wrote the
fix. This account is model-labelled.

**How it showed.** With `max_concurrent_requests` of 1 and a running turn, a saved turn's replay got `busy`.

**Cause.** The limits on requests and body bytes applied before the body was parsed.

**Fix.** A PUT or a keyed POST that exceeds either limit is read within a separate allowance of 256
requests and 64 MiB per tenant. It is replayed if it is saved, and otherwise gets `busy`. It holds the
allowance for its upload and a few log reads, never for a generation. Requests over 16 KiB get half,
so that a burst of large bodies blocks no small replay.

**Rejected.** Counting these requests against the ordinary limits too: a stream of refused ones would
keep the tenant at its limit.

**Cost.** Such a refusal now needs its body and a log read.

**Still open.** A replay gets `busy` while its own tenant fills that allowance too, or queues over 5 s
of large bodies. No complete fix exists. A replay differs from a new turn only by its body and the
log, and each request that waits for that check holds a connection and its buffers. So a node with
bounded memory must refuse some request unread, and that one may be a replay.

**Tests.** `tests/api/http/test_replays_at_limits.py`. Its last test is expected to fail.
