# A repeated history that counted as one conversation's

**Found by.** The testers of clients and of the request record.

**Symptom.** A client that disconnected just after its last token then extended the dialogue of
another conversation with the same text, and its DELETE removed the other's turn.

**Cause.** A second reply writes a reply entry, and then a shared entry. The reader took a missing
shared entry as proof that there was only one reply.

**Fix.** A history is exclusive only if exactly one turn has a reply entry for it.

**Rejected.** Shielding the second write, because the entry node can crash between the two.

**Cost.** None.

**Tests.** `tests/api/openai/test_interrupted_turns.py`:
`test_history_with_two_saved_replies_branches_without_a_shared_entry`.

The testers and the author of the fix are models, and all labels here are model-labelled.
