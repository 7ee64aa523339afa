# Mirrors at other sites, and a second node for a refused turn

The simulation has since been fitted again, and busy nodes mirror only long caches: see [overload-goodput.md](overload-goodput.md). The commands here are those of b924cb6.

## Problem

On [43 sites](43-sites.md) at 145 dialogues per core, 3.3% of the turns were refused and starved machines kept their dialogues, while a third of the CPU was idle.
Only 437 of 77,000 turns switched to a [mirror](mirrors.md), and 33 dialogues moved.

**Why so few.** Four sites of two one-core nodes reproduced it, with one site's nodes stalled for 55% and 25% of their time. The sibling took turns until it had
168 dialogues against a mean of 100, and 85-98 ms per token against 60: a pair has no other outlet. Moves began only after half a minute at a saturation over 1, which is
a pass of 240 ms. Two dialogues moved in a minute. The mirrors were not missing, and the reports were not stale.

## Options, simulated

    python -m benchmarks.site_simulation scenarios/dunmere.toml --nodes-per-site 2 --seeds 2 --duration-s 160 --policies POLICY...

The simulation now has the real `ComputeLoad`, missing mirrors, slow peers, stalled entry nodes, the standard workload's burst and a site's loss. Its machines are fitted to the fourth set.
With the former policy, approximated by sibling mirrors with their former ramp and no moves, and 90 s without a burst:

| Dialogues per core | Good, %: simulated | Measured | Refused, %: simulated | Measured | Pass, ms: simulated median | Measured mean |
| --- | --- | --- | --- | --- | --- | --- |
| 110 | 95.1, 96.7 | 96.3 | 0.5, 0.2 | 0.2 | 151, 145 | 151 |
| 145 | 90.1, 93.7 | 86.5; 88-89 at quiet generators | 2.2, 0.7 | 3.3 | 173, 164 | 172 |
| 217 | 68.7, 73.0 | 59.9; 64-65 | 15, 12 | 23 | 210, 209 | 208 |

