# Mirrors, moves and selection on machines that are slow at random

Mirrors have since moved to other sites, and the simulation has gained admission: see [partners.md](partners.md) and [overload-goodput.md](overload-goodput.md).

## Problem

In [full-size.md](full-size.md), one machine in ten was starved for minutes and kept its dialogues, because it
looked idle. The only remedy, [handover](handover.md), moved a cache while its turn waited: those turns were 0-3% good,
and a third of their loads failed and became rebuilds.

## Options, simulated

    python -m benchmarks.site_simulation scenarios/dunmere.toml --seeds 1

The policies are the real code, on reports that are up to 4 s old with 5% of noise. A pass is 135 ms of network, 1.15 s times the
square of the steal (fitted to that page's table), and a queue. Steal has the measured distribution and persistence.
**The model has no slow peers, no admission and no event loop.** So it gives 93% at 80 per core where the machines gave 73%, and it does
not reproduce the collapses. It only ranks ways to treat slow *homes*.

Good turns at 145 per core. The last three columns are `two-metros.toml` with 900 s and two seeds.

| Policy | 172 nodes | 4 nodes per site | 2 | 1 |
| --- | --- | --- | --- | --- |
| Committed load and utilization, as before | 89.8% | 89.3, 88.5 | 87.6, 88.3 | 88.4, 83.1 |
| Saturation, which includes the time per token | 92.5% | 91.4, 91.3 | 89.6, 91.4 | 93.1, 86.5 |
| That, and background moves | 93.2% | 92.8, 92.1 | 90.8, 92.7 | 94.3, 88.9 |
| That, and mirrors instead | **95.2%** | 95.0, 94.6 | 92.3, 92.3 | |
| Both | 95.2% | 95.5, 94.5 | 92.7, 93.4 | |

Mirrors win, and about 5% of turns switch. Moves add something only where a site has few nodes, so they stay for those. The small
topologies ran with a `LOCAL_LOAD_LIMIT` of 1.1; it is 1.05 again, because a burst of new dialogues then left one node 14% over the mean.

Constants, one at a time, with four nodes per site:

| Change | Good | Switched |
| --- | --- | --- |
| None: gain 2, ratios 1.1 to 1.5, floor 0.55 | 95.0, 94.6 | 6% |
| `SATURATION_GAIN` 0; 1; 4 | 93.8, 92.8; 95.1, 94.2; 95.0, 94.4 | 6-7% |
| One threshold at 1.1 instead of a ramp | 95.3, 94.5 | 16% |
| The ramp ends at 1.25; at 2 | 95.5, 94.5; 94.7, 94.0 | 10%; 4% |
| The ramp starts at 1.03; at 1.2 | 95.4, 94.4; 95.1, 94.5 | 9%; 4% |
| `MOVED_FRACTION` 0.005; 0.02; 0.08, with one node per site | 93.8, 87.9; 94.3, 88.9; 94.4, 89.7 | |

The optimum is flat. A single threshold was expected to oscillate and lose turns; it only switches more, since each switch relieves
its source by one turn among 275.

## Design

- **The mirror is a function of the dialogue and its home,** so an entry node needs no state to find it. A key orders the site's nodes
  and pairs them off. "The two best nodes by hash" was the first idea, but it forbids any other home, such as the entry node.
- **Copies are pushed, and appended to the spill file.** The old copy leased the whole cache and loaded it before extending it: 4.3 MB
  of reads to add 0.6 MB. That lease also made turns wait for copies. One mechanism now serves mirrors, standby copies, drains and moves.
- **A switch costs one quorum read** before prefill, because the mirror has no view of the log. Keeping one current would add a read
  to every turn, to save 25 ms in one of twenty. Starting prefill from the mirror's own token ids would hide it, and is not built.
- **The mirror asks the home first,** during that read. Without this, a different request for a running turn's index took the dialogue
  over instead of waiting, with no fault involved. After 150 ms without an answer it goes on, as in a failover.
- **A site's nodes share their hints.** A load balancer picks a node per turn, so each of four nodes looked a dialogue up once, across the
  network, and again after each switch.
- `moved_dialogues.py` is deleted: any node's return caused a lookup of every dialogue. A home that was cut off now overstates its load
  for up to five minutes.

On [real machines](43-sites.md#second-set), mirrors and moves together raised good turns from 53% to 64%, in one pair of windows.

## What failed

- Three chunks in flight. The fragments of concurrent calls alternate, so a short last chunk arrived first and was refused. The unit tests
  had chunks of equal size, and only a test with real processes showed it. Chunks now go one at a time.
