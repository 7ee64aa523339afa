# A request whose home failed waited for another conversation

**Found by** the model that wrote the fixes of OpenAI conversations. Other models wrote the tests, in one
process, and the fix; the labels are model-labelled.

**How it showed.** An OpenAI request's home stopped during the turn. Another request for the same index
reached the new home first, and the first one branched only after that reply had ended.

**Cause.** The failed home may have proposed the turn, so the router made every such request wait. A
branch before the index is decided could save the request twice.

**Fix.** A keyed request [gives up its position](keyed-retry-waits.md) in its claim, and branches at once.
Without a key the outcome is unknown, so the request gets `unavailable` at once, and its retry branches.

**Rejected.** Letting the home ask the entry node before it appends an unkeyed turn. That would avoid most
of those errors, but add a round trip and a way to fail to every relayed turn.

**Cost.** One retry for an unkeyed request, or a stream that has sent its ids.

**Still open.** A keyed request waits if its home failed between marking the claim and the end of the append.
That home's replica may hold the turn, and a later quorum adopts the longest log. So only the slot's
decision excludes a second copy, and the log has no way to revoke an accepted entry. Deciding the slot
with this request would end the other conversation's stream, and an error would only move the wait to the client.

**Tests.** `tests/api/openai/test_home_failures.py`. Expected to fail, in `test_idempotency_keys.py`:
`test_retry_of_a_proposed_turn_does_not_wait_for_another_reply`.
