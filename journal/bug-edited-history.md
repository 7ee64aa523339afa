# A trimmed or stripped history joined another conversation

**Found by.** The tester of clients.

**Symptom.** Ben's client dropped his first exchange. The rest equalled Ann's whole history, so his
next message was saved in her dialogue, and his DELETE removed it. Neither sent `user`.

**Cause.** The index knew only the exact histories that the server had returned, and took one
receiver as proof of the sender.

**Fix.** Each turn also enters a trie of history suffixes, with replies stripped. A history is
exclusive only if no other turn's history ends like it. A log keyed by the last exchange alone would
have made every conversation branch after a common "Thanks".

**What failed.** The first version hashed the system message too. A tester trimmed that as well.
It also named turns instead of dialogues, so a conversation with 17 equal exchanges matched itself.

**Still open.** Any other rewrite that gives exactly another conversation's history, such as a
truncated reply or a removed middle exchange. So do a trim of turns that an earlier release saved,
and a trim of a stream that never finished. No complete fix exists: the rewritten request equals the
owner's own byte for byte, and the owner's must continue its dialogue. Always branching would store
each conversation quadratically, and deleting its last id would leave its text. Different `user`
values prevent it.

**Cost.** One more index write per OpenAI turn, and one more read per resent history, each beside
the existing ones. The record, with up to 16 digests of 8 bytes, is permanent.

**Tests.** `tests/openai_api/test_altered_histories.py`: the three
`test_*_does_not_continue_an_equal_conversation`, the last of which is expected to fail.

The testers and the author of the fix are models, and all labels here are model-labelled.
