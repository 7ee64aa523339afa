# Expert placement: objective and search

## Problem

A token waits for the slowest call of each of 24 layers, and a cohort or prefill chunk reaches almost
every site that serves a layer. Hot replicas therefore help a lone row but not a batch.

All figures are computed network floors, not timings of a running cluster: milliseconds, mean/worst
over the five edge sites of `one-metro.toml`, for a Zipf popularity with a top-five share of 30%.
Command: `python -m benchmarks.placement`. A test holds the forecast within 4% of sampled routing.

## Concentrated against striped layers

| `max_experts_per_layer` | Policy | Decode | 16-row cohort | 256-row prefill | Waits | Rows sent | Sites called per layer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 32 or none | `striped` | 94/111 | 118/123 | 125/130 | 23.1 | 34.8 | 4.00 |
| 32 or none | `eplb` | 78/95 | 118/123 | 123/128 | 20.1 | 26.4 | 4.00 |
| 32 | `latency` | 68/79 | 85/105 | 96/116 | 19.8 | 24.5 | 1.52 |
| none | `latency` | 63/80 | 64/81 | 77/93 | 18.0 | 18.2 | 0.78 |

Hot replicas alone gain 16 ms of decode and nothing for cohorts. Concentration and search gain 10 ms
more, and 33 ms for cohorts. The layer limit costs 5 ms of decode and 21 ms for cohorts. Under the
limit, the busiest site has 1.03 times the mean expert load.

## Search

These runs counted round trips only, without jitter or bytes. Cost is the objective; lower is better.

| Method | Moves | Cost | Decode | Prefill |
| --- | --- | --- | --- | --- |
| Two sites per layer and hot replicas, no search | 0 | | 72.4/89.7 | 96.4/110 |
| Hill climbing | 30,000 | 92.0 | 69.6/83.5 | 84.2/102 |
| Hill climbing | 300,000 | 88.3 | 65.9/77.0 | 81.0/100 |
| Threshold accepting from 0.1% | 300,000 | 91.5 | 66.7/75.5 | 84.4/108 |
| Threshold accepting from 0.1% | 3,000,000 | 88.2 | 65.9/76.7 | 81.0/100 |
| Whole-share moves with a 1% threshold, then climbing | 300,000 | 94.4 | 66.7/76.9 | 88.0/108 |
| Hill climbing with holder swaps | 60,000 | 90.6 | 66.5/76.8 | 83.6/104 |
| **Hill climbing with holder swaps** | 300,000 | 89.3 | 66.2/77.9 | 82.6/100 |

Swaps gain nothing from an empty start. They stay because they express a change of popularity in one
move; that benefit was not measured separately.

## Wrong guesses

- Annealing was expected to be necessary. It needed ten times the moves to tie with hill climbing.
- A skewed prior for the first placement was expected to converge to a better one once real counts
  arrive. Decode ended at 72 and 76 ms in the two metros, against 72 and 77 from a uniform prior.
- The median of all pairwise delays was meant to separate edge sites from clouds. In `one-metro.toml`
  the clouds raised it, `cloud-a` joined the stripes, and the `eplb` baseline's cohort floor was 156
  instead of 118 ms. The median of each site's median does separate them.
- Independent expert draws underestimated the top-8 token gap by 4.2%. The forecast now draws without
  replacement, and its test uses sampled call shares.

## Clouds as homes

From `stickymoe plan --topology scenarios/two-metros.toml`: `cloud-a` has a floor of 33 ms for a lone
row but 153 ms for a cohort, so it is a good home only with small cohorts. `cloud-e` lacks 16 experts
of every layer, 17 ms away. Its prefill floor is 429 ms, so no placement makes it a home.

**Clouds did not follow traffic.** The objective stresses the worst home, so a cloud's gain seldom
paid for its loads, and `cloud-e` kept its first, arbitrary experts. Such sites now have their own
rule: hold the hottest experts, once that saves 5% of their remote calls. Computed for a single row
from recorded routing counts (32 dialogues, 8 topics), which the planner also saw:

| Site | Waits per token, before and after | Floor, ms |
| --- | --- | --- |
| `cloud-a` | 4.3, 2.4 | 28, 16 |
| `cloud-e` | 9.5, 2.4 | 166, 42 |

