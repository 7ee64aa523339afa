# The second full-size run

## The questions

[The first run](172-nodes.md) needed 15% more tokens per node, with 1.8 of 8 vCPUs idle.

**One metro.** Which of the step loop's settings, and which of its traffic, make a pass wait while CPUs are idle? One machine cannot say: it has no tunnel, and
its wakeups are fast. Passes stay within a metro, so its 20 nodes are enough. All nodes rotate among the variants together, every few seconds, under one saturating load.

**Full size.** With those changes, how many turns are good with 200,000 real histories, through a topic shift, the loss of the busiest site and one and a half times the load?

**A rehearsal on one metro** comes between the two: do the final defaults, without any variant, hold the standard workload's burst, and keep their good turns at 1.5 times the turns?

**A control on one metro** follows. The full-size run has none, and sets of machines differ. How much of the gain is the code's? Both builds run on the same 20 machines.

## The metro sets

Each set is 20 unselected Zen 5 servers, `metro-a` of `dunmere.toml`, with history templates and no audit. [variants.md](variants.md) has the rotations. The three cost 35, 49 and 34 core-hours.

| Set | Build | Per core | Good; on time, % | Refused or held up, % | Pass; of that real path, ms | Tokens/s per node |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0cbcfc0, rotating through variants, some of them harmful | 145 | 60.7; 19 | 33.7 | 215; 40 | 3,146 |
| 2 | 58b89a8, mild variants, admission nearly open | 145 | 96.8; 85 | 0.1 | 173; 24 | 3,436 |
| 2 | The same | 175 | 91.4; 39 | 2.2 | 209; 32 | 4,104 |
| 3 | bafc70f, [with the burst](runs/one-metro-rehearsal-report.md) | 145 | 99.1; 93 | 0.0 | 162; 20 | 3,512 |
| 3 | The same, 1.5 times the turns | 145 | 68.5; 13 | 20.0 | 232; 42 | 3,763 |

## The full-size run: 90.9% good

**Method.** b23a9e0 with default settings, on 172 unselected Zen 5 servers and 26 of 28 generators of 4 vCPUs. One population with real histories had the three windows, in order. The first has the
contract's lead-in and duration. Its drain was stopped after four minutes, to keep budget for the others, so it is no contract run. The second had a lead-in of 100 s, and the third 60 s.
The first run's column is from other machines, with fewer generators. The run cost 817 core-hours. The tool printed [a report](runs/172-nodes-repeat-report.md) and [a row per node](runs/172-nodes-repeat-by-node.md).

| | Limit | First run | **Standard workload** | Busiest site wiped | 1.5 times the turns |
| --- | --- | --- | --- | --- | --- |
| Steal, % of a machine: half / 90% / last | | 0 / 7 / 32 | 1 / 5 / 24 | 1 / 4 / 25 | 1 / 6 / 40 |
| Bare round trip, ms: mean / p99 | | 5.5 / 28 | 5.0 / 20 | 5.5 / 24 | 6.4 / 35 |
| **Good turns**; on time | | 65.0%; 16% | **90.9%**; 40% | 74.8%; 18% | 48.0%; 5% |
| Good turns at the best generator | | 73% | 92.5% | | |
| Good turns per s, of those offered | | 1,128 of 1,736 | 1,579 of 1,737 | 1,280 of 1,712 | 1,206 of 2,512 |
| First failure: late; gaps or stalls; refused or held up, % | | 7.5; 5.3; 22.1 | 4.5; 1.8; 2.8 | 7.1; 6.7; 10.2 | 7.7; 6.0; 38.0 |
| First token, ms: half / 90% / 99% | 98 | 208 / 300 / 758 | 192 / 263 / 403 | 202 / 286 / 532 | 220 / 316 / 579 |
| ms per token: the same | 43 | 96 / 105 / 115 | 95 / 103 / 112 | 101 / 109 / 124 | 104 / 114 / 133 |
| Last token to saved, ms: the same | About 20 | 54 / 87 / 157 | 47 / 72 / 110 | 54 / 90 / 220 | 65 / 106 / 172 |
| Time to a refusal, ms: the same | About 20 | 86 / 173 / 554 | 72 / 120 / 209 | 73 / 131 / 259 | 80 / 151 / 324 |
| Thousand tokens/s, of those offered | | 522 of 602 | 577 of 602 | 544 of 593 | 539 of 871 |
| CPU ms per token | | 1.44 | 1.32 | 1.40 | 1.48 |
| **A decode pass, mean ms** | **98** | **213** | **211** | **225** | **247** |
| - configured round trips | 84 | 84 | 85 | 86 | 87 |
| - link queue, serialization, jitter, loss | | 12 | 15 | 18 | 19 |
| - real path, beyond the emulated delay | | 39 | 41 | 45 | 55 |
| - computing, at the home and the peer | 14 | 36 | 35 | 36 | 39 |
| - waiting for a worker or a cohort | | 41 | 35 | 40 | 47 |
| Pass by machine: half / 90% / last | | 211 / 232 / 435 | 213 / 233 / 287 | 222 / 249 / 383 | 243 / 260 / 806 |
| **A machine's 8 vCPUs:** workers (0.7 of it is sockets) | | 3.7 | 3.8 | 3.9 | 3.9 |
| - control loop; entry processes | | 0.43; 0.25 | 0.37; 0.23 | 0.41; 0.25 | 0.49; 0.29 |
| - tunnel and kernel; stolen; disk; idle | | 1.5; 0.2; 0.02; 1.8 | 1.5; 0.1; 0.01; 1.9 | 1.5; 0.2; 0.01; 1.7 | 1.5; 0.2; 0.01; 1.6 |
| Sent per machine: expert frames, mirrors, Mbit/s | | 282, 92 | 323, 39 | 353, 34 | 352, 32 |

