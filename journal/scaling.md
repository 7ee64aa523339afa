# Scaling to 43 sites and to separate machines

## Problem

The target is 200,000 dialogues on 172 nodes of 8 cores, or 145 per core. Until these runs, load
tests had used at most 12 nodes of 2 cores. **The target was missed by a wide margin on the machines
available**, so the 172-node load test was not run.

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

## Capacity, one 8-core machine per node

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
- **Projection, not a measurement:** 17.5 per core on 1,376 such cores is about 24,000 dialogues,
  12% of the target. The largest load that met the SLO is 6,020.

## Mistakes

- The contract run of 12,040 dialogues on 43 sites was lost. Its history load took 333 s instead of
  the 190 that I had extrapolated, and passed `--start-at`. Shards need a barrier instead of a fixed
  time. The 43-site rows ran on the same nodes afterwards, with that load's idle caches still present.
- `bench` called every node from `init` unconfined, so no run on separate machines could have been a
  contract run. It now reads each node's CPU affinity.
