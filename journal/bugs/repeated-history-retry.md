# A fix let one key save two turns

**Found by.** A tester who attacked the fix of [response-id-reuse.md](response-id-reuse.md).
No release had this bug.

**Symptom.** 12 of 12 keyed retries saved a second turn if another conversation had repeated their
history meanwhile.

**Cause.** Each attempt took the previous turn's tag from the history index, which gives it only for
an exclusive history. The home reported the mismatch as a conflict, and the retry gave up its
position.

**Fix.** The claim stores the tag beside the position, so all attempts send the same one.

**Cost.** One field.

**Tests.** `tests/api/openai/test_idempotency_keys.py`:
`test_retry_joins_its_turn_after_another_conversation_repeats_the_history`.

The testers and the author of the fix are models, and all labels here are model-labelled.
