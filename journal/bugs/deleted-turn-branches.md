# A deletion during a turn saved its history again

**Found by.** The tester of clients, and the third case by reading after a test had failed once.

**Symptom.** After DELETE's 204, a running chat completion got 200, and a new dialogue held the deleted history.

**Cause.** A resent history branches if its dialogue was deleted before the turn. Three paths took a later
deletion for that.

| Path | Fix |
| --- | --- |
| A DELETE at the home emptied the turn's view. The check for data loss, an earlier fix, then failed the home: 18 of 30 trials. | A deleted view skips that check. |
| The home failed, and its replacement found only the tombstone. | The home reports the turn's start to the entry node, which then answers `not_found`. |
| The turn counted as started only after its stream entry was written. | It counts from its quorum read. |

**Rejected.** `not_found` after any home's failure. A valid request that resends an expired history would get it too.

**Cost.** One more relayed item per OpenAI turn. If the home fails before that item arrives, the request
counts as sent after the deletion, and so does any retry without a key.

**Tests.** `tests/api/openai/test_deletion_during_turn.py`.

The testers and the author of the fix are models, and all labels here are model-labelled.
