# A keyed retry got 404 for a turn that never existed

**Found by.** The tester of clients.

**Symptom.** A client resent the history of a deleted dialogue and disconnected. Every retry with
that key got 404.

**Cause.** The claim named the deleted dialogue, and a retry took that as proof that its turn had
been saved there.

**Fix.** A keyed turn writes a stream entry before it can be saved. Without that entry, the retry
branches.

**Rejected.** Reading the dialogue before each claim, which costs a round trip and misses a later
deletion.

**Cost.** A full prompt log (nine entries) proves nothing, so the retry still gets 404 there. Saving
deleted text again would be worse.

**Tests.** `tests/openai_api/test_idempotency_keys.py`:
`test_retry_branches_if_its_dialogue_was_deleted_before_it_ran`.

The testers and the author of the fix are models, and all labels here are model-labelled.
