# A branch that overlapped an erasure saved the erased text again

**Found by** the tester of the request record. The tester and this account's author are models, so it is model-labelled.

**How it showed.** Ann's request with a `previous_response_id` branched, and her erasure returned 204 meanwhile. The branch
was saved with her whole history: in 8 of 12 trials with 60 ms between sites, and 3 of 3 with a paused home.

**Cause.** The entry node copied the dialogue before the home added the branch to her index. Both passes of the erasure fit in between.

**Fix.** Before the first token, the home writes the index and then reads the copied dialogue again. If that is deleted, it
writes a tombstone for the branch, and the request gets 404. So either the branch sees the deletion, or the erasure's next
pass sees the branch. A branch of that branch could escape the second pass in the same way. So its id
[identifies its source](erasure-misses-branch-of-deleted-branch.md), and passes repeat while they find a copy of what the first one erased. No trial leaks now.

**Rejected.**
- Indexing before the copy: each refused request would add an id.
- Repeating passes until one is empty: an end user with steady traffic would never get 204.
- The same check for a resent history. Its client sent that text, so the result equals that of a request after the deletion.
  Its source may also belong to another conversation, whose deletion must not fail it.

**What failed.** At first a replacement home repeated the check, and so ended a started branch whose source was deleted since.
The first home now reports its check to the entry node, which tells the replacement. That report then reached a PUT that
joined the branch, as a token count of -1, and is now filtered out.

**Cost.** Such a branch's first token waits for one read, and for the index write if it has an end user.
A home of an earlier release ignores the new field, and makes no check.

**Test.** `tests/api/openai/test_delayed_branches.py`.
