# Live placement: coordination and safe steps

## Problem

Placement must follow traffic and site loss with no master, while every slot is full. Two sites that
each hold 32 experts of a layer cannot exchange one without first dropping its only nearby copy.

## Options

Only the chosen design was built; the others were rejected by reasoning.

| Option | Result |
| --- | --- |
| Every node plans from gossiped counts | Nodes see different counts, so their plans disagree and leave holes |
| Each site improves its own experts | Cannot exchange layer shares between full sites, the move that matters |
| Cluster-wide gossip of expert masks | Every change would reach 1,000 nodes, although about 10 need it |
| **The first live node of each group plans; every node checks its own steps** | One consistent plan, no election, and a second coordinator is harmless |

A step may rely on a cloud's copy only to repair coverage, because that copy can be 17 ms away. A cycle
between full sites is broken by a temporary copy in a third site's replica slots.

## Figures

Command: `python -m benchmarks.placement`, on a shared 32-core machine. The table runs the real planner
on `two-metros.toml`, for metro a and metro b. Floors are computed means over edge homes, in ms.

| Event | Steps | Loads | Decode before | Decode after | Worst cohort floor in any fully covered step |
| --- | --- | --- | --- | --- | --- |
| First traffic | 20, 5 | 846, 313 | 77, 78 | 72, 77 | 118, 115 |
| Half of the traffic changes topic | 5, 0 | 276, 0 | 74, 77 | 73, 77 | 112, 107 |
| First edge site lost | 10, 1 | 577, 128 | not covered | 92, 76 | 123, 110 |
| It returns | 13, 15 | 731, 822 | 81, 80 | 74, 76 | 121, 122 |

Following traffic gains less than expected, 1 to 5 ms: most of the gain is concentration, which does
not depend on popularity. A plan from empty sites reaches 69 and 72 ms. A quarter of the load penalty
reached 72 and 75 ms with 1,721 and 1,196 loads, so the higher penalty stays.

| Timing | Result |
| --- | --- |
| Grouping for 12, 172 and 1,000 nodes | 0.4, 0.9 and 2.1 ms |
| First plan for 12, 172 and 1,000 nodes | 0.60, 0.60 and 0.52 s, with 11, 10 and 9 peers |
| Periodic round, on one node per group | 39-56 ms of CPU every 10 s |
| Round after a change | 177-325 ms of CPU |
| Longest event-loop delay in a round, 18 rounds | Under 2 ms in 14; 2.3, 2.5, 2.5 and 4.0 ms in the others |
| `edge-b1` stopped until the four other edge sites hold the model | 0.57 s, of which 0.32 s is detection (one run) |

The last row uses twelve placement services on real transports in one process, without engines.

## On a running cluster

One run on `one-metro.toml` with unpinned nodes on a saturated machine: one single-topic stream at each
of four homes, 100 tokens per turn. Measured mean token gaps in ms:

| Phase | `edge-a2` | `edge-a3` | `edge-a5` | `cloud-a` |
| --- | --- | --- | --- | --- |
| Forecast for the first placement | 94 | 80 | 64 | 69 |
| First placement | 98 | 85 | 69 | 79 |
| After following the traffic | 86 | 77 | 65 | 14 |
| The turn during which `edge-a1` is killed (longest gap) | 95 (151) | 98 (127) | 78 (131) | 7 (55) |
| After its return | 78 | 78 | 60 | 10 |

## Failures

- The first repair also ran the search. Its optional moves passed through a few free slots, and
  coverage took 3 to over 40 steps in six simulated outages. A repair without search takes 1 or 2 in
  the same outages, and its cohort floor is at most 2 ms higher.
- A repair was first triggered only by an expert with no copy. When the coordinator's site died and the
  clouds still held everything, its successor waited 10 s with a forecast gap of 151 ms. Only the run
  on real nodes showed this. Losing the last copy on a central site is now a repair too.
- Optional moves that relied on the cloud's copy raised a cohort floor from 91 to 175 ms on the way
  to 89 ms, so they are no longer made. While a group has no spare slot, an optional change can still
  stop part-way or take up to 200 small steps, which raised the floor by at most 8 ms.

## Steady state

A converged group used to search every 10 s, at 41-43 ms of CPU, and a loaded run changed its placement
about once a minute, by 180-390 loads. It now searches only after 5% of the calls have moved to other
experts or while a link is slow; planning otherwise takes under 1 ms. On the hot-experts workload it
changed once per topic shift, by 130-170 loads.

A round trip is now the lesser of the ping time and the expert-call latency, because a busy event
loop delays only pings. The returns of a flapping site no longer start a round. Neither change was
measured alone.

## Siblings that suspect each other

A node ignores a sibling that it believes dead and cannot reach, or one dead machine would block every repair. So its load could precede the drop of a sibling that the
coordinator still reached. A step now has two rounds: all drops, then all loads. A test with siblings that never see each other fails without that.
A node that nobody reaches still keeps its old experts: it cannot be told from a dead one.
