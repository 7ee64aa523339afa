# Under overload, a starved node was silent and was marked slow late

**Found.** The audit's `shedding` plan with 400 clients. The auditor and this account's author are
models, so it is model-labelled.

**How it showed.** On eight CPUs, a node with a tenth of its CPU time became slow after 75 to 160 s, and
left new turns unanswered for over 15 s.

**Cause.** The node's event loop needed 450 ms of CPU time per second and got 45, so an iteration took
2 to 9 s. Profiles and per-iteration message counts showed five causes.

1. Peers sent about 500 votes and 30 clock calls per second. No caller waits for a third replica, so nothing slowed them.
2. uvloop accepts one connection per listener and iteration. 500 clients waited in the listen backlog, and peers'
   connections timed out there for 40 s. TLS handshakes took a quarter of the loop's time.
3. Its heartbeats were late, so the node saw every peer as dead, and had nobody to compare its speed with. A check
   also took eight iterations, and an earlier false alarm could postpone it by 32 s.
4. A slow node refused a turn only after a quorum read, because the turn might be a replay.
5. A new connection needs five iterations to reach a handler.

**Fix.**

1. A replica that is or recently was slow or dead, and has unanswered calls, gets a vote request only if the others are
   insufficient or 0.5 s late. Purges are always sent. Timestamps prefer peers that are not slow.
2. All three listeners accept in batches.
3. After a timer is 1 s late, a blocking probe decides whether the node is *saturated*. It then asks peers that seem dead
   too, and becomes slow if it has lost them all.
4. A saturated node runs four client requests at once, and answers the others with `unavailable`. `busy` would be wrong for a replay.
5. Without TLS, that answer is written in the iteration that first sees the request.

**Failed attempts.** Each step alone left a violation. With 1, the node was still not slow after 45 s. With 1 to 3, and a queue
of 3 s for requests, it flapped between slow and ready. With 1 to 4, a new turn was silent in the fourth round.
With all five, one more was, probably because refusals counted towards a batch of 128 connections. They no longer do.
Another followed in the next run. By reading, saturation was not sampled during a comparison, and a request that got one of the four
slots could need over 15 s. Sampling now continues, and no request starts while timers are over 0.6 s late.

**A regression.** A tester paused five nodes that shared four CPUs. Their probes then competed, and an idle node refused 16 of 20
replays. A probe on one thread now comes first.

**Cost.** A saturated node also refuses replays and reads. For 10 s after a replica returns, it may miss writes that two other
sites have, until its next repair pass. A pause of over 1 s is followed by a probe that blocks the loop for 0.1 s.
Requests that were running when the starvation began, and new HTTPS connections, can still wait for over 15 s.

**Result.** Two runs of the plan still failed after the first fixes. At a03d1be, one run had no violation in 137,492 turns.
All seven replays and all seven GETs at a slow node got `unavailable`, which the plan did not count then.
At 7dead4b it [counts the replays](saturated-node-refuses-replays.md), and those seven were the only violations in 116,390 turns.

**Tests.** `tests/dialogues/entry/test_saturated_node.py`, `tests/transport/rpc/test_acceptor.py`, and the last five of
`tests/transport/membership/test_speed_monitor.py`.
