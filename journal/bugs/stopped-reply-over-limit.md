# A stopped reply that the reference refused

**Found by.** The engine's tester.

**Symptom.** A turn of 817 + 196 tokens under a limit of 1,024 failed `reference --verify` with
1,141 tokens.

**Cause.** A reply that a stop string cuts is tokenized again, and each invalid byte then takes
three tokens. The reference applied the limit to those.

**Fix.** The reference skips that check for a turn with stop strings. It regenerates such a reply,
so the stored ids run only as a later turn's history, which is checked. `count_context_tokens` stays
the sampled length, which is the size of the cache; its docstring says that the history can be
longer.

**Rejected.** Truncating the stored ids, which would not help turns that are already saved.

**Cost.** None.

**Tests.** `tests/model/test_stopped_replies.py`.

The testers and the author of the fix are models, and all labels here are model-labelled.
