# An OpenAI retry without a key never gained priority

**Found by.** The `restarts` audit: two `/v1/responses` requests got `busy` for 180 s.

**Cause.** A home measured [a turn's wait](starved-turns.md) by its dialogue id. Without an
`Idempotency-Key`, each attempt that starts a dialogue or a branch has a new id.

**Fix.** Such a turn carries a hash of its tenant, end users and request, and the home measures the
wait by that. Its dialogue id, and so the choice of its home, stays random.

**Rejected.** Reusing the refused id, which only the same entry node knows. Choosing the home by the
hash, which would send every "Hello" to one node.

**Cost.** One more hash of the request. Clients with equal requests and the same end user share one
wait, which starts again whenever one of them is admitted.

**Tests.** `tests/api/openai/test_retry_priority.py`.

The auditor and the author of the fix are models, and all labels here are model-labelled.
