# Turn log protocol

**Problem.** A saved turn must survive any one site's crash, partition, or empty or old disk. The
first-token budget leaves about 100 ms for routing and the log, and replicas are up to 29 ms away.

## One undecided slot

A home proposes turn `n` only after turn `n-1` is decided. So a replica needs one promise and one
accepted ballot per dialogue, and two replicas merge by taking maxima. Catch-up, background repair,
recovery from corruption and shard moves are then one pass (`core/catch_up.py`).

These options were rejected by argument, not built:

| Option | Why not |
| --- | --- |
| Commit messages | Three more messages and writes per turn. Two heads with `promised == accepted` already prove a decision. The cost: after a takeover that saves no turn, the next cold read runs a full Paxos round. |
| Treat any two equal accepts as decided | Wrong: catch-up can copy an accept after a higher promise. Kept as the mutation `count_copied_accept_as_vote`. |
| A stored flag that marks real votes | An old disk restores the flag after a newer prepare missed that vote. |
| Votes must agree on all three incarnations | A node that crashes after registering at one peer leaves the other two in disagreement, so one crash blocks the shard (`compare_third_incarnation`). Comparing the two voters' own is enough. |
| The last registration wins | Incarnations are random, so a delayed duplicate reinstates an old one (`register_without_compare_and_swap`). |

Ballot rounds start from the wall clock, so a takeover needs no rejected first prepare. Safety does
not depend on it: the simulation's ballots have no clock.

## Start-up

Every start needs both other replicas. If the last node to start became ready after its own
catch-up and then crashed, its peers would stay blocked. So `start()` also waits for reachable peers
to catch up from this node, and a new incarnation's registration ends their retry delay.

An empty cluster needs one request per peer: 6, 11, 40.5, 32.4 and 6.1 requests per node at 7, 12,
43, 172 and 1,000 nodes (`python -m benchmarks.turn_log simulated-start --sites 7 12 43 172 1000`).
Seven real nodes sharing one core caught up in 1.6 s, and twelve in 4.5 s. Larger clusters in one
process mostly measure the transport: TLS handshakes were 11 of 28 s in a profile of 25 nodes.

## Changing the map

An incoming node is a wiped replica under a new name, so the existing catch-up fences the old quorum. Two
additions were needed. Alone, that swap spends the shard's one allowed loss, so the outgoing replica
stays a catch-up source until the incoming node has finished. It also leaves two voters during the copy,
so the incoming node first copies as a learner. Map versions are slots of a reserved key: two operators
cannot create different maps with one version, and there is no master.

## Cost

`taskset -c 27 python -m benchmarks.turn_log operations`, three runs: 12 nodes in one process on one
contended core (load average 45 on 32), real TLS and fsync, no link delay, 2,000-byte turns. CPU is
the sum over the caller and the replicas.

| Operation | Median, ms | CPU, ms |
| --- | --- | --- |
| Home hint | 0.22-0.41 | 0.25-0.44 |
| Confirm | 0.81-1.50 | 0.82-1.28 |
| Prepare | 3.4-4.7 | 2.8-3.3 |
| Append | 3.6-4.9 | 2.8-3.6 |
| Append, 64 at once (group commit) | 102-126 | 1.3-1.5 |
| Cold read of 100 turns | 5.2-9.6 | 4.6-6.4 |
| Cold read of 1,000 turns | 70-114 | 55-73 |

In one unpinned run a confirm cost 3.9 ms of CPU and an append 6.4 ms, probably from GIL handoffs
between the loop and the 12 storage threads. Not tried: answering confirms from a head cache on the
event loop, which would remove a thread switch per replica and the wait behind an fsync.
