# Reads collapsed on thin links

**Found by** models that tested load and the turn log. The fix and its labels are a model's too.

**How it showed.** On 20 Mbit/s links, 0 of 400 dialogues resumed after their home's loss, and a 10 MB dialogue could be
neither read nor deleted. 60 GETs took 3.4 GB.

**Cause.** All three votes carried the whole log, under a 3 s timeout. Responses shared the link evenly, so all timed
out together, and were still sent after their cancellation.

**Fix.** Votes carry at most 4 KiB. The rest comes in pages from one voter, through bounded queues, with no timeout
while that peer responds. A retry keeps the pages. Cancelled responses stop. A GET's response counts against its
tenant's bytes in flight. Catch-up's pages lost their fixed timeouts too.

The 400 dialogues now resume in 2 s with three sites and in 5 s with six. The 60 GETs peak at 708 MiB, and 58 get
`busy`. Each is one run.

**Failed attempt.** Pages first came from the earliest voter. A model that tested the fix made that a near replica on a
2 Mbit/s link, and a 1 MB read took over 5 s instead of 0.3 s. The voters are now ordered by their links' time per page.
One tenant could also take all four large reads of a node; it now gets three.

**Cost.** A node without a replica needs one more round trip per 256 KiB for a cold read of over 4 KiB. A deletion still
reads the log.

**Test.** `tests/turn_log/test_large_logs.py`, `tests/transport/rpc/test_cancelled_responses.py`,
`tests/api/http/test_response_limits.py`, and the simulation's `--small-pages`.
