# 200,000 dialogues on 172 nodes

## The questions

[Half of the cluster](43-sites.md) was 86.5% good at 145 dialogues per core, in one short window with history templates and no burst.

**The trial.** With four nodes per site, do the changes to balancing, placement and the step loop raise that, against 3673ff9 on the same machines,
and which cause of bad turns is next? One machine cannot say: its steal is our own model, and the last detector that passed locally cost 3-6 points on
real machines. Passes stay within a metro, so three metros and their cloud are enough: 64 servers.

**The full-size run.** How many turns are good with 200,000 real histories on `dunmere.toml` and the standard workload, through a topic shift, the loss
of the busiest site and one and a half times the load? Nothing smaller has 171 peers per node, the busiest entry site's rate, or that many histories.

## The trial: 95.5% against 92.5%, on quiet machines

**Method.** Metros a, b and c of `dunmere.toml` and `cloud-a`: 64 unselected Zen 5 servers, and 7 generators. 74,240 dialogues (145 per core) from templates,
`flat-workload.toml`, a 50 s lead-in and one 75 s window per build, the new one first. The control is 3673ff9 with the new emulator, under the same generator.
**These machines had almost no steal,** and the control's window had the only badly starved ones. So the lead is partly luck. The set cost 174 core-hours.

| | Limit | 3bc047d | Control | Control, loops at nice -15 | 3bc047d, 1.5 times the turns |
| --- | --- | --- | --- | --- | --- |
| Steal, % of a machine: half / 90% / last | | 0 / 2 / 11 | 0 / 2 / 36 | 0 / 4 / 53 | 1 / 3 / 18 |
| **Good turns**; on time | | **95.5%**; 76% | **92.5%**; 65% | 95.1%; 71% | 65.7%; 30% |
| First failure: late; gaps or stalls; refused or held up, % | | 3.4; 0.8; 0.3 | 3.9; 1.5; 2.1 | 3.0; 0.6; 1.3 | 13.5; 2.5; 18.2 |
| First token, ms: half / 90% / 99% | 92 | 165 / 230 / 480 | 150 / 218 / 512 | 146 / 207 / 486 | 199 / 394 / 1,485 |
| Time to a refusal, ms: the same | About 20 | 161 / 1,135 / 2,191 | 67 / 356 / 1,391 | 52 / 158 / 503 | 576 / 1,690 / 2,557 |
| Last token to saved, median ms | About 20 | 49 | 44 | 37 | 105 |
| A pass, ms: round trips; link; real path; computing; waiting | 92 | 80; 10; 25; 29; 31 | 83; 10; 16; 26; 24 | 82; 9; 17; 26; 23 | 82; 13; 33; 32; 43 |
| Pass by node: half / 90% / last | | 174 / 205 / 230 | 151 / 203 / 379 | 156 / 207 / 481 | 201 / 220 / 240 |
| A machine's vCPUs: workers; loops; tunnel and kernel; idle | | 3.9; 0.58; 1.4; 1.9 | 3.8; 0.54; 1.3; 2.1 | 3.5; 0.51; 1.3; 2.3 | 3.9; 0.70; 1.5; 1.7 |

The third window was 45 s after a 15 s lead-in, so it had fewer streams; it only shows that the priority halves the loops' wait for a CPU.

**What it showed:**

- **The new build evened out the nodes, and made the median one slower:** 174 against 151 ms per pass, with 11% more packets and 64% more mirror traffic.
- Turns that ran at another site than their last were 8.6% of all, and only 87% good. Refusals had become slow, since a refused turn tried a second node.
- With no steal to blame, the slowest nodes were the four of `edge-b5`, whose round trips are its metro's longest.
- Overload kept only 453 of 610 good turns per second in its second half.
- When the busiest site was wiped, the others were 90.8% good and its zone 89.1%, and 97.0% of the displaced had a first token within 15 s. After its return
  80% were good. Here the site was a sixteenth of the cluster.

93,355 histories were checked and 679 turns recomputed, without a violation. The control was not audited.

