# Readers of one key queued or preempted each other

**Found by** models that tested load, clients and the turn log. The fix and its labels are a model's too.

**How it showed.** On an idle cluster, 912 of 1,200 chat completions with a greeting got 503, as did 81 of 200 replays.
After a home's loss, 200 readers stopped a dialogue for 190 s.

**Cause.** A shared view ran one read per round trip, and its timeout included the queue. Separate views had separate
ballots. A takeover leaves the promise above the accept, which proves no decision, so every new reader prepared a ballot
and preempted the rest.

**Fix.** A node has one proposer per key. Waiting calls share the next round, never one that has started, so reads stay
linearizable. Each view keeps its own snapshot, because callers use its length for compare-and-swap. A replica remembers
in memory that an accept preceded a promise; within one epoch and one set of fences, that equals a delayed vote. The
loser of a slot learns the winner from the refusal, and contended attempts continue until the timeout.

**Cost.** One more task per log call, and up to 16,384 remembered keys per node.

**Test.** `tests/turn_log/test_popular_keys.py`, and the mutations `forget_accept_order` and `record_copied_accept`.