So it is 3-6 points too optimistic under load. It has no event loop, and copies cost it nothing. At 145 with the burst, and the constants of the [first trial](#on-64-machines):

| Policy | Good, % | Refused, % | p99 of the turns' passes, ms |
| --- | --- | --- | --- |
| Sibling mirrors | 87.9, 92.4 | 3.2, 1.3 | 311, 254 |
| Those, a second node after a refusal, and earlier moves | 89.9, 93.8 | 0 | 227, 216 |
| Mirrors at eight partners in other sites, and the second node | 91.7, 95.4 | 0 | 229, 206 |
| **Those, and the moves** | **92.1, 95.5** | 0 | 227, 206 |

No constant changed the last row by more than half a point: a ramp that ends at 0.1 or 0.3, 16 partners, half the weight of distance, a gain of 1 or 4 for new dialogues, earlier or
faster moves. The 90th percentile of the passes is then 10% over the median, so **what remains is the median pass.**

Partners also change a site's loss. Its dialogues have whole caches at up to 32 nodes, mostly outside its zone, and need no standby copy. That returns 1.6 GiB of each disk.
The costs are 55 Mbit/s per node between sites, 10-15 points more turns that are relayed between sites, and a prefill peer in the site that no longer has the context on its disk.

**Clouds are no spare capacity** in `dunmere.toml`. They hold three quarters of the experts, so a cohort's floor is 157 ms there, and 54-112 at the edges.

## On 64 machines

Three metros and a cloud, four nodes per site, at 145 per core with almost no steal. One window each, and the builds differ in other ways too.

| | Sibling mirrors | Partners, first version |
| --- | --- | --- |
| Worst machine's steal | 36% | 11% |
| Good; refused, % | 92.5; 1.9 | 95.5; 0.3 |
| Median first token, ms | 150 | 165 |
| Refusal, ms: half / 90% / 99% | 67 / 356 / 1,391 | 161 / 1,135 / 2,191 |
| Mirrors, Mbit/s per node | 53 | 87 |
| Turns that changed their node; good among them | 0.1% | 9%; 87% |

The trial showed five faults that the simulation could not. Their fixes together change the simulated result by -0.4 points.

| Fault | Evidence | Fix |
| --- | --- | --- |
| **Utilization hid the passes** | Every node used 4.5 cores, which was a saturation of 0.8 at passes of 130 ms and of 195. Fast nodes lost turns, and a site at 220 ms moved almost nothing | Utilization counts from 0.8, and admission's pressure counts too |
| Switches without a gain | Turns were 97.6%, 97.4% and 96.6% good at pressures up to 0.7, 0.8 and 0.9, and 90% up to 1 | The floor is 0.7, not 0.55, and distance weighs half as much again |
| **The second node amplified an overload** | At 1.5 times the load, 19,156 of 19,188 refusals tried one, and 583 were served. A few nodes always seemed to have room. Refusals took 576 ms | None above a median saturation of 0.92, and room ends at 0.85 |
| A fetched cache makes its turn late | Late short turns spent 303 ms outside the home | It is fetched only after a refusal, or from a home above 1.25 |
| Paced copies left a backlog | 13% of the offered turns found no mirror, two minutes after the history load | Only copies to a node that has returned are paced |

On 43 sites of four nodes, the simulation with these fixes gives 91.7% and 94.3% at 145 with the burst. Through the loss of the busiest entry site, the other dialogues are 91.8% and 94.9% good, those
in its zone 90.2% and 92.3%, and all after its return 91.0% and 94.0%. At 217 per core, 65% and 70% are good.

With live KV at 3.1 times memory, four sites of two one-core nodes at 100 per core were 96.5% good, and refused nothing. That is one run of 120 s, without a control.

An audit on `benchmarks/audit/partners.toml` had 8,289 turns, eight faults, 980 switches, 131 moves and five fetched caches, without a violation. No refused turn ran at a second node in it.

## At full size

200,000 dialogues on 172 nodes were 65% good, with 17% refused. **The cluster was 13% short of capacity:** it delivered 3,035 tokens per second and node, of 3,500 offered.

- Every zone was slow alike. Nodes' passes were 211 ms at the median and 232 at the 90th percentile, and the median pressure rose from 0.86 to 0.98.
- During the window the running turns rose by 17%, and the tokens per second, estimated from the time per token, by under 5%. Admitting more would only have added slow gaps.
- A token cost the workers as much as on 64 machines, but frames were 39 ms late per pass instead of 25. A longer pass has larger cohorts, which lengthen it again.
- **Windows of 60-90 s flatter a load,** because long replies take minutes to accumulate. Good turns passed 95% about 45 s into the lead-in, at roughly 2,850 tokens per second and node. That suggests 115-120 per core.

Three faults of the balancing made it worse:

| Fault | Evidence | State |
| --- | --- | --- |
| Busy entry sites refuse first | The busiest relayed 4.8 times the mean, decoded 1,940 tokens per second and node, and still had the mean count of dialogues. It refused three times as many turns as the mean | Distance no longer counts once either node is at 0.85. Simulated at 150 per core with a cost for relaying: 91.8% and 95.1% become 92.3% and 95.3% |
| Admission caps the saturation at 1 | A site with 1,530 refusals per node reported nearly the same as one with 200, and with no node at room only 2,218 dialogues moved | Open. The refused backlog should count. It can gain only the few points that the other nodes have left |
| Mirrors evict each other | The disks were full from the history load on, with no cache old enough to be abandoned. Mirrors sent 92 Mbit/s per node, of which new tokens explain about 50, and 16% of the offered turns found none. A node's received bytes followed its discarded ones, and a switch added only 0.7 MB | For 30 s after a cache in use is discarded, no large copy starts, as in the build that sent 53 Mbit/s. The occupancy benchmark does not reproduce so much copying: with 1,400 and 1,700 dialogues the rule saves 7% and 12% of it, and a point more of the mirrors are missing |

## What routing cannot do

In the local reproduction partners raised good turns from 78.9% to 84.0%, in one run each. A later run with the fixes gave 79.0%, while a token cost 17% more CPU time on a busier machine. In the 84.0% run, turns that entered at the three other sites were 98% good. Those that entered at the stalled site were
61% good, wherever they ran: **a stalled entry node releases its paced tokens late.** Such a node fails `/health`, which the generator ignores. That is probably also why stragglers cost so much in
`benchmarks.stragglers`, whose severe stalls are 65%. On virtual machines, entry nodes that lost over 25% were 82-97% good.

**A refusal still needs a quorum read.** A home that has missed a takeover cannot know that the turn is saved, and a replay must not get `busy`. So 100 ms at p99 is out of reach where a relay
and that read take 62 ms at the median.

## What failed

- The simulation's relay delays drew from the machines' random generator, so each policy saw other steal. For two rounds, that looked like differences of two points between constants.
- A lower load limit for overloads, 0.92, gained nothing at 217 per core: 61.5% against 62.8%. Fewer streams had slow gaps, and more turns fetched their cache.
- A comparison on one machine at 115 per core drew processors on which that is an overload, with 15-60% good turns in both builds. It decided nothing.
