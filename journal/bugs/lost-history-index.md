# A lost prompt log merged two conversations

**Found by.** A tester who attacked the fixes of `--accept-data-loss`.

**Symptom.** After a recovery, a second person sent a surviving conversation's greeting. In 9 of 94
cases, the first person's next turn was saved in the second's dialogue.

**Cause.** The prompt log was lost without its dialogue, so the second reply looked like the only one.

**Fix.** The rebuild of the end-user index also records each surviving turn's history. Until it is
complete, every resent history branches. A conversation that lost both its turn and its record is an
unknown history, with the limit in [edited-history.md](edited-history.md).

**Rejected.** Never trusting a recovered shard: its conversations would branch for ever.

**Cost.** The rebuild reads three more logs per OpenAI turn, and listings and erasures wait for it.

**Tests.** `tests/api/openai/test_lost_histories.py`.

The testers and the author of the fix are models, and all labels here are model-labelled.
