# A keyed retry got 404 for a turn that never existed

**Found by.** The tester of clients.

**Symptom.** A client resent the history of a deleted dialogue and disconnected. Every retry with
that key got 404.

**Cause.** The claim named the deleted dialogue, and a retry took that as proof that its turn had
been saved there.

**Fix.** A keyed turn writes a stream entry before it can be saved. Without that entry, the retry
branches. If the prompt log is full (nine entries), the home marks the claim instead. The first fix
took a full log as proof of a start, so the retry still got 404 after five regenerations.

**Rejected.** Reading the dialogue before each claim, which costs a round trip and misses a later
deletion.

**Cost.** Two more round trips before the first token, if the prompt log is full. A claim of an earlier
release counts as marked, since saving deleted text again would be worse than a 404.

**Tests.** `tests/api/openai/test_idempotency_keys.py`:
`test_retry_branches_if_its_dialogue_was_deleted_before_it_ran` and the two
`test_*often_regenerated_turn*`.

The testers and the author of the fix are models, and all labels here are model-labelled.
