# Home selection

Saturation has since replaced utilization, and `benchmarks/site_simulation.py` the script below: see [mirrors.md](mirrors.md).

## Problem

Entry sites are Zipf-skewed, and the busiest node sets the capacity. A dialogue stays for about 20
minutes and is idle for most of them, so utilization shows the cost of a new home minutes late. Every
entry node decides alone, on gossip that is a second or two old. A relayed token costs CPU at two
nodes ([turn-lifecycle.md](turn-lifecycle.md)).

All figures below are **simulated**. The selection code is real; utilization is a model (85% follows
the node's own dialogues, 15% varies by node, plus noise from the number of running turns).

    python benchmarks/home_selection.py scenarios/two-metros.toml

## Policies

6,960 dialogues created in 60 s and then replaced for 50 minutes. Each cell is the busiest node's
load over the mean, and the relayed share of dialogues: the range over three seeds.

| Policy | After creation | Steady state |
| --- | --- | --- |
| Entry node (`home_selection = "nearest"`) | 2.42-2.75, 0% | 2.41-2.70, 0% |
| Least utilized | 1.25-1.50, 91-92% | 1.19, 91-92% |
| Least committed load | 1.25-1.30, 91% | 1.13-1.16, 91-92% |
| Nearest node below a load limit | 1.19-1.21, 70-74% | 1.10-1.11, 77-79% |
| **Entry node below the limit, else a draw by headroom and distance** | 1.07-1.10, 32% | 1.08-1.09, 37-40% |

"The nearest site with headroom", taken literally, cascades: a hot site's overflow fills its
neighbour, which must then relay its own clients. The chosen policy lets a node keep its own clients
up to 1.05 of the mean, but gives it others' only below the mean. The draw is proportional to
headroom, so stale reports do not cause herding.

With all dialogues created in 10 s (`--creation-s 10 --duration-s 60`) the chosen policy reaches
1.26-1.37, and the other balancing policies 1.62-2.30. Nothing is moved later to correct that.

## Constants

`--creation-s 120 --duration-s 2000 --set NAME VALUE`, steady state, worst of three seeds:

| `UTILIZATION_GAIN` | `LOCAL_LOAD_LIMIT` | Smoothing | Busiest | Relayed |
| --- | --- | --- | --- | --- |
| 0 | 1.03 | | 1.18 | 29% |
| 2 | 1.03 | 60 s | 1.11 | 41% |
| 2 | 1.03 | 180 s | 1.10 | 34% |
| 4 | 1.03 | 60 s | 1.10 | 47% |
| 4 | 1.03 | 180 s | 1.09 | 41% |
| 4 | 1.1 | 180 s | 1.09 | 31% |
| 4 | 1.2 | 180 s | 1.12 | 28% |

The first guess was the second row. It relayed 30% in a first simulation without noise; with noise
it relays on fluctuations. A limit of 1.1 is as good as 1.03 in steady state, but 0.02-0.04 worse
after creation, so the defaults are 4, 1.05 and 180 s. `DIALOGUE_BASE_TOKENS` and the light-load
limits are estimates, not measurements.

A first version excluded overloaded nodes, and drew among all nodes when no candidate was left. A
unit test showed that a node with a full cache then kept receiving dialogues. Overload now only
lowers a weight.

## Lost and drained homes

- Displaced dialogues ignore distance: weighted rendezvous hashing over all eligible nodes, with the
  load term clamped to 0.75-1.25. Entry nodes therefore mostly agree without coordination.
- The new home takes over the log before it asks for admission, so a refused rebuild returns to the
  same node. A refused turn 0 does the opposite, and may start elsewhere.
- `drain` copies a cache if the link is faster than prefill by a nominal estimate, and otherwise
  has the target recompute it. The source serves the dialogue until then.
- `home_selection = "per_turn"` is the baseline without stickiness. It hashes every turn to a node,
  which may reuse an older prefix that it still holds.

One functional run on real processes (`one-metro.toml`, 200 dialogues, a shortened site-loss
workload, 6 contended CPUs) homed 25-41 dialogues on each of the six sites that meet the SLO, and
none on `cloud-e`. The killed site's dialogues went to the five others as 8, 6, 6, 4 and 4, with no
violation. Only 21% of its turns were good, so it says nothing about the SLO during a site loss.

## Locality on 43 sites

The figure of 39% of homes in the entry site predates saturation. In the [second set of runs](43-sites.md#second-set), 61-70% of the turns had their home there, and the sites' skew
allows 71%. But only 5% more stayed in the zone, and each site was the home for 27 of 40 entry sites. A pair with one stream costs nearly the frames of a pair with four.

`benchmarks.site_simulation` gives the same shares. Two nodes per site, a median steal of 9% at 145 per core, and of 15% at 110; one seed:

| Overflow | Good, % | In the site | In the zone | Entry nodes per home |
| --- | --- | --- | --- | --- |
| Weights fall by *e* per 10 ms, as before | 92.2, 87.8 | 69, 66 | 74, 73 | 18.8, 20.3 |
| **Per 3 ms** | 91.8, 87.9 | 68, 65 | 79, 81 | 16.2, 16.2 |
| The zone first, up to the mean load | 91.8, 87.7 | 64, 61 | 83, 86 | 16.2, 14.6 |
| The site up to 1.15 of it, the zone up to 1.05 | 91.1, 87.3 | 69, 66 | 85, 89 | 11.6, 11.4 |
| One cost: load, plus 0.15 for leaving the site, plus 0.015 per ms | 92.3, 88.1 | 68, 64 | 79, 79 | 12.6, 14.5 |

Filling the zone first pushes its own clients out, and lost good turns. The last row is the best here, but lets a hot site hold 30% more than the mean until its saturation
shows, which a history load never does; the model has no such cliff. On the machines, turns in the zone also had later first tokens than far ones (247 against 231 ms), probably because they
enter at the hot sites. So the limits stayed, and only the scale changed. Over two seeds, with moves that now aim at the entry site, it is 0.2-0.5 points better than the first row.
Aiming the moves made no visible difference by itself: under 2% of turns follow one.

### The steeper scale is reverted

On the machines at 145 per core, time per token went by metro: 100-135 ms in the worst, and 75-100 in the best, because a zone's nodes serve each other's experts. The model had no such
coupling, and created dialogues under load. It now takes half of a pass's work and stalls from the zone, and loads idle histories first. That reversed the ranking. Three seeds, `--lead-in-s 90 --duration-s 120`:

| Scale | Moves start at a saturation of; ratio; fraction | Good, % | Moved, % of turns | In the zone |
| --- | --- | --- | --- | --- |
| 3 ms | 1; 1.25; 0.02 | 77.7, 71.0, 74.5 | 0.5-1.8 | 78-81 |
| **10 ms** | **The same** | 79.8, 74.0, 77.8 | 0.3-1.4 | 74-75 |
| 30 ms | The same | 79.8, 73.7, 77.8 | 0.3-1.6 | 73 |
| 10 ms | 0.9; 1.15; 0.02 | 80.4, 73.9, 78.5 | 2-4 | 73-74 |
| 10 ms | 0.9; 1.15; 0.05 | 80.2, 75.4, 78.2 | 5-8 | 71-73 |
| 10 ms | 0.85; 1.15; 0.05 | 80.9, 74.9, 79.3 | 8-13 | 69-71 |

**Locality in the zone costs three points,** so the scale is 10 ms again. Earlier moves gain about one point for 5-25 times the copies, whose cost the model omits, and were not adopted.

## Large experts

Drafts give Granite 1.1-1.2 tokens per pass, so they hide none of an edge's waits, and all of a node's streams share one pass. Committed
load then says little: with 24 dialogues, a 6-core cloud node streamed at 19 ms per token, and two edges without experts at 146-178, yet the
edges were homes too, and 66% of the turns were on time.

Each node now reports `fixed pass / (1 - load)` from `capacity/stream_model.py`, or its measured time per token if that is longer. A new
dialogue is drawn with a weight of that time to the power of -8, and the usual weight for distance. For the cloud node with 150 dialogues,
and their measured 2.2 tokens per second, the formula gives 58 ms, against a measured 61.

- The rule applies only to large experts. A small model is bound by all nodes' CPUs, and its drafts hide the waits.
- Worker utilization no longer counts as saturation with large experts: one stream occupies every worker.
- The first version charged every edge the wait of 64 rows, 105 ms against a single row's 43, and so would have left the edges idle for too long.
- A new dialogue that the cloud node refuses still starts at an edge, and stays there. That is probably why those edges still served
  a tenth of the tokens at 90 dialogues, after a history load with many refusals.
