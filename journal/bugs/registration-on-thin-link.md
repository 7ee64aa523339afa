# A cluster never caught up behind a thin link

**Found by** a model that tested thin links. Another model reproduced and fixed it; the labels are model-labelled.

**How it showed.** Three new nodes with links of 0.1 Mbit/s were still `catching up` after 120 s, and a turn got 503.
A node that restarted beside a disk with 3 s per fsync was still catching up after 190 s.

**Cause.** A registration describes every shared shard. It took longer than the 3 s timeout of a vote, and each retry
began again. The reports and maps of `rebalance` had the same timeout.

**Fix.** Like the pages of a catch-up, these calls now fail only if the peer or its disk does. In one run each, the
cluster was ready after 37 s, and the restarted node after 24 s.

**Test.** `tests/turn_log/test_large_logs.py::test_message_about_every_shard_has_no_fixed_timeout`.
