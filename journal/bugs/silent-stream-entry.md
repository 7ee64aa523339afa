# An admitted stream was silent while its entry was written

**Found by** the `restarts` audit: under overload, streamed retries got no byte for over 15 s. The auditor and
the fix's author are models, so this account is model-labelled.

**Cause,** by reading. Keep-alives began only after the stream's index writes, and each retry without a key
made its path in the [trie of prompts](edited-history.md) longer.

**Fix.** Keep-alives begin when the history is confirmed, and that trie is written in the background.

**Cost.** If the stream entry fails after 4 s, the error is an event instead of a status.

**Test.** `tests/api/openai/test_early_keep_alive.py`.
