# KV eviction

## Problem

At 290 dialogues per core a two-core node is home to 580, with 1 GiB of memory and 3 GiB of disk.
Ended dialogues are never deleted, so both tiers fill up, and a discarded live cache is a late turn.

`python -m benchmarks.kv_cache_eviction` runs the real `CacheIndex` on the standard workload for
4,000 simulated seconds and three seeds. A miss is a turn that recomputes over 1,500 tokens.

## Which cache to discard

The victim has the largest idle time times a weight: 1 (LRU), `sqrt(size)`, or `sqrt(size / cost)`.
Cost is a fixed penalty for the late turn plus the rebuild; its constants are estimates, not fitted.

| Dialogues | Weight | Misses | Misses, contexts over 16,000 | Rebuilt tokens per turn |
| --- | --- | --- | --- | --- |
| 290 | any | 0 | 0 | 0 |
| 580 | LRU | 0.76% | 1.1% | 59 |
| 580 | size | 0.65% | 3.1% | 88 |
| 580 | size / cost | 0.69% | 1.3% | 64 |
| 800 | LRU | 6.50% | 9.1% | 508 |
| 800 | size | 5.47% | 18.3% | 620 |
| 800 | size / cost | 6.04% | 10.2% | 530 |

A clear win over LRU was expected and did not appear. Rebuild cost grows with size, so the two nearly
cancel: the cost-aware weight has 7-9% fewer late turns for 4-8% more recomputation. It is the default
because capacity counts late turns. Size alone uses up the 20% that long contexts may miss.

## Using both tiers

With a copy of every cache on disk, capacity would be the disk budget alone. A full disk therefore
makes the tiers exclusive, except for a reserve of reusable memory. The price is writing whole caches:

| Dialogues | Turns that reload | Blocks (221 KB) written per turn |
| --- | --- | --- |
| 290 | 29% | 2.5 |
| 450 | 61% | 16.4 |
| 580 | 75% | 20.7 |

That is 2 ms of CPU per turn, against about 1 s for a rebuild, and roughly 23 MB/s of writes per node
at 580 dialogues. So that ended dialogues alone do not cause it, caches idle for 20 minutes go first.
The first version tested only the policy's victim, against 30 minutes, and wrote 4.7 blocks at 290.

## Past both budgets

At 176 dialogues per core with 565 MiB of memory and of disk, an earlier run was [45.3% good](memory-growth.md#on-two-metros-at-80-of-the-capacity).

**Eviction is not the limit.** In the simulation, a node with 384 dialogues needs 0.85 core-seconds of rebuilding per
turn: 2.8 cores, of which it can spare about 0.7. Weights from size alone to the inverse square of the cost per token gave
0.92-0.64 core-seconds, with 34-51% of misses. None comes near, so the policy is unchanged. Dialogues must wait, and the
question is only whether the *warm* turns, which have their caches, stay good.

| Change | |
| --- | --- |
| Apart | Rebuilds are admitted outside the overload gate, with their own `Retry-After`. Before, their refusals gave the node its overload margin |
| Spare | While rebuilds are being refused, they use no peers, and are interactive only under 0.12 core-seconds |
| Shallow | Such a rebuild pipelines chunks only while the node has under 4 in flight, instead of 48 |
| Small chunks | 96 rows instead of 256 |

The changes alternated every 100 s within one run of 960 s, on the population of the [restart runs](restarts.md#runs), from
165846d. Each cell has two periods. Shallow then applied to every background prefill. Held-up turns are not counted as warm.

| Changes | Warm turns good | `busy` | Late first token | Slow gaps | Good turns per second | Prefill, tokens per second |
| --- | --- | --- | --- | --- | --- | --- |
| None | 89, 92% | 5, 3% | 5, 3% | 1, 1% | 22.5, 20.1 | 44,000, 43,000 |
| Shallow | 90, 86% | 4, 10% | 3, 3% | 3, 2% | 22.8, 22.1 | 49,000, 42,000 |
| And apart | 92, 95% | 0 | 3, 2% | 5, 3% | 22.7, 20.7 | 43,000, 31,000 |
| And small chunks | 94, 94% | 0 | 2, 2% | 4, 4% | 23.7, 20.8 | 34,000, 30,000 |
| And spare | 97, 97% | 0 | 2, 1% | 1, 1% | 23.8, 21.8 | 28,000, 29,000 |

Each of the last row's periods directly preceded one of the first row's. The whole run was 59.8% good, so most of the gain over
45.3% is not from these changes: refusals had also stopped [causing garbage collections](overload.md). Warm turns gain at the
expense of rebuilds. Small chunks gained nothing, and were dropped.

**A wrong guess.** Shallow gained nothing by itself, so I dropped it too. A 600 s run of apart and spare alone was then 53.1%
good, and 9-13% of its warm turns had a late first token: more rebuilds now queued, and took the node's chunks. On one metro
with one core per node, at 100 per core, warm turns were 90, 95 and 91% good with no change, 93, 94 and 92% apart, and 97, 96 and
96% with shallow too. An earlier such run at 90 per core gave 93 and 92% with no change, and 88 and 96% with all three. All three
were kept, and that code was [61.7% good](failures-of-scale.md#the-other-scenarios) over 900 s on two metros.

| Good, by the time that a turn was due | 0-120 s | 120-240 | 240-360 | 360-480 | 480-600 | 600-720 | 720-840 | 840-960 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Alternating | 62.4% | 63.9% | 64.7% | 59.0% | 60.6% | 59.0% | 57.0% | 52.2% |
| Apart and spare | 49.5% | 53.1% | 53.3% | 56.4% | 53.5% | | | |

**The server is steady, and the clients' backlog is not.** In both runs it decoded about 11,000 tokens a second throughout, and no
node failed. But the turns held up behind a refused one rose from 11% to 29% in 16 minutes, and from 15% to 26% in 10, because these
clients never give up. Contexts over 16,000 were 13-14% good, and nearly two thirds of their turns had not completed at the end.
