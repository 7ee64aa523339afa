# A starved node under overload refuses replays (open)

**Found.** In the coverage counts of the audit's `shedding` plan with 400 clients: all seven replays at a slow node got `unavailable`.
The finder and this account's author are models, so it is model-labelled.

**The audit does not count it.** Its check reports only a replay that gets the message "node X is slow". It accepts the saturated
node's message, as it accepted the silence and the quorum errors that replays got [before](bug-starved-node-silence.md).

**Cause.** Only a quorum read tells a replay from a new turn. The node had 45 ms of CPU time per second for about 40 requests, and bare
refusals used most of it. It had also lost most of its connections to the replicas.

The refusal precedes authentication, so an unknown key also gets 503 instead of 401. No data is returned.

**Tried.** A queue of 3 s in front of four running requests. Nearly all timed out in it, and the event loop stayed over 1 s behind.

**Considered, not built.** Letting a peer do the read still costs a call for every request. A redirect needs URLs that clients can reach.
A replay succeeds at any other node.

**Test.** `tests/dialogues/test_saturated_replay.py::test_saturated_node_serves_a_replay` is expected to fail.
