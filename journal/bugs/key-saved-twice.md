# One idempotency key saved two turns

**Found by.** The tester of clients.

**Symptom.** A keyed request waited for its previous response. Its retry, at a node that was cut off
from the home, made later retries branch, although the first attempt was then saved.

**Cause.** `turn_out_of_order` cleared the claim's position while that slot was undecided.

**Fix.** The retry gets 404, because the previous response is not saved yet, and the claim keeps its
position.

**Cost.** None.

**Tests.** `tests/api/openai/test_idempotency_keys.py`:
`test_retry_that_misses_the_running_previous_response_saves_no_copy`.

The testers and the author of the fix are models, and all labels here are model-labelled.
