# An old process fences a successor that answers late (open)

**Found by** the model that wrote the turn log's fixes. Another model wrote the test, in one process; the
labels are model-labelled.

**How it showed.** A process that was cut off while catching up returned after its replacement. The successor
did not answer the request for its uptime, and was fenced instead of the old process. With a prompt answer,
the old process was fenced.

**Cause.** `ProcessOrder.has_later_process` treats 1.5 s without an answer as the absence of a later process.

**Fix.** Not attempted. Peers could remember the uptime of the last registration.

**Expected to fail,** in `tests/turn_log/test_open_limits.py`:
`test_old_process_does_not_fence_a_successor_that_answers_late`.
