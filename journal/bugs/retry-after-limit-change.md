# A retry got 409 after the context limit was raised

**Found by.** The tester of the operator's tools.

**Symptom.** The retry of a turn without `max_tokens`, saved within 256 tokens of the old limit, was
a different request.

**Cause.** The record held the clipped default, and the retry's default was computed under the new
limit.

**Fix.** The record holds the limit in force, and the comparison uses it.

**Cost.** One more field. Turns of earlier releases lack it, and do not say whether `max_tokens` was
sent, so they are compared under the current limit. Sending the `max_tokens` that GET shows replays
them.

**No fix exists for those turns.** After a prompt of 7 tokens, no `max_tokens` under a limit of 100 and
`max_tokens: 93` under any higher limit saved the same record. A request without `max_tokens` is a
retry of the first and a conflict with the second, and the log never held the old limit. Replaying
both would answer a different request with a reply that is not its own, which is worse than a 409.
`test_default_max_tokens_of_an_earlier_release_is_replayed_under_a_higher_limit` is expected to fail.

**Tests.** `tests/api/openai/test_idempotency_keys.py`:
`test_default_max_tokens_is_replayed_after_the_context_limit_changes`.

The testers and the author of the fix are models, and all labels here are model-labelled.
