# Home-site loss

A lost site's dialogues need a rebuild each, and its neighbours lose experts. Rebuilds are scattered
by [home selection](home-selection.md), start on demand, and are rationed by `engine/load_control/admission.py`.

## Streams that entered and ran at the lost site

`two-metros.toml` with one core, half the memory and half the bandwidth per node, at 90 dialogues per core with history templates, on 12 CPUs of one machine. The busiest edge site is dead
for 80 s. One run each; the first shared the CPUs of two nodes with other work.

| Build | Lost | Displaced | Within 15 s | Recovery, s: half / 95% / 99% | Others that entered elsewhere | Those in the zone | All in the zone |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Tokens backed up at the sibling | edge-a1 | 93 | 91.3% | 0.4 / 25.9 / 35.1 | 96.6% | | 82.9% |
| The same | edge-b5 | 85 | 94.7% | 0.4 / 15.2 / 54.5 | 96.5% | 95.9% | 76.5% |
| **At the nearest other site,** with half an hour of other changes | edge-a1 | 83 | **100%** | 0.4 / 2.2 / 3.2 | 96.1% | 97.0% | 87.2% |

**Wrong guess: the slow recoveries are long rebuilds.** In the second run the nine slowest had contexts of 300-8,600 tokens. Each was a running stream whose entry node had died with its home, so no node had its tokens, and the
new home decoded up to a minute of reply in silence. A quarter of the dialogues are streaming at any time, and most of them at their entry site. Their tokens now go to the nearest other site, in one message a second
per home. Sending each reply to its future home would have saved the fetch, for a message to nearly every node.

The zone's remaining misses are first attempts at the dead entry site, which no server can answer. The report now gives the zone without them.

**On 43 sites** at 110 per core, the zone's other dialogues were 77-93% good during the loss, and then 25-59% for 20 s, around the site's restart. That looked like an effect of the return. But it began before the restart,
and ended when the site was ready. One node of another site in the zone had 4.4 of its 8 cores stolen throughout, and its sibling's steal rose from 0.7 to 4.7 in those seconds. With four sites left, every expert has one
copy in the zone, so that site slowed every pass. Only spare expert slots would help.

## At 80% of the capacity

