# A request waited instead of branching after a home's loss

**Found by.** The tester of clients.

**Symptom.** A request was silent for the 13 s of another's reply.

**Cause.** The home waited whenever any node was excluded, also one that the request had never been
sent to.

**Fix.** The router sets `may_wait` when a home that it called has failed, and the home looks only
at that.

**Cost.** None.

**Tests.** `tests/api/openai/test_interrupted_turns.py`:
`test_request_branches_at_once_after_the_loss_of_its_home`.

The testers and the author of the fix are models, and all labels here are model-labelled.
