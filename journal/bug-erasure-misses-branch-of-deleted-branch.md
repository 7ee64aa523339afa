# An erasure missed the branch of a deleted branch

**Found by** a model that read the erasure's passes. Another model reproduced it and wrote this, so it is model-labelled.

**How it showed.** Ann's client branched by `previous_response_id` and deleted each previous branch, while a node 200 ms away
erased her. After the 204, her last branch still held her first message: in 3 of 4 trials, and in 0 of 4 without the deletions.

**Cause.** Passes [repeat while they find a copy](bug-delayed-branch-restores-text.md) of what the first one erased. A branch that
another request had deleted has no `source_id` left, and so counted as an unrelated conversation. A bucket that a concurrent
erasure had marked hid its branches in the same way.

**Fix.** A new OpenAI dialogue that is already deleted counts as a copy. 0 of 4 trials leak.

The erasure also writes tombstones for unsaved turns. Counting those as copies would deny 204 to an end user with steady traffic.
But such a turn can be saved, copied and deleted between the erasure's read and its tombstone. So it counts as unrelated only if
the proposer saw the tombstone decided in slot 0.

**Cost.** One more pass whenever another request deletes a dialogue that began during the erasure. The erasure above lasts until
a pass overtakes the client.

**Tests.** The `test_erasure_*` tests in `tests/openai_api/test_delayed_branches.py`.
