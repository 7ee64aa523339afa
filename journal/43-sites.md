# Where the time goes on 43 sites, after the redesign of the serving path

Five sets of runs, in order. The latest table is the [fourth set's](#fourth-set-110-per-core-holds-with-default-settings-and-overload-keeps-its-good-turns),
and the last section says [what stands in the way of 145](#what-stands-in-the-way-of-145).
The [full-size run](172-nodes.md#wrong-guesses) later showed that windows as short as these overstate a load near saturation.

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

**At 80 per core the new build was 22% and 64% good in two runs, and 8a7cc97 22% right after the second. At 145 it was 0.1% good.**
The method is the first set's, with 1717f50. The runs are in this order, about six minutes apart, each on a fresh population but the second.
This set was noisy too, and **it drifted by more than any change gained,** so compare only the last three columns, whose steal and round trips are alike.

| | Limit | New | New, 145 per core | No mirrors or moves | **New** | Control |
| --- | --- | --- | --- | --- | --- | --- |
| Steal, % of a machine: half / 90% / last | | 21 / 43 / 61 | 16 / 41 / 62 | 14 / 48 / 66 | 13 / 43 / 59 | 12 / 40 / 64 |
| Bare round trip, ms: mean / p99 | | 11.7 / 61 | 12.7 / 57 | 9.6 / 48 | 8.4 / 39 | 8.8 / 47 |
| Generators' steal, % | | 9-39 | 2-24 | 6-25 | 2-31 | 5-29 |
| **Good turns** | | **22.0%** | **0.1%** | **53.3%** | **63.9%** | **22.4%** |
| On time | | 1.5% | 0 | 14.3% | 15.2% | 0.1% |
| First failure: late; gaps or stalls; refused or held up | | 49; 29; 0% | 85; 6; 8% | 28; 18; 1.0% | 23; 13; 0.7% | 47; 24; 6.7% |
| First token, ms: half / 90% / 99% | 108 | 297 / 581 / 1,465 | 665 / 1,656 / 4,330 | 224 / 509 / 1,261 | 221 / 412 / 882 | 300 / 806 / 3,180 |
| ms per token: the same | 50 | 118 / 184 / 296 | 174 / 236 / 335 | 100 / 179 / 351 | 98 / 133 / 212 | 118 / 158 / 290 |
| Last token to saved, mean ms | About 20 | 74 | 441 | 53 | 56 | 88 |
| Time to a refusal, median ms | About 20 | | 2,171 | 153 | 563 | 411 |
| Turns after a move between sites, good | | 24% | 0 | | 65% | 1% |
| CPU ms per token | | 2.05 | 2.14 | 2.02 | 1.96 | 2.20 |
| **A decode pass, mean ms** | **108** | **259** | **378** | **231** | **211** | **272** |
| - configured round trips | 94 | 101 | 111 | 95 | 94 | 104 |
| - link queue, serialization, jitter, loss | | 17 | 31 | 14 | 14 | 25 |
| - real path, beyond the emulated delay | | 77 | 114 | 68 | 53 | 72 |
| - computing, at the home and the peer | 14 | 31 | 49 | 28 | 25 | 42 |
| - waiting for a worker or a cohort | | 33 | 73 | 25 | 24 | 27 |
| Pass by machine: half / 90% / last | | 258 / 419 / 700 | 367 / 543 / 874 | 199 / 442 / 903 | 203 / 357 / 568 | 254 / 434 / 1,038 |
| **A machine's 8 vCPUs:** workers; spinning | | 2.6; 0.2 | 3.5; 0.1 | 2.6; 0.2 | 2.7; 0.2 | 2.7; 0.2 |
| - event loop (and runnable, without a CPU) | | 0.41 (0.15) | 0.57 (0.29) | 0.33 (0.13) | 0.39 (0.14) | 0.47 (0.17) |
| - tunnel and kernel; stolen; idle | | 0.8; 1.8; 2.2 | 0.9; 1.5; 1.5 | 0.7; 1.6; 2.4 | 0.8; 1.5; 2.4 | 0.8; 1.4; 2.5 |
| Until ready, s: half / 90% / last | | 18 / 18 / 19 | | 19 / 19 / 20 | 22 / 22 / 23 | 16 / 18 / 19 |
| Loading the histories, s | | 196 | 171 more | 153 | 200 | 105 |

Waiting for the disk took 0.02 of a vCPU at most. **Correctness:** the first population's 111,486 histories with 193,326 turns were checked, and 701
turns recomputed, without a violation. No node exited. The other populations were not audited, and no fault was injected.

**Why the last were last.** In every run the three slowest nodes had lost about half of their CPU time or more. Mirrors took most of their work, and cut the slowest machine's
pass from 903 to 568 ms. They leave the median alone, and cost 0.06 of the event loop's core. Their 10 points are one pair of windows.

**Wrong guess.** After the first and third columns, mirrors seemed to cost 31 points, by evening out a cluster until every node just missed the SLO.
Repeating the first run showed that it was the machines. One window per variant decides nothing here.

## What stood in the way after the second set

1. **The real path.** A pass is twice its limit, and half of the excess is 53 ms of stalls on machines and tunnels. The median first token has 80 ms to spare,
   and the tail has none. The choice between two nodes helps against one straggler, not when most machines stall. Each set here lost 12-21% of its time at the median,
   against 9% in full-size.md. Not tried: sites of a metro on shared machines, so that their links are only emulated.
2. **The event loop, at 145.** It ran or was runnable 86% of the time. A save took 441 ms, the ballot's confirmation 306, and a refusal over 2 s. That is
   the same failure as before. Five replicas [add a third](turn-log-five-replicas.md) to the log's share, and mirror copies run there too. The next step is to
   move relaying and copies to [other processes](event-loop.md). This window began 45 s after a history load, so copies may still have been catching up.
3. **Disk space, at 145.** Nearly every node's spill files were at their 12 GiB limit, and 45% of turns reloaded, in 175 ms. Only 34 turns were rebuilt.
4. **Loading histories takes twice as long,** and half of that difference remains without mirrors. Not traced; five replicas are the suspect.
5. **7,500 liveness changes per run** were logged by the 86 nodes together. They turned out to be the first sightings of 86 times 85 peers.

`patches/control-rig.patch` turns 1cf85eb into the control of these runs.

## Third set: the question

Clients are now served by entry processes, copies and spill writes run without the GIL, and the log and the transport send fewer frames. Does the control
loop still saturate at 145 per core among 85 peers, and what is the highest load that is 95% good? One machine has neither the peers nor the real path.
The cluster is again 43 sites of two nodes, with 7a02cf0 as the control. Generators that lose much of their time understate every build, so the quietest
are used; the servers are unselected.

## Third set: 110 per core holds once slow nodes stop shedding

**With default settings 88.7%, 85.2% and 65.8% of turns were good at 80, 110 and 145 per core. With the `slow` mark disabled, 110 was 95.7% good, and 7a02cf0
74.4%.** The event loop no longer saturates. These machines were Zen 5, and quieter than the first two sets, so the figures above are no baseline for them.

**Method.** As before, with 544ef6db. The three worst of eleven generators were not used. Each column is one 60 s window, in this order; the first three share a
population. "No mark" sets `SLOW_RATIO` to 10^9. It also had the quietest minutes, so some of its lead over the second and last columns is drift.

| | Limit | 80 | 110 | 145 | **110, no mark** | 110, 7a02cf0 |
| --- | --- | --- | --- | --- | --- | --- |
| Steal, % of a machine: half / 90% / last | | 9 / 26 / 44 | 8 / 26 / 45 | 8 / 26 / 63 | 6 / 21 / 62 | 10 / 24 / 57 |
| Bare round trip, ms: mean / p99 | | 5.7 / 35 | 6.0 / 38 | 8.4 / 55 | 5.5 / 38 | 6.6 / 42 |
| **Good turns** | | **88.7%** | **85.2%** | **65.8%** | **95.7%** | **74.4%** |
| On time | | 64% | 59% | 14% | 73% | 28% |
| First failure: late; gaps or stalls; refused or held up, % | | 4.0; 1.4; 5.9 | 5.2; 6.4; 3.2 | 16.6; 12.0; 5.5 | 3.1; 1.2; 0 | 13.5; 11.4; 0.7 |
| First token, ms: half / 90% / 99% | 97 | 159 / 239 / 521 | 168 / 252 / 527 | 216 / 373 / 948 | 155 / 220 / 420 | 193 / 334 / 859 |
| ms per token: the same | 41 | 65 / 91 / 119 | 72 / 97 / 117 | 102 / 126 / 188 | 66 / 92 / 116 | 78 / 108 / 160 |
| Last token to saved, mean ms | About 20 | 41 | 46 | 73 | 41 | 62 |
| A cache's reload, mean ms | | 6 | 5 | 6 | 5 | 21 |
| CPU ms per token | | 1.31 | 1.22 | 1.24 | 1.21 | 1.38 |
| **A decode pass, mean ms** | **97** | **158** | **167** | **223** | **156** | **176** |
| - configured round trips | 89 | 89 | 87 | 92 | 88 | 88 |
| - link queue, serialization, jitter, loss | | 16 | 18 | 29 | 17 | 17 |
| - real path, beyond the emulated delay | | 26 | 28 | 47 | 21 | 37 |
| - computing, at the home and the peer | 8 | 18 | 19 | 27 | 18 | 19 |
| - waiting for a worker or a cohort | | 10 | 13 | 28 | 11 | 15 |
| Pass by machine: half / 90% / last | | 157 / 202 / 394 | 167 / 205 / 973 | 217 / 327 / 857 | 153 / 191 / 610 | 171 / 222 / 580 |
| **A machine's 8 vCPUs:** workers; spinning | | 2.1; 0 | 2.6; 0 | 3.1; 0 | 2.6; 0 | 2.5; 0.3 |
| - control loop (and runnable, without a CPU) | | 0.23 (0.05) | 0.28 (0.09) | 0.37 (0.18) | 0.26 (0.08) | 0.52 (0.17) |
| - entry processes | | 0.13 | 0.16 | 0.20 | 0.14 | |
| - tunnel and kernel; stolen; idle | | 0.9; 1.0; 3.6 | 1.0; 0.9; 3.0 | 1.2; 1.0; 2.1 | 0.9; 0.8; 3.1 | 1.0; 1.0; 2.6 |
| Sent per machine, Mbit/s: all (median); expert frames (mean) | | 264; 192 | 389; 243 | 683; 322 | 368; 250 | 415; 232 |
| Until ready, s: half / 90% / last | | 17 / 18 / 18 | | | 22 / 23 / 24 | 14 / 15 / 15 |
| Loading the histories, s | | 71 | 19 more | 49 more | 142 | 179 |

Waiting for the disk took 0.02 of a vCPU at most. **Correctness:** both new populations were audited: 210,262 histories checked and 1,886 turns recomputed,
without a violation. The control was not. The set cost 345 core-hours in 27 minutes.

**Why the last were last.** The slowest nodes again lost 35-60% of their time. Their mirrors took most of their work, and at 145 were then overloaded themselves.

**What it showed:**

1. **Shedding cost 3-6 points at every load.** The new detector compared a node's wakeup delay with its neighbors', and within three minutes called 11 of 86 nodes
   slow. They refused or aborted every turn that entered there, although a node that loses 40% of its time relays well enough. No local scenario had shown it.
   Now a ratio only fails `/health`, and a node sheds only while its loop has a backlog ([slow-sites.md](slow-sites.md)).
2. **At 145 the machines are nearly full.** A typical node's workers were busy or stolen from for 4.5-5.5 vCPUs, beside 1.2 for the tunnel and 0.6 for the loops.
   Turns that entered at one metro with several slow machines were about 30% good, while only 0.4% of all turns were refused.
3. **A third to a half of the traffic is not expert frames,** and delays them in the tunnel. The window at 145 began 45 s after a history load.
4. **The emulator overstated the link's queue** by the site's node count. It is [more faithful now](link-emulator.md#one-queue-for-a-sites-nodes), which is no gain of the product.

### Losing the busiest site, at 110 per core without the mark

`edge-c4`, the home of 1,249 dialogues, was killed at 20 s and returned empty at 70 s. The machines became noisier meanwhile (steal 10 / 35 / 54%), and turns
were only 80-90% good in the 40 s before the loss. No other node exited.

| | Target | Measured |
| --- | --- | --- |
| Displaced turns with a first token within 15 s; within 60 s | 95%; all | 85.5%; not all (p99 66 s) |
| Good turns of the others, during the loss | 95% | 78%, against 80-84% just before |
| Of those that entered at the zone's other sites: before; during; in the 30 s around the return | 90% | 95%; 81-86%; 41-68% |
| Until the site's nodes were ready again | | 17 and 18 s |

Every recovery of over 15 s was a running reply whose entry node and home were both at the lost site, so it was decoded again from its start.
Such a reply's tokens are now backed up at another site.

## Fourth and fifth sets: the questions

At 145 per core the real path cost 47 ms of a pass, and the tunnel 1.2 vCPUs. Does 145 hold when a metro's links are only emulated? For that, each
machine runs one node of each of a metro's five sites. The smallest such cluster with 43 sites and mirrors has 22 servers.

Then, on separate machines again: with default settings, does 110 hold without shedding, how far is 145 with the new admission and link model,
does a site's return still spoil its zone, and does overload keep its good turns?

The first attempt at the shared layout drew Zen 3 machines, whose kernels [cannot hold](virtual-machines.md) even 60 per core. It was given back
before any load, for 7 core-hours. The layout then ran on part of the next set.

## Fourth set: 110 per core holds with default settings, and overload keeps its good turns

**96.3% of turns were good at 110 per core, 86.5% at 145, and 59.9% at 217.** The build is 7d086dd6, with default settings, on unselected Zen 5 machines and
unselected generators. Since the third set it sheds only on a backlog, refuses on queued passes, runs first passes first and evicts fewer copies. It also has the
**more faithful link model, which is worth 4-11 ms of a pass and is no gain.** There was no control, so these changes are not told apart, nor from the machines.
One population had these windows in order, of 60, 90 and 60 s, with the site's loss after the first.

| | Limit | **110** | **145** | 217 |
| --- | --- | --- | --- | --- |
| Live dialogues | | 75,680 | 99,760 | 149,640 |
| Steal, % of a machine: half / 90% / last | | 8 / 21 / 47 | 5 / 23 / 57 | 5 / 25 / 42 |
| Bare round trip, ms: mean / p99 | | 4.4 / 23 | 5.3 / 29 | 5.7 / 28 |
| **Good turns** | | **96.3%** | **86.5%** | **59.9%** |
| The same, without generators whose loop lagged over 40 ms at p99 | | | 88-89% | 64-65% |
| Good turns per second | | 630 | 739 | 766 |
| On time | | 76% | 49% | 9% |
| First failure: late; gaps or stalls; refused or held up, % | | 2.1; 1.3; 0.2 | 6.8; 3.3; 3.3 | 10.3; 6.7; 23.1 |
| First token, ms: half / 90% / 99% | 94 | 150 / 210 / 352 | 170 / 263 / 644 | 203 / 333 / 748 |
| ms per token: the same | 38 | 61 / 86 / 111 | 75 / 102 / 122 | 100 / 114 / 124 |
| Last token to saved, mean ms | About 20 | 39 | 55 | 84 |
| Time to a refusal, ms: half / 90% / 99% | About 20 | 62 / 119 / 188 | 75 / 143 / 464 | 86 / 218 / 595 |
| CPU ms per token | | 1.19 | 1.12 | 1.05 |
| **A decode pass, mean ms** | **94** | **151** | **172** | **208** |
| - configured round trips | 87 | 87 | 86 | 88 |
| - link queue, serialization, jitter, loss | | 13 | 18 | 25 |
| - real path, beyond the emulated delay | | 21 | 28 | 36 |
| - computing, at the home and the peer | 7 | 18 | 22 | 28 |
| - waiting for a worker or a cohort | | 11 | 19 | 31 |
| Pass by machine: half / 90% / last | | 148 / 184 / 324 | 168 / 210 / 485 | 206 / 249 / 445 |
| **A machine's 8 vCPUs:** workers | | 2.6 | 3.1 | 3.6 |
| - control loop (and runnable, without a CPU); entry processes | | 0.26 (0.07); 0.14 | 0.34 (0.13); 0.18 | 0.44 (0.21); 0.24 |
| - tunnel and kernel; stolen; idle | | 0.9; 0.9; 3.2 | 1.0; 0.8; 2.5 | 1.1; 0.7; 1.9 |
| Sent per machine, Mbit/s: expert frames; mirrors; standby copies | | 252; 41; 5 | 319; 68; 13 | 386; 49; 4 |
| Until ready, s: half / 90% / last | | 23 / 25 / 27 | | |
| Loading the histories, s | | 121 | 47 more | 76 more |

No request got 503 outside the site's loss. **Correctness:** 187,767 histories were checked and 1,693 turns recomputed, without a violation. No node exited.

**A bug in `bench`** took a falling sum of frame lateness for a restart. It reported up to 13 healthy nodes as failed, and counted their totals twice: CPU time per
token read 1.37 and mirrors 113 Mbit/s. It is fixed. The server-side rows of this table and the third set's CPU and save times leave those nodes out.

**Losing the busiest site** at 110 per core: `edge-c1`, with 1,313 dialogues, was killed at 20 s and returned empty at 70 s, ready after 15 s.

| | Target | Measured |
| --- | --- | --- |
| Displaced turns with a first token within 15 s; the slowest 1% | 95%; 60 s | **99.7%**; 4.7 s |
| Good turns of the other dialogues, during the loss | 95% | 92.2%; 93.0% of those that entered elsewhere |
| Of those in its zone | 90% | 79.1%; 81.7% of those that entered elsewhere |

After the return 78.7% were good. Two generators were then only 75-79% good over the window, against 90% at the other six, so that figure is partly theirs.

## Fifth set: with a metro's sites on shared machines, 145 is 94% good

**94.2% of turns were good at 145 per core, and 96.3% at 110.** At 145, seven generators saw 95.0-96.0%, and one whose loop lagged by 332 ms saw 87.0%.

The build and the machines are the fourth set's: its first 22 servers. Each of 16 ran one two-worker node of each of a metro's five sites, on its eight
vCPUs together, and six ran a cloud node on two. That is 140 cores, with 15,400 and 20,300 dialogues; `bench` counts the nodes' 172 workers, and so prints
lower loads. **Each node kept a full-size node's share of the links for a fifth of its traffic,** so this layout is easier in that respect. It is harder in
that a machine runs five event loops, and a long message gets two workers. Nodes were not confined, so it gives no capacity.

| | 110 | 145 | 145, separate machines |
| --- | --- | --- | --- |
| Steal, % of a machine: half / 90% / last | 5 / 21 / 46 | 5 / 17 / 27 | 5 / 23 / 57 |
| **Good turns**; on time | **96.3%**; 76% | **94.2%**; 59% | **86.5%**; 49% |
| First failure: late; gaps or stalls; refused or held up, % | 2.4; 1.2; 0.1 | 4.3; 1.1; 0.3 | 6.8; 3.3; 3.3 |
| First token, ms: half / 90% / 99% | 148 / 214 / 417 | 163 / 242 / 506 | 170 / 263 / 644 |
| A pass, ms: round trips; link; real path; computing; waiting | 84; 6; 13; 13; 14 | 85; 6; 17; 20; 23 | 86; 18; 28; 22; 19 |
| Pass by node: half / 90% / last | 132 / 174 / 199 | 150 / 178 / 195 | 168 / 210 / 485 |

Long messages are 73% of its slowest first tokens. 23,753 histories were checked and 414 turns recomputed, without a violation. The link and the real path
explain the 20 ms between the layouts' passes. The window at 145 also had no badly starved machine, so the 8 points are not the layout's alone.
The fourth and fifth sets cost 239 core-hours together.

## What stands in the way of 145

1. **Machines that lose a third or more of their time, with their siblings.** The slowest nodes keep 700-1,200 tokens/s at passes of 300-500 ms, while a third of the
   cluster's CPU is idle. Only 437 turns switched to a mirror and 33 moved to another site. Earlier moves gained about a point in the simulation.
2. **Refusals while the cluster has room:** 3.0%, against an allowed 1%. A home refuses alone, and the turn tries no other site.
3. **Messages over 2,000 tokens** are 1.3% of turns, and half of them miss: 0.6 points.
4. **Our generators:** bursts of steal on two of eight cost 2 points. A full-size run needs spare generators to choose from.
5. **Refusals take over 100 ms** at the 90th percentile. Each waits for a quorum read, because the turn may be a replay.
