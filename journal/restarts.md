# Restarts and drains

## Problem

- After a restart, `drain` missed the dialogues that had had no turn since, because it listed only log views.
- Runs after a restart of all nodes were several points worse than a population's first run, and some
  [rebuilt 1-2% of their turns](capacity-on-vms.md#second-round).

## Runs

`two-metros.toml` on the [split Zen 5 machines](capacity-on-vms.md#second-round), the standard workload at 176 dialogues per
core, one population, with `benchmarks.workload_sequence`. Runs 1-4 have 1% loss on every link. Each starts about 30 s
after the last one ended. Steal is the worst of the four machines, in percent of a CPU.

| Run | Before it | Commit | Window, s | Good | Late first token | Slow gaps | Rebuilds | Tokens per pass | CPU ms per token | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Fresh | 09fe74b | 300 | 97.0% | 2.7% | 0.3% | 1 | 2.19 | 1.20 | 26 |
| 2 | Restart | 09fe74b | 300 | 95.5% | 3.4% | 1.0% | 2 | 2.10 | 1.22 | 23 |
| 3 | Restart | 1288b85 | 300 | 94.5% | 3.9% | 1.6% | 16 | 2.04 | 1.29 | 25 |
| 4 | Nothing | 1288b85 | 180 | 95.7% | 3.2% | 1.1% | 0 | 2.06 | 1.27 | 15 |
| 5 | Restart, and three [single restarts](#a-rolling-restart) | 5c1b74c | 480 | 94.2% | 2.2% | 0.8% | 54 | 1.99 | 1.24 | 16 |

## Why later runs are worse

**Most of it is the population's age, not the restart.** Run 4 had no restart, and was no better than run 2. Tokens per
pass fell steadily, from 2.26 in the first minute of run 1 to 2.05 in runs 3 and 4, with no step at a restart, and
remote waits per token rose from 10.0 to 10.7. A fresh population's history is one long message on one topic, and
generated text replaces it over 20 minutes. That is the probable cause. A direct test, with both kinds of history on
three local nodes, was inconclusive: the draft threshold follows the load. A first run thus flatters the server by
1-2 points.

| Candidate | Finding |
| --- | --- |
| The committed load starts at zero | True. In run 2 the homes had 279-486 active dialogues after four minutes, against 335-492 in run 1. It is now restored, with no measurable gain. |
| Recovered caches lose their age | No: files have their time of writing. Standby copies lost their mark, which cost 0.02-0.07% rebuilds in simulation. |
| The 5 s for writing at a stop | No. On the machine that was checked, three nodes finished in 2 s. |
| Cold views | One more quorum read for each dialogue's first turn, mostly in the lead-in. Not measured by itself. |
| Ended dialogues fill the disk | **Yes.** A stop keeps only what fits on the disk, three quarters of the capacity. Where it is known, every rebuilt dialogue of run 3 had been idle for 719-976 s. That is 0.15% of its turns, and inherent in the budget. |
| A pause of the load | **Yes.** See below. |
| The placement starts again from a uniform popularity | It is replanned within 40 s, but differently: one site's floor was 130, 116 and 148 ms in runs 1-3. Not changed. A rolling restart keeps the placement. |

### A pause

The runs with 1-2% of rebuilds followed eight minutes without load. Caches idle for 20 minutes are discarded before the
tiers become [exclusive](kv-eviction.md#using-both-tiers), and the pause took live ones past that. These figures are from
the eviction simulation, extended with standby copies and a pause; the change was not measured on a cluster.

| Rule | Misses after a 480 s pause, 384 / 480 dialogues | Blocks written per turn without a pause, 290 dialogues |
| --- | --- | --- |
| 20 minutes | 0.54 / 0.59% | 4.8 |
| 30 minutes | 0.28 / 0.24% | 12.3 |
| No such rule | not run / 0.01% | 13.8 |
| **20 minutes, and a pause counts as one** | 0 / 0 | 4.8 |

The simulation reproduces a third to a half of the measured rate.

## What a restarted node knows

A spill file has a key and tokens. Adding the role and the time of the last turn would change a released format, and
could not tell what happened while the node was down. The node instead reads each recovered cache's log, four at a time.
For 540-620 caches that ended 2-2.6 s after the node's start. It replaces the rule that deleted unused caches after an hour.

Two more faults were found by reading the code, and have tests but no measured gain:

- Smoothed utilization rose from 0 with a time constant of 180 s. A lone restarted node thus looked 2.4 mean loads
  lighter than it was, and would attract nearly all new dialogues. It now starts as a running mean.
- A drain scattered dialogues almost evenly, so a rolling drain would leave the restarted sites nearly empty and pile
  their load on the last ones. It now fills the nodes with the least committed load.

An audit then found that a drain's copy stayed at its target if the adoption never followed, where no deletion would purge
it. Such a copy now expires after 30 s, if the target can then read the log.

## A rolling restart

Run 5, one site at a time, under load. Both drained sites had been restarted earlier.

| Site | Drain | Idle dialogues moved | Whole drain | Rebuilds that it caused |
| --- | --- | --- | --- | --- |
| `edge-a5` | None | | | 34 |
| `edge-a1` | Four at a time | 646, about 3.6 GB, in 60 s | 124 s | 0 |
| `edge-a5` | One at a time, as before | 682, about 3.4 GB, in 110 s | 150 s, its timeout, with one turn running | 0 |

One at a time reached 28% of a link's paced rate, and four 54%. The source's event loop then used 45% of a core, against
16% before the drain, beside two busy workers. The whole drain lasts until the longest running turn ends, so more
concurrency was not tried. During the first drain, turns that entered at other sites were 96% good, against 97% after it.

What remains is the site as an *entry*: about 135 turns per restart failed their first attempt, because the load generator
sends to a site until that fails. A stopping node refuses connections for up to 20 s while it relays its streams, and
needs 8-11 s more to write its caches and start. A load balancer that removes the site first avoids that.

`benchmarks.kv_cache_drain`, once on the shared Zen 4 machine at 44dce97: the 1 GB drain took 21.0 s, and all 32,016 tokens
were cached at the new home. Other streams' p95 gap was 90.1 ms before it and 87.4 ms during it.

All 16,011 histories of these runs and of the two [past the disk budget](kv-eviction.md#past-both-budgets) were checked, with no
violation. Of their 132,722 replies, 8,661 were compared with the reference, and none differed.
