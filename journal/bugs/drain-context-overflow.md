# Draining a full dialogue corrupted its target's memory

**Found.** A tester drained a dialogue of 32,768 tokens over a slow link, and its target aborted on
a corrupted heap. With a stopped reply that was tokenized again, one target after another died of
SIGSEGV. The finder and the fix's author are models, so this account is model-labelled.

**Cause.** The target submitted the stored history, which has a suffix beyond the limit. Only the
turn's path checked lengths, and kernels check no index.

**Fix.** `Engine.submit` checks the length and the token ids of every request. A dialogue that is
too long for another turn moves without a cache. An error in one move, or in classifying one
recovered cache, no longer ends the node.

**Rejected.** Truncating the recomputation: no turn could use that cache.

**Cost.** One pass over each prompt's token ids.

**Tests.** `tests/engine/test_request_limits.py`, `tests/dialogues/migration/test_drain_failures.py`.
