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

**Considered, not built.** Letting a peer do the read still costs a call for every request. A redirect needs URLs that clients can reach.
Answering from memory could return a deleted turn. A replay succeeds at any other node.

**Test.** `tests/dialogues/test_saturated_replay.py::test_saturated_node_serves_a_replay` is expected to fail.
