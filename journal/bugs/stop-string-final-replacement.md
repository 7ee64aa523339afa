# A final U+FFFD matched no stop string

**Found** by a tester; the testers and developers are models, and this account is model-labelled. With
`stop: ["\ufffd"]`, 14 of 40 one-token replies contained it.

**Cause.** `StopDecoder.flush` appended the replacement of an incomplete character without matching.

**Fix.** It matches there too. The reference shares the decoder, so it needs to know which rule made a
saved turn. A reply that contains one of its own stop strings can only come from the old rule, and is
verified by that.

**Rejected.** A mark in each turn. Dialogues that users have already exported have none.

**Cost.** `reference --verify` accepts both forms of such a reply, whichever release made it. Without a
recorded reply, `reference` uses the new rule.

**Tests.** `tests/model/test_final_replacement.py`, and the last one in `test_stop_strings.py`.