On other topics than those counted, the waits are 3.4. Counting only decode calls gave 3.2 and only
prefill calls 5.0, so all calls are still counted.

**Nor did the `eplb` baseline.** It preferred the replicas that it held, so on a running cluster it
kept those of the uniform prior. Its mean floor for a single row falls from 92 to 81 ms with the fix.
The computed tables above were not affected; the early runs in `policy-comparison.md` were.

## The optimum for large batches

A cohort of 40-90 rows calls nearly every holder, so a layer costs the least round trip within which
all 64 experts are held. `python -m benchmarks.placement_bound` solves this exactly as an integer
program over the homes' radii. Sums of round trips on `two-metros.toml`, in ms:

| Placement | Metro a | Mean | Metro b | Mean |
| --- | --- | --- | --- | --- |
| Least mean | 72, 84, 60, 96, 84 | **79.2** | 84, 60, 108, 108, 72 | **86.4** |
| Least worst home | 72, 84, 60, **96**, 84 | 79.2 | 93, 53, **98**, 98, 93 | 87.0 |
| Planner, for 16-row cohorts | 69, 87, 66, 96, 84 | 80.4 | 93, 57, 94, 104, 89 | 87.4 |
| Planner, for 64-row cohorts (now) | 69, 86, 64, 100, 86 | 81.0 | 93, 57, 94, 104, 89 | 87.4 |
| `eplb` | 96, 120, 120, 120, 120 | 115.2 | 120, 72, 120, 120, 120 | 110.4 |

The planner is within 2.3% of the optimal mean and 6% of the optimal worst home. A far home cannot
be repaired by placement; it needs fewer dialogues or more tokens per pass.

- Planning for 64 rows changes less than the search's seed does (worst home 98-102 ms). From the
  uniform prior to the recorded counts, metro a's worst 64-row floor went from 111 to 105 ms.
- An 8-norm instead of the 4-norm gains about 2 ms for the worst home and costs up to 1.6 ms of mean.
  Seven times the moves gain up to 3 ms of mean and would delay every start. Neither was kept.
- A cohort calls 1.50-1.54 peers per layer. Two holders give 1.6, and the spare slots can give half
  of the layers a third (1.4), so this is at its limit too.
- A batch reads each expert that it calls once, whichever replica serves it, so replicas add no reads.
- Expert load is 0.7-1.2 times the mean. In a full run the three sites with the shortest passes were
  among the four with the most expert time, so it was left uneven.

## Unequal zones and link capacity

A run with zones of unequal size was only 51-86% good. The computed floors showed two causes. Each figure
below is a 64-row cohort's floor in ms, for sites of 32 cores and 384 slots, with 2-5 ms inside a zone.

**A small zone slowed the one that it joined.** Its sites had a near neighbor, so they counted as central
and received only copies. The search cannot undo that: a layer gains nothing until both of its halves
have moved. Now a zone that holds the model keeps every only copy, and each other zone starts with
whole layers of its own. A home's weight uses the same bound, its cohort's slowest round trip per layer.

| Sites per zone; round trip between | First zone, before | After | Second zone, before | After |
| --- | --- | --- | --- | --- |
| 5 + 2; 10 ms | 107-128 | 81-104 | 196 | 191 |
| 5 + 2; 20 ms | 146-168, **no site met the SLO** | 80-104 | 311 | 387, no home either way |
| 5 + 3; 10 ms | 97-119 | 83-105 | 137-157 | 122-146 |
| 4 + 3; 10 ms | 114-130 | 89-101 | 152-174 | 140-158 |
| 3 + 3; 10 ms | 121-148 | 104-140 | 157-176 | 134-152 |

**The planner saw a link's serialization, but not its load.** The objective now adds an M/D/1 wait for each
direction, at the row rate of fully loaded cores: 1,000 rows per core and second for `synthetic-small`, as
measured at 145 dialogues per core. That rate is capped at half of the links' total, because admission
stops earlier on thin links, and planning for an impossible load would only lengthen round trips.

| Five sites | Busiest link's utilization, before | After | Mean floor without queues, before | After |
| --- | --- | --- | --- | --- |
| `dunmere.toml`, 8 groups and 3 popularities | 0.53 | 0.49 | 92.8 | 93.7 |
| Two 2 ms links of 250 Mbit/s | 1.78 | 0.67 | 80 | 95 |
| Every link 500 Mbit/s | 0.98 | 0.78 | 94 | 98 |
| Two sites of 8 nodes, one of 4 and two of 1 | 1.05 | 0.72 | 89 | 94 |

