# Membership: link-state gossip on a fixed overlay

## Problem

Every node needs liveness and load for up to 1,000 nodes, failures within about 1.5 s, and no
all-to-all traffic. Whole sites fail at once, and partitions may be partial or one-way.

## Options

Only the last was built; the others were rejected by reasoning.

| Design | Objection |
| --- | --- |
| SWIM with random probes | Over TLS it ends in a connection to every node. Suspicion and refutation alternate under a partial partition. |
| Gossiped heartbeat counters | A counter per node in every message, and a timeout that must cover the slowest path. |
| Flooded neighbor lists, as in OSPF | Chosen: liveness floods nothing while stable, and a dead site is simply unreachable in the graph. |

## Measurements

CPU times are from a 32-core VM that other jobs kept at a load average of 20-35. Every node publishes
a new 24-byte value each second.

Protocol only, per node, in simulation (`python -m benchmarks.membership_scale`, about ten minutes):

| Nodes | Messages/s | KB/s | CPU | Last value everywhere | Silent site known to all |
| --- | --- | --- | --- | --- | --- |
| 12 | 18 | 3 | 0.02% | 0.35 s | 1.30 s |
| 43 | 22 | 12 | 0.08% | 0.55 s | 1.45 s |
| 172 | 29 | 62 | 0.45% | 0.70 s | 1.60 s |
| 1,000 | 30 | 92 | 0.96% | 3.40 s | 1.60 s |

Messages are nearly flat. Bytes and CPU are not: they grow until the flood limit applies, at 250
nodes. A node receives each entry about six times; a spanning tree (Plumtree) would save most of that.
The limit now applies from 40 nodes; `scaling.md` has the new figures.

Real processes, median/maximum over nodes (`python -m benchmarks.membership_processes 43 4`):

| Nodes | Idle CPU, % of a core | Connections | SIGSTOP detected, s |
| --- | --- | --- | --- |
| 12 | 1.14/1.60 | 14/20 | 1.28/1.33 |
| 12, second run | 0.93/1.14 | 14/20 | 1.45/1.49 |
| 12, no emulation | 0.77/0.95 | 14/20 | 1.10/1.13 |
| 43 | 1.33/1.70 | 18/24 | 1.34/1.38 |
| 172 | 1.73/2.33 | 22/30 | 1.64/1.69 |

No run raised a false alarm. The aim of well under 1% idle CPU is missed: the estimate was 130 µs per
heartbeat, and a cold wake-up on this VM makes it about 500 (`link-emulator.md`). A longer interval
would trade detection time for it in proportion.

## What failed

The simulation found that a newly selected neighbor was reported dead before its first heartbeat. A
link now counts as failed only after a full timeout.

## Failure detection under load

At 8a7cc97, 172 one-core nodes that started together on 28 cores were not ready after six minutes, with 385,812 liveness changes. A late heartbeat
caused a flood and new handshakes, which made more heartbeats late. Four changes followed Lifeguard and BGP's flap damping: timeouts that grow with both
ends' event loop delay, a hold time for flapping links, coalesced changes, and a limit on handshakes. They were not measured one by one.

`python -m benchmarks.simultaneous_start`, on 28 cores of a quiet machine, **one run each**:

| | Ready, s | Core-seconds | Liveness changes (at least 29,412) | Refused expert connections | Busy cores in the next 10 s |
| --- | --- | --- | --- | --- | --- |
| Without them | 106 | 2,622 | 104,120 | 4,967 | 16.0 |
| With them | 76 | 1,902 | 35,983 | 176 | 12.8 |

The control did not collapse as 8a7cc97 had. It ran on another machine, and already had the choice of an expert node per request, so the cause is unknown.

- A handshake keeps its slot for only 20 ms plus the allowance. With slots that last for the handshake, four connections to a silent site would block all others.
- Only a link's announcement is damped, and its two ends use it at once. A small cluster, whose nodes are all neighbors, is thus unaffected.
- A start still contacts every node with which it shares a log shard, which at 1,024 shards and five replicas is about half of them.

## 7,500 liveness changes that were none

Each run on 86 nodes logged 7,560-7,600. Of those, 7,310 were each node's first sight of its 85 peers, and half of the nodes logged nothing else. The other 250-290 are
about 1.5 false alarms per node in six minutes, mostly on a few nodes: the worst had 85 more. Their logs were not kept, so those are not traced. The first sight is no longer logged.

## The simultaneous start, repeated

With the new starvation detector and fewer pings, 172 one-core nodes on 28 idle Zen 5 cores were ready in 50 s and 1,262 core-seconds, and then kept 8.5 cores busy.
They logged 1,538 liveness changes, which no longer include first sightings. That is one run, without a control.
