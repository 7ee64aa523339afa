# The retry of a 4ef07f7 branch after its parent's deletion

**Found by.** The tester of the operator's tools.

**Symptom.** A keyed `/v1/responses` retry got 404, although its branch was saved.

**Cause.** 4ef07f7 stored no position with a key. It derived a branch's id from the parent's text.

**Fix.** The first replay stores the position in the claim. For a key that is first retried after
the deletion, each node scans its replica once, and lists 4ef07f7's branches under a hash of their
request without its history. The retry reads those candidates, and takes the one whose id its key
and that branch's own text produce.

**Cost.** One index entry per such branch. Until the scan reaches the branch, its retry gets 404.

**Tests.** `tests/api/openai/test_legacy_claims.py`.

The testers and the author of the fix are models, and all labels here are model-labelled.

**Open again.** Since each OpenAI request became its own dialogue, that index and the stored position are gone. `ReleasedTurnLocator` needs the parent's text, so such a retry
gets 404 once the parent is deleted, also after an earlier replay. The branch itself stays readable. Chat completions and later releases' keys are not affected.
