# Good turns in an overload, and what mirrors cost

## Problem

[200,000 dialogues](172-nodes.md) were 65% good on a cluster that was 13% short of capacity. Good turns per second fell to 81% of those at a lower load, mirrors sent
92 Mbit/s per node, and the busiest entry sites refused three times as many turns as the mean.

## Where the good turns went

**Wrong guess: admission lets the passes grow too long.** The run's records of single turns say otherwise. These are the seven quietest of its 16 generators, scaled to all:

| Due, s | 0-30 | 60-90 | 120-150 | 180-210 | 270-300 |
| --- | --- | --- | --- | --- | --- |
| First attempts admitted, per s | 1,650 | 1,458 | 1,362 | 1,243 | 1,171 |
| Good among them, % | 93.1 | 92.9 | 90.7 | 92.8 | 91.5 |
| Retries and held-up turns started, per s | 20 | 119 | 173 | 229 | 291 |

Admitted turns stayed good; the other generators had spoiled the mean. **A fifth of the capacity went to turns that were already late.** Each displaced a first attempt,
whose dialogue then fell behind too. A tenth was the exemption of the oldest refusals. Most of the rest, by the simulation, were retries that a mirror took for first attempts.

The same records give the price of slower passes:

| A node's median short first pass, ms | 110 | 130 | 150 | 160 | 170 | 180 |
| --- | --- | --- | --- | --- | --- | --- |
| Late first tokens; slow gaps, % | 1.4; 0.2 | 3.4; 1.5 | 6.5; 2.1 | 9.8; 2.9 | 13.8; 2.6 | 21.2; 3.4 |

## The simulation, fitted again

`benchmarks.site_simulation` now runs the real `Admission`, with `Retry-After`, held-up turns, growing contexts and a cost for copies. Its machines were fitted to that run's
passes and tokens per second, and its first tokens to the table above. The former policy, on 172 nodes with one seed:

| | 145 per core: simulated | Quiet generators | 110: simulated | Quiet generators |
| --- | --- | --- | --- | --- |
| Good, % | 73.0 | About 72 | 98.6 | 97.5 |
| Good turns per s at the end | 1,056 | 1,071-1,115 | 1,246 | 1,270 |
| Pass, ms | 227 | 213 | 172 | About 165 |
| Mirrors, Mbit/s | 87 | 92 | 52 | 60 |

It models no generator, and about one point too few late first tokens. **Every figure below is simulated unless it says otherwise,** with the limit of admission as it was in that run.
Later machines [gained throughput from a higher limit](variants.md), which this model does not predict. With that limit it gives 88% of the peak at 1.5 times the load, not 95%.

## Overload

Two metros and a cloud, 44 nodes, about 15% over capacity, one seed. Rates are scaled to 172 nodes. All rows have the mirrors of the next section.

| Change | Good, % | Good turns/s, last minute | Wait of the refused, s: 90% |
| --- | --- | --- | --- |
| None | 74.8 | 1,062 | 143 |
| Exempt 3% of the admissions, not 10% | 79.2 | 1,173 | 174 |
| **That, and a mirror near its limit takes no turn for a small gain** | **79.8** | **1,219** | 180 |
| Those, and retries only below a load of 0.8 | 79.7 | 1,222 | 186 |
| Those, but only for 25 s or 100 s after a refusal | 79.7, 79.9 | 1,206 | 176, 180 |
| 3%, and a held-up turn counts as a first attempt | 79.0 | 1,177 | 174 |
| 3%, and a limit of 88 ms per token; of 102, not 95 | 77.3; 78.9 | 1,176; 1,136 | 191; 155 |

**The price is the refused users' wait.** Fewer users wait, and for longer. It is no shorter in sum under any order, since the nodes are full either way.

At the highest load that is 97% good, 1,308 turns per second are good. At 1.5 times that load they are 1,242 in the third minute, and at three times 1,268 in the second: 95% and 97%.
Recovery is slow. Five minutes after a surge of 45 s at 1.5 times, they are 1,239, or 1,208 with the former tenth, because the backlog fills every node up to 0.9.

**Rejected: counting refusals in the reported saturation,** which admission otherwise caps near 1. Good turns fell from 73.7% to 71.6%, since it sends retries to mirrors.

**Not built: refusing the longest replies first.** By their distribution, 2% of the turns are an eighth of the work. But only a benchmark's `max_tokens` is the reply's length.

## Mirrors

`benchmarks.kv_cache_occupancy` had never shown so much copying, because it began with an empty disk. After a history load of 530 s it gives 90 Mbit/s and 39% of reloads; the machines had 92 and 41%.
The load fills the disk with mirrors that then look abandoned, and each one that is sent again evicts others.

