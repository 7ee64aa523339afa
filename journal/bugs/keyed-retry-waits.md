# A keyed retry waited for another conversation's reply

**Found by.** The tester of clients.

**Symptom.** After a disconnect, the retry got no headers until another request's 500 tokens had
ended.

**Cause.** The retry could not know whether an earlier attempt might still fill its slot, so it
waited for the slot to be decided.

**Fix.** Before it appends a keyed turn to an existing dialogue, the home marks the claim as
proposed. A retry can give up an unmarked position at once, and a late attempt then fails to mark
it.

**Cost.** Two more round trips before such a turn completes. A retry still waits if its earlier
attempt ended between the mark and the append: only the slot's decision then excludes a second copy.

**Tests.** `tests/api/openai/test_idempotency_keys.py`:
`test_retry_of_a_stopped_turn_does_not_wait_for_another_reply`,
`test_attempt_at_a_second_home_and_its_retry_save_one_turn`.

The testers and the author of the fix are models, and all labels here are model-labelled.
