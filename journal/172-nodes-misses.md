# Why the second full-size run missed its aims

From the per-turn records and node counters of [that run](172-nodes-repeat.md), against its rehearsal on one metro. Each ran once, on different machines. Causes rest on correlations, not on controls.

## The standard workload: 90.9% good, not 95%

**The cluster had no reserve before the burst.** Good turns fell from 96.7% to 94.7% in two minutes, while streams rose from 44,000 to 52,000. They then stayed at 54,000, and good turns at 87-89%.
The burst left 1,600 refused turns waiting, and 2,700 at the window's end: about 60 first attempts a second were refused, and 52 retries admitted. Admitted first attempts were only 92% good.
Seventeen nodes made 45% of the refusals. The cloud refused 0.1%, but its median pressure was 0.82 against the cluster's 0.86, so it had little room.

**Late frames follow the turns that enter at a node, not its speed.** Against one metro, attention took 3% longer per position, and the median node sent 7% fewer packets. Steal was 0.14 vCPUs against 0.16,
and nodes with under 0.08 were still 39 ms late per pass, against 18. Edge nodes with under 0.15 vCPUs of steal:

| Turns entering, per s | Under 6 | 6-10 | 10-20 | Over 20 | One metro: 6-17 |
| --- | --- | --- | --- | --- | --- |
| Late per pass, ms | 29 | 38 | 48 | 72 | 18 |
| Bare round trip, median ms | 3.4 | 3.6 | 4.2 | 5.7 | 3.0 |

Entries and steal explain 67% of the variance among nodes. The bare UDP round trip, which passes no server code, correlates with lateness at 0.92. **Inferred: client and relay traffic queues in a busy entry node's tunnel,**
and delays its peers' frames too. Entries had no effect on one metro, whose busiest node had 17 a second against 53. Contention among our own machines on a host cannot be seen, and may be the rest.
Metros d and g, with 6-7 entries a second per node, decoded 3,800-3,950 tokens a second per node and were 93.5% good after the burst. Metro c, with 19, decoded 2,970 and was 84.4% good. Metro f, at 81.6% with 8, is not explained.

**Generators cost 1.3 points.** The 13 with a p99 loop lag of at most 10 ms saw 92.2%, and 89.7% after the burst; the worst two saw 83.2%. **The interrupted drain cost nothing:** 4 of 521,131 turns were unfinished and not already bad.

**Tried.** [Fewer mirrors](overload-goodput.md#mirrors) cut 92 Mbit/s to 39. [The step loop](variants.md) gave 2-4% more tokens, [the kernels](kernel-limits.md) 2-8% of decode attention, and [fewer packets](packets.md) about 1% of the CPU time.
With the higher admission limit, a node delivers 3,356 tokens a second instead of 3,035. **In the way:** 3,500 are offered. Balancing moves dialogues away from a busy entry site, but not its clients' packets.

## The wiped site: the other dialogues were 74% good

**The fault reached every metro.** *Unrelated* turns had no entry, home or previous home in metro h or a cloud. The site was lost at 20 s, and restarted at 70 s.

| Due, s | -20 to 0 | 10-19 | 20-22 | 22-26 | 32-40 | 40-70 | 70-110 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Unrelated: good, % | 94.5 | 73.7 | 28 | 32 | 81.4 | 79.1 | 77.3 |
| Their main failure, % | Late, 3 | Gaps, 20 | Late, 56 | Refused, 60 | Refused, 8 | Refused, 8 | Refused, 8 |
| The other sites of metro h: good, % | 90.7 | 70.8 | 23 | 20 | 80.7 | 74.2 | 66.0 |

The fall before 20 s is the fault's too: of the admitted turns due from 0 s, those that ended before it were 95.0% good, and those that spanned it 78.6%. The restarted load was already nearer its limit than the first window
at the same age, with 1.9% refused against none. The topic shift shows no cost: in the first window's drain it added under 2% to the bytes sent, and good turns did not fall.

**Inferred cause: simultaneous rebuilds.** Turns that ran in the first 10 s rebuilt at least 1,078 caches, with 4.3 million tokens on 169 nodes. That is 13 s of the cluster's normal prefill. Sent bytes rose by 30% for about 5 s,
and the refusals left a backlog, as the burst's did. All rebuilds were 436 prefill tokens a second per node, and prefill rose by 389; with wider drafts, that is most of the rise from 323 to 353 Mbit/s.

**Every `error` turn had entered at the lost site:** 625 broken streams, and 1,612 attempts before it served again. The latter had a first token elsewhere after a median of 0.6 s.
Of 22 displaced turns without a recovery in 60 s, 15 were due less than 60 s before the load stopped, and 7 did wait longer. Four of the 15 were refused by a busy replacement; the others' retries are not recorded.

**Tried.** [Short caches scatter over all nodes, with a higher admission limit](overload-goodput.md#a-sites-loss). 98.6% of the displaced had a first token within 15 s, but the simulation had kept the others at 97.5%.
**In the way:** nothing limits the cluster's rate of rebuilds, and fewer mirrors mean more of them. Spreading them over the 15 s was not tried.

## 1.5 times the turns: 1,064 good turns a second, against 1,579

| Where 441 of 1,506 good turns a second went, by the time of the first token | First window's last 90 s | Overload's second half | Lost |
| --- | --- | --- | --- |
| Admitted first attempts that were good, %. Passes grew from 211 to 247 ms; 13% were late and 11% had slow gaps | 91.8 | 75.6 | 228 |
| Turns started, per s. Tokens fell by 7% | 1,704 | 1,565 | 128 |
| Of those, retries and held-up turns, which are served but bad | 63 | 156 | 85 |

Workers took 15% longer per token, probably because **drafts widened from 3.2 to 4.1 per pass, for 2% more tokens.** Loops and entry processes took 0.18 vCPUs more, which bounds the cost of 3,000 refusals a second,
and steal 0.09 more. Quiet generators saw 81% instead of 75.6%. The last 30 s are judged on partial streams; the 30 s before had 1,122. **Tried:** exempting 3% of the admissions, not 10%, kept late turns at a tenth of the starts, against a fifth in the first run.
**In the way:** [the higher limit](variants.md#decisions) admits at passes with which a quarter of the turns are bad, and low buffers widen drafts on nodes that have no time for them. Neither a lower limit nor a cap on drafts ran under this load.
