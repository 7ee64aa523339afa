# A valid stream ended with `turn_conflict`

**Found by.** The tester of clients.

**Symptom.** In a partial partition, two homes extended one response. The slower stream ended with a
code that tells clients not to retry.

**Cause.** A stream cannot branch once its ids are sent, and passed on the home's error.

**Fix.** It ends with `unavailable`, and its retry branches.

**Still open.** The first stream fails, and its reply is generated twice. Its ids name a slot that
another request won, so it cannot complete under them. An expected failure shows this.

**Tests.** `tests/openai_api/test_interrupted_turns.py`:
`test_stream_that_loses_its_slot_gets_a_retryable_error`.

The testers and the author of the fix are models, and all labels here are model-labelled.