The limit of a pass is counted as in the first run.

| Phase | Limit | Half / 90% / last | Why the last were last |
| --- | --- | --- | --- |
| Start, until ready | | 29 / 31 / 34 s | An empty cluster waits for every node |
| Loading 200,000 histories, by generator | About 445 s | 495 / 496 / 501 s | No tail |
| The wiped site's nodes return empty | | 35 / 42 / 45 s | Not traced |

**Why the last were last.** Two of the three slowest nodes were at `edge-c4`, with little steal, over three idle vCPUs and a fifth of the usual tokens. The third lost 24% of its time.
[172-nodes-misses.md](172-nodes-misses.md) has each miss's cause, and what stands in the way.

**Correctness.** 356,332 histories with 1,897,549 turns were checked, and 96,067 turns recomputed, without a violation. No node exited, apart from the wiped site's.

**The busiest site,** `edge-h5`, had 3,586 dialogues. 98.6% of their turns had a first token within 15 s, and 99.4% within 60 s. The others were 73.5% good, and 67.0% in its zone.

**Overload** was 1.5 times the turn rate of the same 200,000 dialogues, so it added no KV. The second minute kept 67% of the good turns per second. No turn got `unavailable`.

## The control: 75.3% against 93.9% on the same machines

A fourth set of 20 servers ran 0cbcfc0 and then b23a9e0, once each, with the rehearsal's load and seed: 145 per core from templates, a lead-in of 100 s and 200 s with the burst. It cost 45 core-hours, and was not audited.

| | 0cbcfc0 | b23a9e0 | Set 3, for comparison |
| --- | --- | --- | --- |
| Steal, % of a machine: half / 90% / last | 1 / 9 / 26 | 2 / 15 / 37 | 1 / 2 / 24 |
| **Good turns**; on time | **75.3%**; 25% | **93.9%**; 58% | 99.1%; 93% |
| First failure: late; gaps or stalls; refused or held up, % | 2.7; 2.9; 19.2 | 4.0; 0.8; 1.3 | 0.9; 0.0; 0.0 |
| First token, ms: half / 90% / 99% | 173 / 240 / 415 | 169 / 237 / 541 | 148 / 189 / 290 |
| Pass; of that real path, ms | 215; 40 | 197; 36 | 162; 20 |
| CPU ms per token; mirrors, Mbit/s | 1.37; 62 | 1.28; 31 | Not read; 33 |

So the code gains about 19 points, although its window had more steal. The slowest first tokens became later, since turns are now admitted that were refused. **The machines decide another five points:** set 3 was an unusually quiet one.

## Wrong guesses

- **The first run's "15% short of capacity" was partly our own admission limit.** Nodes refused at a pass of 209 ms, with two vCPUs idle. Of 36 variants of the step loop and its traffic, none gained over 6%.
- **One metro does not predict the full size,** although passes stay within a metro. It was 93.9% and 99.1% good where the whole was 90.9%. It has no busy entry site.
- **The first run's packet rates were a fault of the sampler,** which mixed two interfaces. The median was about 11,300 a second, not 14,400.
- Two gains have a price. Fewer mirrors mean more rebuilds after a site's loss, and the higher admission limit keeps fewer good turns in an overload. Both were simulated as smaller than they were.

The layout with a metro's sites on shared machines was not run with this build; [an earlier one](43-sites.md#fifth-set-with-a-metros-sites-on-shared-machines-145-is-94-good) gained eight points from it.