| Mirrored after the load | Mbit/s: first 5 min; later | Turns that find none, % | Own blocks written per turn |
| --- | --- | --- | --- |
| Every cache | 90; 58-61 | 7, 4, 12 | 3.5, 14, 15 |
| **Caches over 10,000 tokens** | **27; 26-28** | 4.5, 3, 3 | 2.5, 3.3, 9.6 |
| Those, and their idle time counts twice, not four times | 24; 21-22 | 4, 1, 1 | 2.4, 4.8, 13 |

Long caches are about a fifth of the turns, and two fifths of the load. That is enough to balance, and they are the ones that are slow to rebuild. So a short cache is copied only to a
mirror that is nearly idle, or so much faster that it will get the next turn. Machines 17% faster than the run's, at 145 per core, with two seeds:

| Mirrored on busy nodes | Good, % | Mbit/s |
| --- | --- | --- |
| Every cache | 97.3, 98.3 | 62, 60 |
| Over 5,000 tokens | 97.4, 98.5 | 38, 38 |
| **Over 10,000** | **97.5, 98.5** | **26, 25** |
| None | 95.6, 97.4 | 10, 4 |

**Measured** on one metro of virtual machines: pausing every mirror gave 5% more tokens per stream, which is the cost that the simulation assumes. With this rule, another set sent 36 Mbit/s
at 145 per core and 52 at 175, and had no control. It also showed two faults:

- **Two thirds of the turns that were offered to a mirror were redirected,** each after a round trip. The home now says whether it has copied a turn, and the entry site keeps that with its hint.
- **A starved node looked healthy.** That build credited drafts of up to 2.8 tokens per pass, so the node reported 100 ms per token while its first passes took 240-340 ms. Starved homes cost 1.4 points.
  So the credit stays at 2.2, and admission has a higher limit instead.

With fewer dialogues that can switch, all of them now do so from a difference of 0.12 in saturation, not 0.18. That gained 0.2-0.4 points with each of four seeds; 0.07 gained nothing.
Earlier moves and earlier fetches changed nothing. **A fetch from a saturated node is slow,** whatever its size: 13% of the refusals at 175 per core took a second, which is its timeout, and most had one slow home.
The low priority of its threads and the moves on the same connections are suspects. It was not traced.

## A site's loss

A lost site's partners are at most 32 nodes, and busy ones no longer have its short caches. So those dialogues scatter over all nodes, and the long ones go to their copies. A displaced turn also has
the limit of a resumed one, since a refused turn now waits longer. On 172 nodes at 97% good, that raised the displaced turns that were admitted at once from 97.5% to 99.8%. The others were 97.5% good with and without.

## Busy entry sites

A node reports the rate of the turns that enter at it, and its share of all of them is a tenth of its load. That works during a history load, when no saturation shows it yet. The tenth is from
`edge-c3`, which relayed 4.8 times the mean and decoded about 40% less. By itself it gained 0.1-0.2 points on 44 nodes, whose busiest site has a smaller share.

## All together

On 172 nodes at 145 per core, 73.0% become 82.6%. Machines that are 15% faster give 95.5%, with 1.0% refused.

An audit of 43489c1 on `benchmarks/audit/partners.toml`, with 40 clients on two CPUs, had 2,526 turns, nine faults, 263 turns at a mirror and 42 moves, without a violation.

## Measured at the end

**One metro of virtual machines** (bafc70f, one run) was 99.1% good at 145 per core. At 1.5 times the turns, good turns per second were 200 before, 170 in the second minute, and still falling: **85%, not 90%.**
Slow gaps were 8-13% under the higher limit, and mirrors sent 69 Mbit/s. A short cache has since gone only to a mirror that has room; that change was not measured by itself.

**Twelve one-core nodes** on Zen 5, beside other jobs. No run had a violation.

| `benchmarks.noisy_run`, 115 per core | Good, % | Late; gaps; refused | On time, % |
| --- | --- | --- | --- |
| 8a7cc97, [as recorded](noisy-scenario.md) | 52 | 25; 22; 0.4 | |
| a4affde, seed 1 | 83.3 | 11.8; 3.2; 1.5 | 45 |
| b23a9e0, seed 2 | 85.7 | 11.5; 2.2; 0.3 | 51 |
| 0cbcfc0, seed 2, next | 88.4 | 10.1; 1.2; 0.3 | 51 |

The aim of 95% is missed. **These changes may have cost 2-3 points there,** by one pair: stalled nodes no longer have mirrors of their short caches, and a one-core node's copies were cheap. Late first tokens remain the
main failure, and were not traced. In an earlier reproduction they were mostly [turns that entered at a stalled node](partners.md#what-routing-cannot-do).

`benchmarks.overload` at 130 per core, one run of b23a9e0: during 90 s at 3.75 times the turns, 22.4 per second were good, and 21.4 in the second half, against 13.7 before. `busy` took 16 ms at the median and 54 at p99, and no
request got 503. The nodes' capacity was not measured, so neither the peak nor the multiple of the capacity is known. The second tenant had 86 good turns of 101; the others had slow gaps.
