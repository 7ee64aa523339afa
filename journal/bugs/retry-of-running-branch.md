# A running branch's retry failed after its parent's deletion

**Found by.** A tester of the API.

**Symptom.** The retry got 404 or 409, while the first attempt was saved.

**Cause.** The retry built the branch again from the deleted dialogue, which failed or lacked the
token ids.

**Fix.** The home joins and replays by request id. A retry that cannot build its branch asks only to
join. If nothing runs, the home writes a tombstone, so that the 404 is final. Two attempts can now
have different token ids under one request id, so the entry node compares the streamed text with the
saved reply, and answers 503 if they differ.

**Cost.** The entry node keeps each reply's text until the turn ends.

**Tests.** `tests/api/openai/test_idempotency_keys.py`:
`test_retry_joins_a_running_branch_after_its_parent_is_deleted` and the two after it.

The testers and the author of the fix are models, and all labels here are model-labelled.
