# Overload gave 503 to a busy end user's first turns

**Found by** a model, with 600 clients without think time on seven nodes that shared two CPUs. The labels are model-labelled.

**How it showed.** About 300 turns in 50 s got 503 for a missing quorum, after 20-27 s. All of them named an end user, and
88% the same two. Their errors named the replicas of those users' index buckets.

**Wrong guess: the log's timeouts are too short for late event loops.** Allowing for that delay, and refusing turns by it, left
307 of these errors against 282 before. It did cut the requests that were silent for 30 s from 43 to 4.

**Cause.** A home forwards an index write to one replica, but proposed it itself after 2 s. So a late writer got a competitor on
every node, whose ballots made it later still. Each waiting turn also queued an append of its own behind the others.

**Fix.** A home waits for as long as the writer is reachable. A node runs one proposal per bucket, for all of its waiters.
One run then had 2 such errors, and completed 10,184 requests instead of 8,836.

**Test.** `tests/api/test_user_index_writers.py`.
