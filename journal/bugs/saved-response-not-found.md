# A saved response that got 404

**Found by.** The tester of clients.

**Symptom.** A request followed a response that was still streaming. It waited, was saved, and then
got 404.

**Cause.** The entry node read the previous turn at once, for the history index, and raised that
read's error after the save.

**Fix.** If the early read fails, the history is read again after the save.

**Cost.** One more read in that case.

**Tests.** `tests/api/openai/test_interrupted_turns.py`:
`test_response_may_follow_one_that_is_still_running`.

The testers and the author of the fix are models, and all labels here are model-labelled.
