# A valid stream ended with `turn_conflict`

**Found by.** The tester of clients.

**Symptom.** In a partial partition, two homes extended one response. The slower stream ended with a
code that tells clients not to retry.

**Cause.** A stream cannot branch once its ids are sent, and passed on the home's error.

**Fix.** It ends with `unavailable`, and its retry branches.

**Still open.** The first stream fails, and its reply is generated twice. Its ids name a slot that
another request won, so it cannot complete under them. An expected failure shows this.

No complete fix exists. The second home cannot tell a cut-off home from a lost one, and must be able
to save that index, or the dialogue would never resume. The first stream's headers are sent by then.

| Rejected | Why |
| --- | --- |
| Sending the ids after the save | The first token would wait for the last. |
| Completing as a branch | `X-Dialogue-Id` and `X-Turn-Index` would name the other request's turn. |
| Reserving the slot before the first token | A dialogue API request cannot branch, so it would still take the slot. Every OpenAI turn would need another decided record, and would branch after each home failure. |

**Tests.** `tests/api/openai/test_interrupted_turns.py`:
`test_stream_that_loses_its_slot_gets_a_retryable_error`.

The testers and the author of the fix are models, and all labels here are model-labelled.
