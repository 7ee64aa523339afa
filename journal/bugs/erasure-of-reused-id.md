# An erasure ended another end user's first turn

**Found by.** The tester of clients.

**Symptom.** One user's first turn was cancelled, and another used its id. Erasing the first ended
the second's turn, and left a tombstone.

**Cause.** The erasure wrote a tombstone to every indexed id without turns.

**Fix.** It does so only for ids that the server generated, which belong to one request and may hold
a copy of erased turns. A client's id stays in the index.

**Cost.** A first turn of the dialogue API that overlaps its own user's erasure is now saved and
listed. Later erasures read the bucket of an unused id again.

**Tests.** `tests/api/test_end_users.py`:
`test_erasure_keeps_the_first_turn_of_the_next_user_of_an_id` and the two before it.

The testers and the author of the fix are models, and all labels here are model-labelled.
