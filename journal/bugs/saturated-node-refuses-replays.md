# A starved node under overload refuses replays (open)

**Found.** In the coverage counts of the audit's `shedding` plan with 400 clients: all seven replays at a slow node got `unavailable`.
The finder and this account's author are models, so it is model-labelled.

**The audit counts it.** Its check once knew only the message "node X is slow", and so passed. It now reports every replay that fails.

**Cause.** Only a quorum read tells a replay from a new turn. The node had 45 ms of CPU time per second for about 40 requests, and bare
refusals used most of it. It had also lost most of its connections to the replicas.

On four CPUs its event loop got 15 to 25 ms per second, and TLS handshakes were 30-45% of a profile's samples. Peers close a connection
after 2.7 s of silence and dial again, while one iteration takes 1 to 8 s.

**Tried.** A queue of 3 s in front of four running requests. Nearly all timed out in it, and the event loop stayed over 1 s behind.

To bound what any way of recognizing replays could gain, a patched client marked the probe's replay, and the node let it past the limit.
The node also skipped the handshakes of sockets that peers had closed. With 200 clients on four CPUs, all four replays still failed: two were silent
for 15 s, and two had no quorum after 10 s. That is worse than a quick refusal, so neither change was kept.

On eight CPUs with 400 clients, the same exemption served two of three replays, in 6 and 9 s. The third had no quorum. With the peers' silence
and handshake timeouts also raised to 30 s, all three succeeded, in 6 to 11 s; the profiler then crashed a node and ended that run.
So a fix needs both: connections that outlive the failure detector's timeout, and a way to recognize a replay that costs no more than a refusal.
No such way was found. The node need be neither the dialogue's home nor its replica, and its event loop had 35 ms per second for 45 requests.

**Last run.** At b6744f6, with the plan unchanged, the seven replays were the only violations in 115,972 turns.

**Considered, not built.** Letting a peer do the reads, in one call per iteration, would delay every refusal by seconds. That is longer than a retry elsewhere takes.
A redirect needs URLs that clients can reach.
Answering from memory could return a deleted turn. A replay succeeds at any other node.

**Test.** `tests/dialogues/entry/test_saturated_replay.py::test_saturated_node_serves_a_replay` is expected to fail.