Commit cd420c9 on the [split Zen 5 machines](capacity-on-vms.md#second-round), at 176 dialogues per core, with
300 s windows. The two runs followed each other on one population, and every reply was verified. The columns are
[explained below](#runs).

| Lost | Displaced | Others | Own zone | 15 s | p95 wait | Share | After the return |
| --- | --- | --- | --- | --- | --- | --- | --- |
| edge-a3, the busiest | 392 | 94.8% | 95.3% | 100% | 5.0 s | 1.3 | 97.4%, 13 rebuilds |
| cloud-a | 243 | 95.8% | | 96.6% | 13.7 s | 1.6 | 97.3%, 7 rebuilds |
| edge-b5, at f0fcae7 and 192 per core, on other machines | 437 | **89.9%** | 86.5% | 99.5% | 5.0 s | 1.2 | 98.6%, 8 rebuilds |

**Every target is met at 176.** At 192, which is 80% of the best run's load, the others miss 90% by a tenth of a point. 3.4 points
of that are clients whose entry site died; the rest were 93.3% good. No other node failed, and every displaced dialogue recovered. At 3021b91 and 152 per core,
on noisier machines and unverified, the others were 90.2% and 93.5% good, and 99.7% and 100% recovered in 15 s.

## On one machine, with standby copies

`two-metros.toml` on the [Zen 4 machine](capacity.md), where 94.9% of turns were good at 64 dialogues per
core without any fault. Windows were 210-250 s. The columns are [explained below](#runs); *elsewhere* leaves
out the clients whose entry site died. The first row was not verified.

| Lost | Per core | Displaced | Others | Elsewhere | Own zone | 15 s | p95 wait | Share | After the return |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| edge-a1 | 80 | 161 | **81.4%** | 91.5% | 77.9% | 99.4% | 8.7 s | 1.4 | 92.7%, 6 rebuilds |
| edge-a2 | 64 | 136 | 92.5% | 94.6% | 91.6% | 99.3% | 5.2 s | 1.4 | 93.2%, 1 rebuild |
| cloud-a | 64 | 102 | 94.8% | 94.8% | | 99.0% | 6.8 s | 1.6 | 91.8%, 1 rebuild |

No other node failed, and every displaced dialogue recovered. `edge-a1` was also among the most popular
entry sites, and its clients' first attempts fail whatever the servers do.

## Test environment

This section also applies to [memory growth](memory-growth.md) and [overload](overload.md). All runs
use `two-metros.toml` with the emulator on, on shared 8-vCPU AMD EPYC VMs joined by a user-space
tunnel, with one generator shard per VM. **None is a contract run.** Windows are 180-300 s, running
turns are judged 30 s after the window, and 5% of the dialogues are verified unless stated. Every
history was checked, and no run had a violation.

| Layout | Nodes | Finding |
| --- | --- | --- |
| Split | 2 pinned cores each, each metro on two VMs | Abandoned: with the tunnel inside a metro, 39-44% of turns were good at 2,400 dialogues before any fault |
| Half | 1 pinned core and half the KV each, one VM per metro | Long messages alone cost 7% of turns |
| Shared | 2 workers each, **a metro's 10 workers on 8 vCPUs**, the clouds on a third VM | The default below |

The shared layout gave 92-96% good at 1,680 dialogues (70 per nominal core) on quiet VMs and 78% at
2,100, so 1,680 is at about its own capacity. That is half the load of a dedicated 24-core machine.
VMs differ: CPU steal was 0-27% and decode attention took 2.4-13.6 ns per position. Each row is one
run, and rows ran on different VMs, so differences of a few points mean nothing.

On one 32-core machine (add a `[policies]` table to a copy of the topology for the naive rows):

```sh
python benchmarks/short_run.py --dialogues-per-core 70 --duration 300 --lead-in 60 --drain 30 \
    --verify-fraction 1 --workload scenarios/site-loss-workload.toml   # or benchmarks/workloads/cloud-loss.toml
```

## Runs

*Others* are the turns of undisplaced dialogues during the outage (target 90% good). *15 s* is the
share of displaced dialogues with a first token by then (target 95%). *Share* is the largest new
home's, relative to an even split over the 10 surviving sites that can meet the SLO (limit 2).

| Run | Lost | Displaced | Others | Own zone | 15 s | p95 wait | Share |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Naive: `home_selection = "nearest"` | edge-b5 | 277 | 61.5% | 49.8% | 91.3% | 18.5 s | 1.6 |
| Naive, with the stall fix below, 180 s | edge-b5 | 257 | 81.4% | 86.3% | 93.7% | 15.8 s | 1.4 |
| Default, 210 s | edge-a1 | 131 | 91.4% | 88.9% | 99.2% | 6.3 s | 1.6 |
| Default, 300 s, every reply verified | edge-a1 | 164 | 90.6% | 87.0% | 99.4% | 5.0 s | 1.5 |
| Default, cloud region | cloud-a | 105 | 93.7% | | **93.2%** | 16.2 s | 1.3 |
| Cloud region, with the stall fix, on a slow VM (48% good before the fault) | cloud-a | 100 | **54.3%** | | **72.0%** | 64.4 s | 1.9 |
| Default, 2,400 dialogues, seed 2 (42% good before the fault) | edge-a5 | 219 | **11.5%** | 1.9% | **27.0%** | 116.7 s | 1.8 |
| Split layout, 2,400 dialogues, no speculation under load | edge-a1 | 209 | **8.8%** | 2.3% | 92.8% | 16.7 s | 1.3 |
| Half layout, 1,200 dialogues, the same, 21% steal in metro A | edge-a1 | 116 | **53.6%** | 3.9% | 92.9% | 19.9 s | 1.2 |

- No other node failed in any run. Every displaced dialogue got a first token, except 7% in the
  seed 2 run and 5% on the slow VM. Those runs ended overloaded, and displaced dialogues have no
  priority at admission. The slow VM also answered two turns with "no reachable replica" after
  cloud-a returned; the cause was a [stale load report](#changes).
- In the two default edge runs, 4.5 and 3.8 points of *others* are connection errors: clients whose
  *entry* site died. No server policy can make those first attempts good.
- The return causes no storm: after it, 94.7% and 95.2% of *others* were good, and no dialogue was
  rebuilt twice. Displaced dialogues that had no turn during the outage go back to their old home.
- Losing edge-a1 raises edge-a2's cohort floor from 106 to 123 ms and its pass to 148 ms. It stays
  within the SLO only because a pass yields 1.6 tokens. The runs without speculation under load were
  also past their layout's capacity, so they do not isolate that gain.

## Changes

**Two rebuild queues.** A 32,000-token rebuild costs about 25 times one of the mean context, and
alone exceeded the 4 s backlog limit, so every other rebuild at that node got `busy` until it ended.
Prefills of up to 2 s and longer ones now have a limit each. Shortest-first admission was rejected
because it starves long dialogues. This came from reading the code; its own gain was not measured.

**A retried rebuild stalled its node.** 11.2% of *others* in the naive run, and 1.7% in the cloud
run, had a gap over 1 s, many streams of one node at once. The first guess, overdue background
deadlines, does not fit a guaranteed share of only 4%. The code had another path: a client that is
silent for 10 s reconnects, and if its aborted rebuild still held the lease, admission assumed a
warm cache and ran the rest of the rebuild ahead of decode. A damaged spill file did the same. The
prefill is now planned again when the cache is smaller than assumed. Stalled turns in the naive run fell
from 214 to 0. Rows that do not name the fix predate it.

**A restarted home's stale report.** A restarted node is alive, with its previous process's load
report, for over a second before it has loaded its experts. Entry nodes trusted that report and returned
the node's "no reachable replica" to the client. The home now marks that error, and the entry node
moves the turn if another node admits (edaf9ed).

**Long rebuilds.** A silent rebuild outlasted its client's timeout, and the disconnect cancelled it. Streams
now get [keep-alives](event-loop.md#keep-alives). A copy that is on disk is
[reloaded behind its prefill](event-loop.md#time-to-first-token-outside-the-engine). Neither was
measured alone under a site's loss.

## Standby copies

After a cloud's loss, only 93.2% of displaced dialogues had a first token within 15 s. A rebuild's cost
grows with the square of the context, and a copy's only with its length. So a context over 10,000 tokens
has a copy on another site's disk, extended whenever the missing tokens would cost more than the first
10,000. That bounds a rebuild at a tenth of a full context's attention, for at most ten copies per
dialogue.

- The node is chosen by a hash of the dialogue, whatever the nodes' state, so a new home and a deletion
  find the copy without an index.
- A copy is optional. It is skipped at a node that is short of space, leaves memory once it is saved,
  and has four times the eviction weight of a cache.
- A deletion's purge may precede the copy, so the receiver reads the log afterwards.

One dialogue on an otherwise idle `one-metro.toml` at f7b9609, with seven unpinned nodes on four shared
Zen 4 vCPUs. It had turns of 15,000 and 1,000 tokens, and its home was killed 2 s before a 50-token turn.
The settings alternated, and each pair had equal digests.

| `standby_caches` | Time of that turn | Cached tokens, of 16,060 |
| --- | --- | --- |
| `false` | 7.0, 5.6, 8.8 s | 0 |
| **`true`** | 1.4, 1.4, 2.2 s | 15,002 |

The runs above predate standby copies. The trials behind the 10,000 tokens, and the gain during a
site's loss under load, were not recorded.
