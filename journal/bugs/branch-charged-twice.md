# A regenerated turn was charged twice

**Found by.** The tester of clients.

**Symptom.** At a rate limit, a regeneration got 429 for 32 attempts, although it honoured
`Retry-After`.

**Cause.** The attempt to extend the dialogue and the branch each took a turn from the bucket.

**Fix.** The limits and the statistics wrap the whole request.

**Cost.** Latency metrics of the OpenAI endpoints now include their index reads and writes.

**Tests.** `tests/api/openai/test_idempotency_keys.py`:
`test_request_that_branches_after_a_conflict_counts_as_one_turn`.

The testers and the author of the fix are models, and all labels here are model-labelled.
