# An imported reply could forge a role marker

**Found by.** An earlier review.

**Symptom.** With Mixtral, a reply in `history` could contain `[INST]`, although a message could
not.

**Cause.** Replies were not checked, because the model may sample that text.

**Fix.** A branch states how many of its replies come from saved turns, and the home checks the
others.

**Cost.** A sampled marker gets 400 once the server cannot match its reply: in a trimmed history,
after a deletion, or in the dialogue API's `history`.

**Tests.** `tests/api/openai/test_altered_histories.py`:
`test_only_a_saved_reply_may_contain_a_role_marker`.

The testers and the author of the fix are models, and all labels here are model-labelled.
