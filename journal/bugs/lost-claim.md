# A lost claim let one key save two turns

**Found by.** A tester, by reading. The test reproduced it.

**Symptom.** After `--accept-data-loss`, the retry of a surviving keyed turn saved another.

**Cause.** The key's log is in another shard than its turn, and was lost alone.

**Fix.** A keyed turn stores its claim's name and digest, both hashes, and the index rebuild restores
the claim. Until then, a key in a recovered shard is only replayed.

**Cost.** New requests with such a key get 503 during the rebuild. Turns of earlier releases do not
name their key, so their claims cannot be restored.

**Tests.** `tests/api/openai/test_lost_claims.py`.

The testers and the author of the fix are models, and all labels here are model-labelled.
