# `cached_tokens` confirmed another conversation's message

**Found by.** A tester of the API. The author of the fix found the second path by reading.

**Symptom.** Two conversations followed one `previous_response_id`. The second got 42 cached tokens
for the first's message, and 27 for any other.

**Cause.** A branch reused the next saved turn's cache if the sender had no other end user. Also, a
stopped turn stays in its dialogue's cache, where the next request for that slot matched it.

**Fix.** A branch of a response reuses the cache only through that response. An OpenAI request that
extends a dialogue reports at most its history as cached.

**Cost.** A regeneration by `previous_response_id` computes its last message again.

**Tests.** `tests/api/openai/test_interrupted_turns.py`:
`test_branch_of_a_response_reuses_no_cache_after_that_response`,
`test_cached_tokens_exclude_the_message_of_a_stopped_turn`.

The testers and the author of the fix are models, and all labels here are model-labelled.