## The full-size run: 65% good, because the cluster delivers 87% of the offered tokens

**200,000 dialogues were 65.0% good. 151,360 (110 per core) were 94.2% good.** The aim of 95% at 145 is missed, and the cause is throughput, not slow machines.

**Method.** b924cb6 on `dunmere.toml`, with default settings: 172 unselected Zen 5 servers of 8 vCPUs, and the 16 quietest of 18 generators. One population with real histories
had the three windows below, in order. The first is the standard workload with the contract's lead-in and duration. Its drain was cut after about 170 s, and the turns
still held up by refused predecessors count as bad, so it is no contract run. The second had a lead-in of 30 s, and the third 60 s. **There was no control:** the budget allowed
one population, and cost 790 core-hours. The tool printed [a report](runs/172-nodes-report.md) and [a row per node](runs/172-nodes-by-node.md).

| | Limit | **145, standard workload** | 145, busiest site wiped | 110 for 120 s, then 1.5 times the turns for 45 s |
| --- | --- | --- | --- | --- |
| Steal, % of a machine: half / 90% / last | | 0 / 7 / 32 | 1 / 7 / 33 | 0 / 5 / 37 |
| Bare round trip, ms: mean / p99 | | 5.5 / 28 | 5.2 / 23 | 4.4 / 21 |
| **Good turns**; on time | | **65.0%**; 16% | 67.1%; 20% | **94.2%**, then 73.0%; 60% |
| Good turns at the worst and the best generator | | 44%, 73% | 51%, 74% | 62%, 93% |
| First failure: late; gaps or stalls; refused or held up, % | | 7.5; 5.3; 22.1 | 8.4; 5.8; 17.8 | 5.4; 4.2; 3.6 |
| First token, ms: half / 90% / 99% | 98 | 208 / 300 / 758 | 204 / 303 / 777 | 175 / 258 / 553 |
| ms per token: the same | 44 | 96 / 105 / 115 | 99 / 107 / 115 | 83 / 104 / 113 |
| Last token to saved, ms: the same | About 20 | 54 / 87 / 157 | 58 / 96 / 219 | 46 / 73 / 140 |
| Time to a refusal, ms: the same | About 20 | 86 / 173 / 554 | 86 / 177 / 608 | 86 / 188 / 1,049 |
| Tokens/s, of those offered | | 522,000 of 602,000 | 475,000 of 597,000 | 449,000 of 507,000 |
| CPU ms per token | | 1.44 | 1.53 | 1.53 |
| **A decode pass, mean ms** | **98** | **213** | **210** | **176** |
| - configured round trips | 84 | 84 | 85 | 83 |
| - link queue, serialization, jitter, loss | | 12 | 12 | 10 |
| - real path, beyond the emulated delay | | 39 | 39 | 27 |
| - computing, at the home and the peer | 14 | 36 | 35 | 30 |
| - waiting for a worker or a cohort | | 41 | 40 | 27 |
| Pass by machine: half / 90% / last | | 211 / 232 / 435 | 210 / 231 / 398 | 175 / 201 / 360 |
| **A machine's 8 vCPUs:** workers (0.8 of it is sockets) | | 3.7 | 3.6 | 3.4 |
| - control loop (and runnable, without a CPU); entry processes | | 0.43 (0.14); 0.25 | 0.44 (0.13); 0.25 | 0.37 (0.10); 0.20 |
| - tunnel and kernel; stolen; disk; idle | | 1.5; 0.2; 0.02; 1.8 | 1.5; 0.2; 0.02; 1.9 | 1.4; 0.2; 0.02; 2.3 |
| Sent per machine: expert frames and mirrors, Mbit/s; packets/s | | 282, 92; 14,400 | 283, 59; 13,700 | 262, 60; 11,800 |

The limit of a pass is the configured round trips plus a short first pass's arithmetic; a token is a pass over 2.24. The last column's other rows cover both of its loads.