These are computed, not run. A thin link's plan is slower while the cluster is idle. Planning for the measured
load would avoid that, but would move experts at the peak. Flows that share a relay's link are not added up.

## Layouts: the same round trips with a tenth fewer bytes

A pass on 43 sites spent 86 ms in configured round trips, and 18 in links' queues. The figures below are computed, as means over the eight metros of `dunmere.toml`.
They follow the dispatcher's choice for cohorts of 96 rows, drawn from routing that was recorded on 16 topics. There the hotter half of a layer has 83% of its calls.
Utilization is at 32,000 rows per site and second, which is 145 dialogues per core.

**Round trips were already at their limit.** `python -m benchmarks.placement_bound` gives 79, 86, 67, 84, 89, 82, 86 and 77 ms, a mean of **81.3**. With the worst home
weighted like the mean, it is 82.1, and 92.5 at the worst home. Frames are at their limit too: a site holds 12 half layers, so its 24 layers need 36 requests.
A layer with one peer at every home would need 768 slots per site.

**Bytes were not.** The objective had no transfer time, and charged each load so much that three metros never followed their traffic. A home that
holds a layer's hotter half sends 30% of its rows, and one that holds an arbitrary half 75%.

| State | Round trips, ms: mean / worst home | Rows sent per row | Busiest link | Steps; loads |
| --- | --- | --- | --- | --- |
| With traffic, before | 83.3 / 96.0 | 25.1 | 0.49 | 6; 637 |
| **Now** | 82.9 / 96.3 | **22.4** | **0.44** | 7; 1,582 |
| Topics reversed, before | 83.3 / 96.0 | 25.3 | 0.49 | None at the edges |
| Now | 82.9 / 96.3 | 23.0 | 0.45 | None at the edges |
| One site lost, before | 93.0 / 103.9 | 25.4 | 0.52 | 1; 252 |
| Now | 93.6 / 104.7 | 23.0 | 0.52 | 1; 252 |
| Back for 10 s, before | 84.2 / 97.8 | 23.2 | 0.47 | 7; 706 |
| Now | 83.0 / 96.3 | 22.4 | 0.45 | 6; 490 |

The search now places blocks of 16 popularity ranks, for a fixed Zipf popularity. That layout is one more starting point of every replanning, so a group finds
its way back after an outage. A site that has just returned holds arbitrary halves. No other home calls it, because it covers no layer's rest, but its own
homes need 48 requests per pass until the replanning.

At 290 per core with the same drafts, the busiest link would be at 0.89, and it was at 0.98.

| Tried | Result |
| --- | --- |
| Threshold accepting on blocks, from 0.3% to 2% | 82.6-84.6 ms, against 82.7 for hill climbing. Again no gain |
| An exact model: per layer, the soft maximum over peers of round trip, queues, transfer and compute, annealed over half layers | 103.3 ms against the planner's 104.3 at 145 per core, but 129 against 119 at 1.75 times that load. Annealed for 1.4 times the load: 103.8 and 117.4. Not built |
| **Planning queues for 1.25 times the load** | 104.3 and 117.3 ms by that model. At 1.5 times: 104.9 and 116.5 |
| A search over which site loads each missing half in a repair | 92.4 ms instead of 93.0. It also left only copies in a cloud, and took up to 54 steps. Removed |
| The best layout for four sites | 90.0 / 99.8 ms, and a busiest link of 0.46. Every slot then holds an only copy, so each exchange would send a layer to the backup group. Not built |
| A hysteresis of 1% | Each change of a dominant topic moved 830-990 experts to save 2 rows, and the round trips were up to 16 ms longer meanwhile. Such shifts gain up to 3.1% and the first traffic 4.8-8.5%, so the threshold is 2.5% plus the loads |

**A bug that this showed.** A site whose nearest neighbor was above the median delay counted as distant. In one metro the other four then held exactly one copy,
so a transition after an outage stopped half-way and was never resumed: 99 ms and 45 requests instead of 87 and 36.

The first transition still lengthens round trips to about 100 ms for its seven steps. Moving a few layers at a time would lower that peak, but each step costs every
node of the group an inventory exchange with each peer.
