# A client that strips replies lost its cache

**Found by.** The tester of clients.

**Symptom.** `cached_tokens` was 0 at all of seven turns, and earlier token ids were dropped.

**Cause.** The parent was looked up by the history without its last exchange, which also ended with
a stripped reply.

**Fix.** Failing that, the prompt log of the last message names the candidates. One is used if its
reply equals the sent one apart from outer whitespace.

**Rejected.** Using any candidate: with an invented reply, `cached_tokens` would confirm a guess of
another conversation's message. So two other alterations in a row, such as truncations, still branch
on the sent text.

**Cost.** At most nine dialogue reads.

**A second cause.** One run in eleven still lost the cache at its last turn. One client's back-to-back turns put the parent's home
above 50% utilization, at a pressure of 0.001, so it declined the branch as it would a new dialogue. A dialogue's first branch now
stays unless the home is nearly full or ineligible. Later branches follow the old rule, so a popular history still spreads.

**Tests.** `tests/api/openai/test_altered_histories.py` and `test_branch_homes.py`.

The testers and the author of the fix are models, and all labels here are model-labelled.
