# The retry of a 4ef07f7 branch after its parent's deletion

**Found by.** The tester of the operator's tools.

**Symptom.** A keyed `/v1/responses` retry got 404, although its branch was saved.

**Cause.** 4ef07f7 stored no position with a key. It derived a branch's id from the parent's text.

**Fix.** The first replay stores the position in the claim. For a key that is first retried after
the deletion, each node scans its replica once, and lists 4ef07f7's branches under a hash of their
request without its history. The retry reads those candidates, and takes the one whose id its key
and that branch's own text produce.

**Cost.** One index entry per such branch. Until the scan reaches the branch, its retry gets 404.

The testers and the author of the fix are models, and all labels here are model-labelled.

**Open again, and fixed again.** When each OpenAI request became its own dialogue, that index and the stored position were removed. The retry got 404 once the parent was deleted, and so did
a chat's whose history had token ids that its text does not determine. The index rebuild that follows an upgrade now writes the index, and so does a restore (`released_branches.py`).
A retry that needs it waits for the rebuild. Tests: `tests/api/openai/test_released_branches.py`.

**Why the upgrade cannot finish the conversion.** The claim is stored under a hash of the key, and holds a hash of the request. The turn's id is a hash of the key and the request. Two keys
with equal requests have two turns, and nothing but a key itself shows which is whose. So the upgrade does all that needs no key, and `ReleasedTurnLocator` does the rest for a retry.
It runs only for an alias without a position, which only 4ef07f7's claims produce.
