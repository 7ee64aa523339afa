# Memory growth

Live dialogues hold more KV than memory. Idle caches [spill](kv-spill.md), and past the disk budget
they are [evicted](kv-eviction.md). This entry measures that under load, in the
[test environment](site-loss.md#test-environment) and with the command of the site-loss entry:

```sh
sed 's/kv_memory_mib = 1024/kv_memory_mib = 241/' scenarios/two-metros.toml > small-memory.toml
python benchmarks/short_run.py --topology small-memory.toml --dialogues-per-core 70 \
    --duration 180 --lead-in 60 --drain 30 --verify-fraction 1
```

## Live KV at three times memory

1,680 dialogues start with 9,042 MiB of KV, 3.1 times the 12 budgets of 241 MiB.

| Run | Good | `busy` | Late first token | Rebuilds |
| --- | --- | --- | --- | --- |
| Naive: `kv_disk_mib = 0`, nearest home (half layout, 840 dialogues, 120 MiB) | 13.8% | 43.2% | 16.9% | 613 |
| Half layout, 1,200 dialogues, 172 MiB, little speculation under load | 51.5% | 31.1% | 4.6% | 0 |
| Without extra drafts under memory pressure | 81.2% | 12.7% | 4.4% | 0 |
| **Default** | 90.9% | 2.9% | 5.9% | 0 |
| **Default**, every reply verified | 88.9% | 3.9% | 5.9% | 0 |

**The target of 95% is missed.** No admitted turn was preempted; the engine has no such path.

The wrong guess was that spilling would be the limit. It is the leases of *running* turns: a dialogue
streams 350 tokens every 117 s, so at 100 ms per token 30% of live KV is leased, which is the whole
budget before any variance or burst. cloud-e is too far to be a home, so its memory is unused.

A shorter reply time is therefore the lever. Above 40% leased, a node lowers its threshold for
draft tokens, as if it were less utilized. Passes then yield 1.9-2.3 tokens instead of 1.4-1.7. That
alone cuts `busy` from 12.7% to 3-4%, and costs 1.5 points of late first tokens. A first run of this
comparison was discarded, because its generator shards started at different times.

Above 95% leased, every turn is refused whatever its size. Before, short turns could take each freed
block from a long one. With a context larger than 5% of the budget that can still happen.

## Past the disk budget

With `kv_disk_mib = 241` too, live KV is 1.6 times both budgets. Of 14.3 turns per second offered,
11.4 completed, with 440 rebuilds, but only 8.3% were good: 48.5% got `busy` and 6.7% stalled.
Queued rebuilds held leases that warm turns needed, and retried ones
[stalled their node](site-loss.md#changes). Above 70% leased, a rebuild now gets `busy` instead of
queueing behind another. With that and the stall fix together, 12.8 turns per second completed, 39.6%
were good, 32.3% got `busy` and none stalled. Good turns per second still fell from 8 to 4 during
the 180 s, so a steady state was not shown.

## Resident memory

A 30-minute window with `kv_memory_mib = 512` and `kv_disk_mib = 1024` filled both tiers. Of 26,100
turns, 92.0% were good and none was refused; 2,940 were verified. The largest resident size per five
minutes was 1,040, 1,044, 1,046, 1,048, 1,049 and 1,050 MiB: the budget plus 538 MiB. No disk passed
its budget, and the page cache of the VM that was checked did not grow. Short runs on a later commit
reached the budget plus 620 MiB, so the stated overhead is 700 MiB.

## A 1 GB cache

`python -m benchmarks.kv_cache_drain` on one otherwise idle VM: `synthetic-large`, 32,000 tokens, an
emulated 1 Gbit/s link. All 32,016 tokens were cached at the new home, and every reply of that
dialogue equalled the reference. The limit for the p95 gap of other streams is +25%.

| Run | Prefill | Turn after a restart (reload) | Drain | p95 gap before | During | After |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 116.5 s | 2.3 s | 18.5 s | 37.4 ms | 36.2 ms | 36.1 ms |
| 2 | 104.5 s | 3.1 s | 19.5 s | 35.2 ms | 36.8 ms | 36.4 ms |
| 3 | 110.9 s | 2.9 s | 18.8 s | 36.3 ms | 36.5 ms | 36.4 ms |

## A restart with a full disk

After an hour of load every node's disk budget was full, so its most recent caches were only in
memory. A restart of all 12 nodes then caused 420 rebuilds in four minutes, against none before the
disks filled, and the first minute was 53-69% good. A stopping node now writes those caches in place of
its idlest files. The gain under load was not measured.

## Measured again, with dedicated cores

Commit 1dfb0a1, `one-metro.toml` with smaller budgets, 300 s windows. Each row is one run on an
8-vCPU Zen 5 VM, with one pinned CPU per node. Every reply was verified, with no violation.

```sh
sed 's/kv_memory_mib = 512/kv_memory_mib = 140/' scenarios/one-metro.toml > small-memory.toml
python -m benchmarks.policies default --topology small-memory.toml --load 90 --seed 104857
```

| Memory / disk, MiB | Per core | Live KV / memory | Good | Long contexts | `busy` | Late first token | Rebuilds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 512 / 1,536 | 90 | 0.84 | 98.7% | 94.4% | 0 | 1.2% | 0 |
| 161 / 1,536 | 90 | 2.68 | 98.7% | 92.9% | 0 | 1.3% | 0 |
| 200 / 1,536 | 116 | 2.77 | 98.5% | 91.3% | 0 | 1.5% | 0 |
| 140 / 1,536 | 90 | **3.09** | **97.9%** | 85.7% | 0 | 2.1% | 0 |
| 161 / 161, with a 30 s drain | 90 | 2.62 | 70.8% | 27.0% | 8.9% | 17.1% | 666 |

**The target of 95% at three times memory is met at this load.** A token now takes about 53 ms, so
less is leased; the peak was still 98% of a budget. It was not measured on two metros at 80% of
[their capacity](capacity-on-vms.md), where tokens are slower. Past the disk budget the SLO is missed:
rebuilds saturate the CPUs, but 1,619 of 1,646 turns completed, and the cumulative good share stayed at
70-72% between 60 and 150 s, so it did not decline as before.

A 30-minute window on the unchanged `one-metro.toml` at 90 per core filled both tiers. Of 9,806 turns,
97.0% were good and none was refused; 574 were verified. The largest resident size, sampled every five
minutes, was 1,109, 1,118, 1,120, 1,119, 1,124, 1,132 and 1,127 MiB: at most the budget plus 620 MiB.
The page cache did not grow.

`benchmarks.kv_cache_drain`, once: prefill 81.8 s, reload 1.4 s, drain 16.9 s, and a p95 gap of 89.5 ms
before, 89.9 during and 89.6 after. All 32,016 tokens were cached at the new home. That gap is 2.5 times
the earlier one, presumably because a speculative pass is longer and yields several tokens.

## On two metros, at 80% of the capacity

Commit cd420c9 on the [split Zen 5 machines](capacity-on-vms.md#second-round). Every reply was verified, and
no admitted turn was preempted. Live KV is compared with all 12 budgets, although `cloud-e` is no home.

| Memory / disk, MiB | Per core | Live KV / memory | Window, s | Good | `busy` | Late first token | Slow gaps |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 465 / 3,072 | 145 | 3.2 | 300 | 97.0% | 0 | 2.5% | 0.5% |
| 590 / 3,072 | 184 | 3.1 | 170 | 96.1% | 0.1% | 3.3% | 0.5% |
| The same, other machines | 184 | 3.1 | 170 | **94.5%** | 0 | 3.9% | 1.6% |
| 615 / 3,072, at f0fcae7 | 192 | 3.2 | 300 | 98.3% | 0 | 1.6% | 0.1% |
| 565 / 3,072 | 176 | 3.1 | 1,800 | **83.5%** | 5.9% | 5.7% | 2.7% |
| 565 / 565 | 176 | 3.1 | 300 | 45.3% | 15.7% | 17.1% | 9.7% |

**The target of 95% is met in three of four short runs, and missed over 30 minutes.** That run was 89-91% good
for 20 minutes and about 72% after, on machines that lost up to 0.7 CPUs each to steal. At 83 ms per token a dialogue
streams for a quarter of its time, so running turns alone lease about 90% of the homes' limit. A sixth of the turns
moved, a quarter of those were not good, and a few milliseconds more per token fill every home at once.

Its largest resident size per five minutes was 1,287, 1,296, 1,287, 1,294, 1,295 and 1,311 MiB, with both tiers
full: the budget plus at most 746 MiB. No disk passed its budget. Past the disk budget (the last row), 17% of the turns
rebuilt their cache and the nodes stayed 73-97% busy; no node failed.

| Tried at 184, each after a restart unless it ran first | Good |
| --- | --- |
| Leasing up to 99.5% instead of 95% | 92.9%, 64.1% |
| More drafts, for shorter turns (break-even probability 0.22 instead of 0.35) | 77.2% |
| Both, as a population's first run | 95.5% |

Neither gained, and the two low results, in the same minutes on two sets, were not explained. More drafts gave 2.3-2.4
tokens per pass instead of 2.1-2.2, but passes of 175-195 ms instead of 153-163. In the long run handovers
fell from 6 to 1-2 per second once refusals began, so I suspected that the overload margin ends the pooling
of memory. In `admission_simulation`, letting such nodes remain targets gained at most 0.4 points, and admitting
retries up to a pressure of 0.93 gained nothing. Neither was kept.

`benchmarks.kv_cache_drain` at the same commit: the turn after a restart took 1.1 s, and the drain 16.3 s. Other
streams' p95 gap was 85.4 ms before it and 84.2 ms during it.
