# Where the time goes on 43 sites, after the redesign of the serving path

## The question

Mirrors, the choice of a node per expert frame, pacing at the entry node, one admission model and five log replicas have replaced
what [full-size.md](full-size.md) measured. Do they hold the SLO at 80 and 145 dialogues per core on machines that are slow at random,
and what fails first now?

One machine cannot answer that. Its noise is our own model, its nodes have one or two cores and 11 peers, and one metro hid the event
loop's saturation before. The smallest cluster that can is 43 sites of two nodes: mirrors and the choice per frame need a sibling.

## First set: too noisy to meet the SLO with either build

**At 80 per core, 13.4% of turns were good, against 3.1% for 8a7cc97 on the same machines.** This set was much worse than that of
full-size.md: twice the steal, twice the bare round trip, and four of eight generators lost half of their time. It compares the builds,
and gives no capacity. The higher loads were not run, because they could have shown nothing more.

**Method.** `dunmere.toml` with two nodes per site and half of the link bandwidth, on 86 unselected machines of 8 vCPUs (AMD family 25, with AVX-512) and
8 generators, with `benchmarks.fleet`. `flat-workload.toml`, 55,040 dialogues from history templates, a 45 s lead-in and one 60 s window per build,
the new one first. The new build's histories were not audited. The control is 8a7cc97 with the accounting and the templates.

| | Limit | a041b2f | Control |
| --- | --- | --- | --- |
| **Good turns** | | **13.4%** | **3.1%** |
| The same, at generators with under 20% steal | | 25, 33, 35% | 6, 7% |
| First failure: late first token; gaps or stalls; refused or held up | | 63; 20; 1.4% | 58; 17; 22% |
| First token, ms: half / 90% / 99% | 116 | 371 / 1,566 / 6,156 | 436 / 2,068 / 6,246 |
| The same at the home, mean ms | | 287 | 489 |
| ms per token: half / 90% / 99% | 53 | 118 / 171 / 284 | 132 / 210 / 421 |
| Last token to saved, mean ms | About 20 | 79, with five replicas | 125, with three |
| A cache's reload, mean ms | | 48 | 1,583, with handovers |
| Tokens/s, of those offered | | 134,000 of 159,000 | 115,000 of 156,000 |
| CPU ms per token | | 2.04 | 2.38 |
| **A decode pass, mean ms** | **116** | **273** | **321** |
| - configured round trips | | 102 | 125 |
| - link queue, serialization, jitter, loss | | 18 | 25 |
| - real path, beyond the emulated delay | | 84 | 91 |
| - computing, at the home and the peer | | 33 | 46 |
| - waiting for a worker or a cohort | | 38 | 34 |
| Pass by machine: half / 90% / last | | 263 / 438 / 776 | 304 / 522 / 1,100 |
| **A machine's 8 vCPUs:** workers; event loop; spinning | | 2.6; 0.42; 0.15 | 2.5; 0.46; 0.15 |
| - tunnel and kernel; stolen; disk; idle | | 0.8; 1.7; 0.01; 2.3 | 0.7; 1.7; 0.01; 2.5 |
| Steal, % of a machine: half / 90% / last | | 18 / 42 / 60 | 15 / 47 / 64 |
| Bare round trip, ms: mean / p99 | | 11.1 / 52 | 11.2 / 60 |
| Until ready, s: half / 90% / last | | 25 / 27 / 27 | 18 / 20 / 21 |
| Loading the histories, s | | 281 | 116 |

The limit is the new build's configured round trips plus a short first pass's arithmetic; a token is a pass over 2.2.

**Why the last were last.** The three slowest nodes lost half of their CPU time. Both builds wait 84-91 ms per pass for the real path, which no
choice of node removes when most machines are slow. Starved generators add the seconds in the first token's tail: all 429 client errors of the new
build came from one whose event loop lagged by 917 ms.

**What it showed:**

- An idle node reported a cohort's forecast at one token per pass, so it looked saturated and moved dialogues away during the history
  load: one node gave up 208, more than it kept. Fixed afterwards, so this run's placement is skewed by it.
- Copies cost the event loop about 10 ms per MB here, mostly in socket writes. That is probably why the histories loaded 2.4 times slower.
- The slow-node detector logged 1,371 checks, each a spin on every core.
- Mirrors do nothing for a starved *entry* node. Turns that entered at the site of the slowest machine were 4% good.
- One node's spill files took 10.4 of 12 GiB at 80 per core, so mirrors will compete for space at 145.

## Second set

The first set left the question open. A second one also asks what mirrors and moves gain by themselves, which the simulation
predicts but one machine with one-core nodes cannot confirm, and whether the new log and streams keep every history at this size.
