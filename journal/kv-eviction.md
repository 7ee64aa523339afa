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
