# A refused request bound its idempotency key

**Found by.** A tester of the API, and the design review.

**Symptom.** After only a 429 or a 400, a corrected request with that key got 409. Each request over
a tenant's limit also wrote a permanent record.

**Cause.** The claim was written before the limits and admission, and never released.

**Fix.** The tenant's limits come before any write. A home's refusal releases the claim, unless
another attempt has pinned it. Each claim names its attempt, so two attempts cannot both believe
that they are its only user.

**Cost.** A home's refusal writes two entries, at most 64 times per key.

**Tests.** `tests/api/openai/test_idempotency_keys.py`:
`test_refused_requests_leave_their_key_free`,
`test_refusal_keeps_a_key_that_another_attempt_has_used`.

The testers and the author of the fix are models, and all labels here are model-labelled.
