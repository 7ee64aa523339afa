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

A step may rely on a cloud's copy only as a last resort, because that copy can be 17 ms away. A cycle
between full sites is broken by a temporary copy in a third site's replica slots.

## Figures

Command: `python -m benchmarks.placement`, on a shared 32-core machine. The table runs the real planner
on `two-metros.toml`, for metro a and metro b. Floors are computed means over edge homes, in ms.

| Event | Steps | Loads | Decode before | Decode after | Worst cohort floor in any fully covered step |
| --- | --- | --- | --- | --- | --- |
| First traffic | 20, 5 | 846, 313 | 77, 78 | 72, 77 | 118, 115 |
| Half of the traffic changes topic | 5, 0 | 276, 0 | 74, 77 | 73, 77 | 112, 107 |
| First edge site lost | 6, 12 | 530, 231 | not covered | 90, 75 | 124, 128 |
| It returns | 17, 19 | 833, 759 | 80, 79 | 73, 76 | 123, 123 |

Following traffic gains less than expected, 1 to 5 ms: most of the gain is concentration, which does
not depend on popularity. A plan from empty sites reaches 69 and 72 ms. A quarter of the load penalty
reached 72 and 75 ms with 1,721 and 1,196 loads, so the higher penalty stays.

| Timing | Result |
| --- | --- |
| Grouping for 12, 172 and 1,000 nodes | 0.4, 0.9 and 2.1 ms |
| First plan for 12, 172 and 1,000 nodes | 0.60, 0.60 and 0.52 s, with 11, 10 and 9 peers |
| Periodic round, on one node per group | 48-56 ms of CPU every 10 s |
| Round after a change | 177-325 ms of CPU |
| Longest event-loop delay in a round, 12 rounds | 0.3-0.7 ms in nine; 1.9, 2.5 and 4.0 ms in the others |
| `edge-b1` stopped until the four other edge sites hold the model | 0.70 and 0.96 s, detection included |

The last row uses twelve placement services on real transports in one process, without engines.
