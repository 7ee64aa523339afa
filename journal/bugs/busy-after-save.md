# A saved turn could get `busy`

**Found by.** A tester, by reading the log's new limit on transfers. No release had this bug.

**Symptom.** With an injected refusal, a request got 429 although its turn was saved.

**Cause.** The log's refusal of a large read passed through the steps after the append.

**Fix.** From the append on, it is reported as `unavailable`. This costs nothing.

**Tests.** `tests/api/openai/test_idempotency_keys.py`: `test_saved_turn_never_gets_busy`.

The testers and the author of the fix are models, and all labels here are model-labelled.
