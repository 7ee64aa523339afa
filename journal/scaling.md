# Scaling to 43 sites and to separate machines

## Problem

The target is 200,000 dialogues on 172 nodes of 8 cores, or 145 per core. Until these runs, load
tests had used at most 12 nodes of 2 cores. **The target was missed on the machines available**, so
the 172-node load test was not run. [The second series](#capacity-of-the-second-series) has the
latest figures.

## Machines and method

Firecracker virtual machines with 8 AMD EPYC (Zen 5) vCPUs and 32 GiB, on shared hosts. Under load
they showed 0.1-19% CPU steal, and decode attention took 2-7 ns per position, once 17. Their traffic
passes a user-space tunnel; it and the machine's agent took about one of the 8 cores. The link
emulator was on, and the real path often exceeded the emulated 2-5 ms round trip. Every row below is
a single run.

```sh
python -m benchmarks.scaling.topology scenarios/dunmere.toml --nodes-per-site 1 \
    --cores-per-node 8 --hosts HOST... > topology.toml   # then follow docs/operations.md
stickymoe capacity --cluster cluster --workload scenarios/standard-workload.toml --start 6020 \
    --step 6020 --max 12040 --duration 120 --drain 10 --verify-fraction 0.05 \
    --history-concurrency 1032 --processes 7
python -m benchmarks.scaling.node_profile cluster        # where each node's time goes
python -m benchmarks.scaling.idle_cost PID...
```

The machines run no systemd and reach no package index. So **the unit file has never been started**;
nodes ran `stickymoe serve` over plain HTTP, from a wheel with copied dependencies. The guide's
`pip install` was checked on another machine.

## 43 small nodes on one machine

One core and 128 MiB of KV memory each, unpinned on 8 vCPUs. `up` took 46 s (12 nodes: 16 s) and
13.8 GB. With 200 dialogues on `site-loss-workload.toml`, all 931 saved turns equalled the reference,
with no violation. 91.8% of 499 turns were good, which misses the SLO: 4.6% had a late first token
and 3.6% an error. The displaced dialogues recovered (p50 0.5 s, p99 5.2 s), on
ten different sites.

## Cost per node

Whole idle nodes, median / maximum over 30 s, from 30 s after the cluster was ready:

| Nodes | CPU, % of a core | TCP connections | Sent payload, KB/s |
| --- | --- | --- | --- |
| 12 | 2.7 / 2.9 | 44 / 46 | 5.5 / 5.9 |
| 43 | 2.5 / 2.9 | 102 / 109 | 5.7 / 6.7 |
| 172, on two machines | 3.2 / 5.9 | 173 / 209 | 7.2 / 19.3 |

Connections are not flat at first, because a node connects to every node with which it shares a log
shard: at most 10, 40, 36 and 8 peers at 12, 43, 172 and 1,000 nodes. Two minutes later, once idle
connections had closed, the 172 nodes had 110 / 138.

Membership in simulation, with every node publishing a new load each second
(`python -m benchmarks.membership_scale`), and the planner (`python -m benchmarks.placement`):

| Nodes | KB/s before | KB/s now | Messages/s | Silent site known to all | First plan, CPU | Expert peers |
| --- | --- | --- | --- | --- | --- | --- |
| 12 | 3 | 2.9 | 18 | 1.30 s | 1.40 s (first call) | 11 |
| 43 | 12 | 10.6 | 22 | 1.55 s | | |
| 172 | 62 | 14.0 | 29 | 1.60 s | 0.38 s | 10 |
| 1,000 | 92 | 15.7 | 29 | 1.60 s | 0.31 s | 9 |

The change lowers the cluster's flood budget from 250 to 40 values a second; a change of eligibility
keeps the old one. The price is that distant loads are up to 5 s old at 172 nodes and 25 s at 1,000.
In `benchmarks/home_selection.py` on `dunmere.toml` (100 per core, created over 200 s), with *all*
reports 1, 5 and 25 s old, the busiest node had 1.13, 1.14 and 1.28 times the mean load. A spanning
tree would avoid that price, and was not built. My first figure at 1,000 nodes, 1.15 KB/s, was an
artefact of a window shorter than the flood interval.

## The first 8-worker nodes

These runs predate speculation under load. "Per core" leaves out `cloud-e` of one metro, which
shared a machine and takes no dialogues.

| Topology | Per core | Good | Median gap | Node CPU | Replies |
| --- | --- | --- | --- | --- | --- |
| Two metros, workers pinned | 100 | 0.2% | 169 ms | 38-52% | 1,231 of 23,905 verified |
| | 50 | 68.7% | 127 ms | 29-47% | |
| | 25 | 72.9% | 119 ms | 22-30% | |
| One metro | 145 | 0.1% | 177 ms | 45-54% | History prefill skipped; not verified |

I expected the event loop to saturate; it took 30-45% of a core. Three other things showed.

1. **Edge homes are bound by latency, with half their CPU idle.** Frames were handled 0.6-1.0 ms
   after their emulated arrival, against 0.1-0.16 ms on one machine, and a pass has 48 such hops.
   One starved machine (2.8 ms) slows its whole metro.
2. **A cloud home saturated the engine's lock**, judging by its time accounts: its rows travel
   alone, and at 1,100 tokens/s all 8 workers were busy while the process used 3.8 cores. Cohorts of
   3-4 rows gave 1,500-1,700 tokens/s with 3-5 busy workers, and a pass of 110-125 ms instead of
   152-160 (separate runs, at 80 and 110 per core). That is now the default above 3 cores.
3. **Linux stacks workers on one CPU.** During a history load each worker ran 60% of the time and
   waited in a run queue for 28%, while the machine was a quarter idle. A history load cost 5.4-10
   core-seconds per dialogue, against about 2 on pinned 2-core nodes. This is not fixed.

Remedies for 1 and 3 were tried with the history prefill skipped, so replies were not verified.
Switching every 15 s between 0.5, 1, 2 and 4 times the cohort count, with and without one pinned
worker per CPU, showed no gain at 110 per core (1.1% good overall). Then three variants rotated over
three sets of machines, at 80 per core on one metro with 50 s windows:

| Variant | Good, per set of machines |
| --- | --- |
| Default | 60.9%, 64.3%, 56.7% |
| 6 fewer cohorts, and a jitter buffer of 8 tokens | 81.2%, 31.6%, 66.1% |
| The same, with 6 pinned workers and 2 CPUs for all other threads | 57.5%, 81.9%, 84.5% |

The last is the most promising, but the spread exceeds its gain and it gives up two workers, so the
default stands. It should be the first experiment on dedicated machines.

## Capacity of the first series

Standard workload with real histories, a 60 s lead-in, **120 s windows, a 10 s drain and a 5% sample
verified**, so none is a contract run. The code predates the adaptive decode limit. Only two loads
were tried, so each capacity is a lower bound within a factor of two.

| Topology | Dialogues | Per core | Good | Long contexts | Late first token | Slow gaps | Verified turns |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Two metros, 12 nodes | 1,680 | 17.5 | **97.6%** | 95.0% | 2.3% | 0.1% | 547 of 10,862 |
| | 3,360 | 35 | 92.8% | 84.5% | 3.9% | 3.4% | |
| 43 sites, 43 nodes | 6,020 | 17.5 | **95.3%** | 89.7% | 4.1% | 0.6% | 1,987 of 39,126 |
| | 12,040 | 35 | 86.5% | 85.1% | 6.3% | 7.2% | |
| One metro, 4 nodes per site | 3,360 | 17.5 | **97.2%** | 91.1% | 2.2% | 0.5% | 1,100 of 22,154 |
| | 6,720 | 35 | 92.1% | 87.9% | 3.3% | 4.5% | |

Counting `cloud-e`, as the report does, the last two rows are 15 and 30 per core. Every history was
checked, and no run had a violation.

- **43 sites against two metros.** Both pass at 17.5 and fail at 35 per core, and the 43 sites are
  worse at both. Linear interpolation to 95% gives about 18 and 27 per core, so the aim of keeping
  80% is not shown and is probably missed. These runs cannot separate the system's share of that
  loss from the chance of drawing starved machines.
- **Nodes per site.** Sites of four nodes held four times the load per site with nearly the same
  good fraction. Their shared link bandwidth was not tested at higher loads.

## What limits an 8-core node

The second series followed speculation under load, a fixed number of cohorts, the jitter buffer,
parallel prefill and bit-packed responses. An idle round trip between two machines took 1.6-3.5 ms,
against the emulated 2-5 ms. Four runs of 120-420 s shared one population on two metros, with real
histories and a 5 s drain. All 19,653 histories were checked and 5,850 of 114,433 turns were verified,
with no violation.

| Commit | Per core | Good | Edge CPU | Where turns failed |
| --- | --- | --- | --- | --- |
| f7b9609 | 70 | 95.4% | 27-37% | Two homes were 85% and 89% good, the other edges 95-99% |
| f7b9609, variants rotating | 110 | 91.1% | 43-52% | `cloud-e` was 55% good and one starved machine 69%, the rest 93-98% |
| 46efd42, variants rotating | 110 | 84.7% | 49-54% | Everywhere: see the variants |
| 46efd42, variants rotating | 100 | 93.2% | 36-47% | 94-98% for three minutes, then 80% and 87% per 30 s |

**Half of the CPU is idle at the limit.** At 100 per core a pass took 170 ms, of which 140 ms was the
wait for experts, against a network floor of 60-120 ms. Frames were handled 0.7-1.1 ms after their
emulated arrival, at 250 Mbit/s per node. The event loop took 30-40% of a core. For tens of seconds at
a time, passes grew to 200 ms or more while the CPU use of the nodes fell. Other tenants of the hosts
are the likely cause, which was not confirmed.

Variants were switched on every node at once, every 9-15 s. Rows are comparable only within a table.
First, the means of the edge nodes over two rotations at f7b9609 and 110 per core:

| Variant | ms per token | CPU, % of a core |
| --- | --- | --- |
| Default: 4 cohorts, pinned workers, 60 us spins | 88, 93 | 346, 353 |
| 8 cohorts | 86, 83 | 356, 370 |
| 16 cohorts | 89, 81 | 373, 398 |
| Drafts that ignore congestion: 4.4 per pass instead of 2.6 | 79, 83 | 388, 396 |
| 400 us spins | 88, 87 | 389, 410 |
| Unpinned workers | 94, 86 | 339, 339 |
| `SCHED_IDLE` workers | 95, 94 | 317, 339 |

I took more cohorts and more drafts for gains. The clients' verdicts, by the variant in force when a
turn was sent, showed the opposite: both delay first tokens, probably by adding to the tunnel's queues.
A turn outlasts a variant, so these tables say little about gaps.

| Variant at 110 per core, about 5,500 turns each | Good | Late first tokens |
| --- | --- | --- |
| **Default** | 90.5% | 255 |
| 10 cohorts | 84.1% | 566 |
| + drafts that ignore congestion | 78.9% | 886 |
| + 400 us spins | 85.5% | 561 |

| Variant at 100 per core, about 3,800 turns each, without those on `cloud-e` | Good | Late first tokens |
| --- | --- | --- |
| Default | 93.2% | 184 |
| **No [handover](handover.md) before the home is full** | 96.4% | 63 |
| + no standby copies | 94.9% | 84 |
| + no standby copies and no parallel prefill | 95.0% | 72 |
| + fewer drafts instead: 1.4-2.2 per pass | 94.4% | 98 |

Moved turns were only 32-68% good in these runs: when the network causes slow gaps, a cache copy is
slow too. So a home below 60% utilization now keeps its turns until it is full. The price is that
dialogues also stay on a machine that is starved for good. The final rule was not rotated against the
old one.

## Capacity of the second series

Commit 928be3e with default settings, and one 8-core machine per site. The generator ran on one more
machine for two metros, and as four shards for 43 sites. Each topology had one population with real
histories and a fresh seed (80655 and 80743), and three runs in the order listed. Each is a single
**contract run**: a 60 s lead-in, 300 s and a full drain.

```sh
echo "workload.toml 8640" | python -m benchmarks.workload_sequence --cluster cluster.json --processes 7
```

An uncommitted wrapper added the shard options, turned off the placement samples, and spread
verification over the machines afterwards. Machines were selected before the runs by their idle round
trip: one of the two metros' was replaced (6 ms), and the slowest 5 of 52 were dropped for 43 sites.

| Topology | Dialogues | Per core | Good | Long contexts | Late first token | Slow gaps | Refused | Worst edge home |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Two metros, 96 cores | 8,640 | **90** | **96.2%** of 22,365 | 94.0% | 1.8% | 2.0% | 0.04% | 72% |
| | 11,520 | 120 | 85.3% of 30,154 | 87.4% | 6.3% | 7.3% | 0.9% | 44% |
| | 9,600 | 100 | 92.5% of 24,869 | 92.8% | 2.9% | 3.6% | 0.4% | 83% |
| 43 sites, 344 cores | 27,520 | **80** | **97.4%** of 72,319 | 95.6% | 1.7% | 0.9% | 0.02% | 84% |
| | 34,400 | 100 | 92.7% of 89,762 | 92.4% | 4.0% | 2.9% | 0.2% | 39% |
| | 30,960 | 90 | 91.7% of 80,834 | 92.4% | 4.2% | 3.9% | 0.1% | 17% |

No run had a violation. On two metros, all 25,908 histories and all 176,204 turns were checked. On 43
sites, all 75,848 histories were checked, and 25,940 of 503,600 turns verified.

- **43 sites keep 89% of the two metros' capacity per core**, 80 against 90. The failing loads bound
  that ratio between 80% and 100%. The two metros count the idle `cloud-e`; without it the ratio is 81%.
- **Single machines decide a run.** At 90 per core, one home of the two metros was 72% good and the
  other edges 97-99%. Its machine had 35% CPU steal in a later sample. Nodes used 20-54% of their cores
  in all six runs, `cloud-e` of the two metros aside. Dedicated machines were not available.
- **The order confounds the loads.** The 43 sites were worse at 90 than earlier at 100. One home fell
  from 98% to 39% and 17% good over the three runs; starvation is likely, but was not confirmed. By
  the last run the two metros' spill budgets were also full.
- **Projection, not a measurement:** 80 per core on 1,376 such cores is about 110,000 dialogues, 55%
  of the target. It assumes that sites of four nodes scale, which only the first series showed, at 17.5
  per core. **The largest load that met the SLO is 27,520.**

Not built: moving idle dialogues off a home that stays slow. Handover moves a cache while its turn
waits, and only 17-34% of the moved turns were good in these runs.

### The order of the history load

A busy home refuses long prompts before short ones, so in slot order the long histories finish last,
on a few nodes: 6,720 dialogues took 338 s. These six runs loaded the longest first, which took 284 s
for 8,640, with newer code and a lower concurrency. But placement marks some nodes that the load
saturates as slow, and such nodes get no new dialogues. Most dialogues now arrive in the last minute,
so the 43 sites began with 35 to 1,324 homes per node, and 9 nodes marked. The change was not kept.

## Mistakes

- The contract run of 12,040 dialogues on 43 sites was lost. Its history load took 333 s instead of
  the 190 that I had extrapolated, and passed `--start-at`. Shards need a barrier instead of a fixed
  time. The 43-site rows ran on the same nodes afterwards, with that load's idle caches still present.
- `bench` called every node from `init` unconfined, so no run on separate machines could have been a
  contract run. It now reads each node's CPU affinity.
- A file from a newer commit, copied over an older tree, crashed every node at its start, and my wait
  for the run had no timeout of its own. That cost ten minutes of 13 machines, and the planned trial of
  a limit on the cohorts of starting replies, which send about two thirds of a node's decode frames.
