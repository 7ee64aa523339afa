# A duplicate got a deleted reply

**Found by.** The tester of the request record.

**Symptom.** A PUT that was sent after DELETE's 204 and GET's 404 got 200, while the home's votes
were delayed.

**Cause.** It joined the running turn without a read of its own.

**Fix.** A request reads the log before it joins.

**Cost.** One round trip per join.

**Tests.** `tests/dialogues/home/test_late_duplicates.py`.

The testers and the author of the fix are models, and all labels here are model-labelled.
