# The retry of a 4ef07f7 branch after its parent's deletion

**Found by.** The tester of the operator's tools.

**Symptom.** A keyed `/v1/responses` retry got 404, although its branch was saved.

**Cause.** 4ef07f7 stored no position with a key. It derived a branch's id from the parent's text.

**Fix.** The first replay stores the position in the claim.

**Still open.** A key that is first retried after the deletion gets 404. The branch stays readable
by its own id. The text that gave that id is gone, so only a scan of every dialogue in the cluster
could find it.

**Tests.** `tests/openai_api/test_legacy_claims.py`, with an expected failure for the open case.

The testers and the author of the fix are models, and all labels here are model-labelled.
