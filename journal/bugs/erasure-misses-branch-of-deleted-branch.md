# An erasure missed the branch of a deleted branch

**Found by** a model that read the erasure's passes. Another model reproduced it and wrote this, so it is model-labelled.

**How it showed.** Ann's client branched by `previous_response_id` and deleted each previous branch, while a node 200 ms away
erased her. After the 204, her last branch still held her first message: in 3 of 4 trials, and in 0 of 4 without the deletions.

**Cause.** Passes [repeat while they find a copy](delayed-branch-restores-text.md) of what the first one erased. A branch that
another request had deleted has no `source_id` left, and so counted as an unrelated conversation. A bucket that a concurrent
erasure had marked hid its branches in the same way.

**Fix.** The id of such a branch contains a hash of its source's id. The index keeps ids after a deletion, so the erasure follows
copies by their ids alone. 0 of 4 trials leak.

**What failed.** The first fix counted every new dialogue that was already deleted as a copy. A tester's client deleted each of its
unrelated completions, and its erasure had no answer after 45 s.

**Cost.** Such an id has 56 random bits instead of 88. The erasure above lasts until a pass overtakes the client. A branch
that enters at a node of an earlier release has no such hash, and causes no further pass.

**Tests.** The `test_erasure_*` tests in `tests/api/openai/test_delayed_branches.py`.
