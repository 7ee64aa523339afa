# A request whose home fails waits for another conversation (open)

**Found by** the model that wrote the fixes of OpenAI conversations. Another model wrote the test, in one
process; the labels are model-labelled.

**How it showed.** An OpenAI request's home stopped during the turn. Another request for the same index
reached the new home first, and the first one branched only after that reply had ended.

**Cause.** The failed home may have proposed the turn, so the router sets `may_wait`. A branch before the
index is decided could save the request twice.

**Fix.** Not attempted. It needs proof that the failed home's proposal can no longer be decided.

**Expected to fail,** in `tests/turn_log/test_open_limits.py`:
`test_request_whose_home_fails_does_not_wait_for_another_conversation`.
