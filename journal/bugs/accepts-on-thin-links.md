# Concurrent turns of under 256 KiB all failed on a thin link

**Found by** a model that read the code. Another model reproduced it in one process, and fixed it; the labels are
model-labelled.

**How it showed.** Eight appends of 150 KB shared emulated links of 1 Mbit/s, and all failed.

**Cause.** Only accepts of over 256 KiB were exempt from the 3 s timeout of a vote.

**Fix.** Every accept of over 16 KiB is a transfer. All eight were then saved.

**Cost.** Those accepts share the limit of 32 transfers per peer. Smaller ones keep the timeout, like other votes.

**Test.** `tests/turn_log/test_large_logs.py::test_fragmented_accept_has_no_fixed_timeout`.