| Phase | Limit | Half / 90% / last | Why the last were last |
| --- | --- | --- | --- |
| Start, until ready | | 25 / 27 / 32 s | An empty cluster waits for every node |
| Loading 200,000 histories, by generator | About 445 s, with no idle CPU | 532 / 538 / 539 s | No tail. The servers were 17% idle |
| The wiped site's nodes return empty | | 32 / 35 / 36 s | Not traced |
| Reading back 329,380 histories | | 16 / 16 / 17 s | No tail |

**Why the last were last.** The slowest nodes lost 22-31% of their time, and their pass was 320-435 ms, but homes with over 25% of steal now cost only 0.5 points. The most
bad turns were at the busiest *entry* sites, which had no steal: `edge-c3` was 9-16% good. It relays 4.8 times the mean, and kept as many dialogues as any site.

**Correctness.** 329,380 histories with 1,560,488 turns were checked, and 78,720 turns recomputed (5%). None was lost, doubled or wrong, and no node exited.
**The audit reported three violations:** requests that got `turn_conflict`. They were [the generator's](bugs/interrupted-history-load.md): it forgot a saved request when a history load was
interrupted. Each saved request is the scheduled one; the overwrite itself is inferred, and reproduced against a mock.

**The topic shift** cost at most 1.7 points (57.4% before, then 55.7% and 56.1%), on a falling trend.

**The busiest site,** `edge-f4` with 3,621 dialogues, was wiped in a cluster that was already refusing, so every target was missed:

| | Target | Measured |
| --- | --- | --- |
| Displaced turns with a first token within 15 s; within 60 s | 95%; all | 86.1%; 92.4% |
| Good turns of the others; in its zone | 95%; 90% | 66.7%; 72.0% |

**Overload.** 1.5 times 200,000 was not run: 200,000 is itself an overload, in which good turns fell to about 990 per second by the window's end, against 1,222 at 110 per core. That is
81%, not 90%. At 1.5 times 110 they were 1,167 per second in the surge's second half, and still falling. Half of the refusals took under 86 ms.

## Wrong guesses

- **Windows of 60-90 s flattered every earlier set,** the trial's 95.5% included. A reply lasts up to 200 s, and slower passes keep more replies running, so near saturation the
  streams keep growing for minutes. By 30 s of the window, good turns were 84, 75, 69, 65, 61, 61, 60, 60, 58 and 57%. A short drain also hides the gaps that come later.
  **Use a lead-in of 180 s for any window that is shorter than the contract's.**
- **We spent the effort on starved machines,** which the last table had shown. These machines had little steal, but a token took 1.44 ms of CPU, against 1.12 on the
  noisier set; the control had 1.35 in the trial. Busy hosts may slow a vCPU without any steal; that is not measured.
- Balancing well makes every node saturate at once. The result then falls from 94% to 60% within a third more load.

## What stands in the way of 145

1. **15% more tokens per node:** 3,500 per second instead of 3,035. 17% more running turns gave 4.5% more tokens. A pass waits 80 ms for the real path and for
   workers, with 1.8 vCPUs idle. The kernels [wait for memory](worker-profile.md), and sockets and the tunnel take 2.3 vCPUs, for 14,400 packets a second.
2. **The trial's new build was slower than its control in the middle,** by 23 ms per pass. Mirrors at other sites and their 92 Mbit/s are the first suspect. They need
   an alternation with mirrors at siblings, in long windows.
3. **Busy entry sites keep their share of the dialogues.** A correction is in [partners.md](partners.md), and is only simulated.
4. **Our generators cost about 7 points:** the mean was 65%, and the best four saw 72-73%. [Particular paths stalled](load-generator.md), with no steal to show for it.
5. **Messages over 2,048 tokens** cost 0.8-1.1 points at either load.

[event-loop.md](event-loop.md) ranks further suspects, the loops' new priority among them.

**What a run costs.** A minute of this cluster is 25 core-hours. Starting it and its nodes took 4 minutes, the real histories 9, and the standard window with a cut drain 9.
A later load waits 40-55 s for its replacement turns. Verification needs only the generators: 5 minutes. Three metros with templates cost 9 core-hours a minute.
