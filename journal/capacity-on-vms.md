# SLO capacity of two metros on Zen 5 machines

## Problem

The target is 145 dialogues per core on `scenarios/two-metros.toml`, on the design's reference CPU.
The one 32-core machine available was a contended Zen 4 with half the prefill speed. The Zen 5
machines have only 8 vCPUs, and an earlier split over four of them had
[failed at 100 per core](site-loss.md#test-environment).

The current figures are from the [second round](#second-round).

## Method

Commit 1dfb0a1. The topology gained only `hosts`, and the link emulator was on. Each set is four
Firecracker VMs with 8 AMD EPYC (Zen 5) vCPUs on shared hosts, and a fifth for the generator. A VM
runs three nodes, each confined to two vCPUs with `taskset`. Its other two vCPUs carry the
user-space tunnel between the VMs, which is not counted as server CPU. The tunnel's round trip is
2 ms or more, so the groups keep most 2 ms links inside a VM: a1, a3, a5; a2, a4, cloud-a; b2, b3, b5;
and b1, b4, cloud-e.

```sh
stickymoe init --topology two-metros-with-hosts.toml --data-dir cluster
taskset -c 2,3 stickymoe serve cluster/nodes/edge-a1-0/node.json     # and so on
python -m benchmarks.workload_sequence --cluster cluster/cluster.json --seed 104857 --processes 5 <<END
scenarios/standard-workload.toml 2160
scenarios/standard-workload.toml 4560
END
```

The standard runs have real histories, a 60 s lead-in, a 300 s window and no drain limit. The seed
had not been used before. The audit checked every history. Its dialogues were exported, and the
benchmark's own verifier recomputed every reply on several machines, so the reports themselves say
`verified_turns = 0`.

Before loading, a 3 s probe showed 1-9% of one CPU stolen on every VM, so none was replaced. It did
not predict the runs, in which 30 s samples showed 0-170%. Each row is one run.

## Result

**The highest load that met the SLO was 190 per core (4,560 dialogues), in one run.** 200 and 210 missed
it, so 190 has little margin, and the goal of 290 is not met. Misses are percentages of the offered turns, and times are in ms.

| Per core | Set | Turns | Good | Long contexts | Late first token | Slow gaps | Refused | First token p50/p95/p99 | Gap p50/p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 90 | A | 5,742 | 99.0% | 94.5% | 1.0 | 0.0 | 0 | 125/200/298 | 62/127 |
| 115 | B | 7,278 | 98.3% | 92.9% | 1.7 | 0.0 | 0 | 135/220/359 | 63/127 |
| 145 | C | 9,094 | 98.0% | 90.5% | 1.9 | 0.1 | 0 | 140/227/377 | 63/129 |
| 175 | D | 10,929 | 97.0% | 87.6% | 1.8 | 1.2 | 0 | 144/229/361 | 65/131 |
| **190** | A, after 90 | 11,925 | **98.3%** | 90.5% | 1.5 | 0.2 | 0 | 136/214/348 | 64/134 |
| 200 | E, seed 731209 | 12,729 | 88.8%: missed | 83.9% | 5.9 | 5.2 | 0.1 | 154/323/675 | 123/132 |
| 210 | B, after 115 | 13,209 | 90.8%: missed | 84.8% | 4.2 | 4.7 | 0.3 | 147/284/662 | 121/134 |

| Set | Dialogues checked | Turns verified | Violations |
| --- | --- | --- | --- |
| A | 7,257 | 33,415 of 33,415 | 0 |
| B | 8,292 | 40,446 of 40,446 | 0 |
| C | 5,468 | 25,064 of 25,064 | 0 |
| D | 6,861 | 32,776 of 32,776 | 0 |
| E | 7,472 | 34,681 of 34,681 | 0 |

The machines matter as much as 15 dialogues per core do: 190 on set A was better than 175 on set D,
and 210 on set B better than 200 on set E. Sets E and F reused most VMs of C and D, with new data.

## Where the time goes

CPU is the processes' total, in ms per reply token. The parts are the nodes' timers, which measure
elapsed time, so they include steal and preemption. Utilization is that of the edge nodes.

| Per core | CPU | Decode attention | Prefill attention | Experts | Dense | Send and receive | Utilization | Pass, ms | Tokens per pass | Waits per token |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 90 | 1.61 | 0.50 | 0.10 | 0.35 | 0.07 | 0.27 | 45-52% | 121 | 2.49 | 9.1 |
| 115 | 1.44 | 0.49 | 0.10 | 0.31 | 0.06 | 0.23 | 52-58% | 142 | 2.30 | 9.8 |
| 145 | 1.26 | 0.43 | 0.09 | 0.28 | 0.06 | 0.19 | 57-63% | 154 | 2.18 | 10.1 |
| 175 | 1.25 | 0.46 | 0.11 | 0.30 | 0.06 | 0.17 | 63-75% | 173 | 2.04 | 10.8 |
| 190 | 1.11 | 0.42 | 0.11 | 0.23 | 0.05 | 0.15 | 63-72% | 156 | 2.02 | 10.9 |
| 200 | 1.17 | 0.45 | 0.12 | 0.25 | 0.06 | 0.17 | 64-82% | 191 | 2.02 | 10.5 |
| 210 | 1.10 | 0.43 | 0.12 | 0.23 | 0.05 | 0.15 | 66-79% | 183 | 1.99 | 10.7 |

- Up to 190, most misses are first tokens of long messages. At 190, messages of up to 128, 512 and
  2,048 tokens were 99.7%, 99.2% and 88.8% good, and longer ones 50.9%.
- At 210 the run was 96.5% good until the burst ended, and did not recover. Passes grew, leases
  reached 86% of a memory budget, and 609 turns changed their home, of which 53% were good. Two of
  its VMs lost 60-105% of a CPU to steal at that time, so the two causes are not separated.
- The aim of 10 waits per token holds up to about 140 per core.
- `cloud-e` is counted as 2 of the 24 cores, and used 4-10% of them in the runs that met the SLO.
- The largest resident size was the KV budget plus 730 MiB, against the 732 MiB that
  `docs/kv-cache.md` allowed for two cores. It now allows 100 MiB more.

## Hot experts

`scenarios/hot-experts-workload.toml` with a 190 s window and a 30 s drain, at 80% of a load that
had met the SLO. No sample showed a site over its expert limits.

| Per core | Set | Good | Long contexts | First token p99, messages up to 512 tokens | Median gap |
| --- | --- | --- | --- | --- | --- |
| 116 | C, after 145 | 98.2% | 90.6% | 260 ms | 63 ms |
| 140 | D, after 175 | 93.6%: missed | 86.0% | 348 ms: missed | 66 ms |
| 152 | F, seed 550321 | 98.3% | 93.0% | 244 ms | 63 ms |

In the second run one VM lost 54-77% of a CPU to steal for two minutes. Its three homes were 81-83%
good, and the other edge homes 95-99%. Set F replaced that VM, and loaded its histories with the hot
topics; all 11,660 of its turns were verified.

## EPLB-style policies at half the capacity

95 per core, a 120 s window and a 30 s drain, one run each. Every reply was verified.

| Policies | Set | Good | Long contexts | Slow gaps | First token p50 | CPU ms per token | Waits per token |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Default, at 90 (above) | A | 99.0% | 94.5% | 0.0% | 125 ms | 1.61 | 9.1 |
| `placement = "eplb"`, `gather = "home"` | A | 98.9% | 92.0% | 0.0% | 157 ms | 1.75 | 9.6 |
| The same, `batching = "immediate"`, `speculation = "off"` | B | 64.3% | 49.4% | 32.0% | 164 ms | 2.50 | 18.1 |

**The default does not have twice the capacity of EPLB-style placement alone**, which meets the SLO at
half of 190. It has against the variant that also lacks batching and speculation. Neither variant's
capacity was measured.

## An idle cluster

`python -m benchmarks.idle_latency` on `one-metro.toml` on one VM: medians of 15 verified trials.

| Speculation | First token | Token gap | Gap / network floor |
| --- | --- | --- | --- |
| `auto` | 119 ms | 37.7 ms (a trial's mean) | 0.56 |
| `off` | 110 ms | 79.5 ms (a trial's median) | 1.08 |

With `auto` a trial's median gap is 0, because most tokens share an event.

## Wrong guesses

- I expected 145 to be the limit, because 8-core nodes on such machines
  [hold 90 per core](scaling.md), and chose 90 to 175 as the first loads. Why a 2-core node holds twice
  as much per core was not isolated: it also sends a quarter of the traffic, part of it over loopback.
- The last measured turn at 200 ended about six minutes after the window. It was saved, and the cause,
  perhaps a queue of long replies in one dialogue, was not examined.
- A run at 240 was abandoned while loading, once 210 was failing.

## Second round

Commit cd420c9. Since the runs above: [faster kernels](decode-attention.md#second-round-on-zen-5), [fewer wakeups and
solo passes](worker-wakeups.md), and [no early handover or far home](handover.md#moves-under-load). The method changed in
two ways. The tunnel's kernel work runs on vCPUs 6 and 7, where the third node had been, so nodes now use 0-5. They also run
at `nice -n -15`. Neither has a measured gain of its own; frames were handled 180-380 µs late with `nice` and 270-600
without, in two runs on one set. The generator's machine has four vCPUs.

Sets 1-3 had the 12 best of 14 new machines, by a probe of 150 s, and the other sets were not selected. On sets 1-3, the
baseline and the candidate alternated three times, each with its own nodes and population, the same seed and the candidate's
generator. The baseline was paused during the candidate's runs, and the candidate stayed idle during the baseline's. Baseline
runs had a 30 s drain; the others had none. Misses are percentages of the offered turns, and times are in ms.

| Set | Run | Commit | Per core | Good | Long contexts | Late first token | Slow gaps | Refused | First token p50/p95/p99 | CPU ms per token | Rebuilds |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1 | Baseline | 60 | 94.4% | 85.2% | 3.6 | 2.0 | 0 | 141/259/867 | 2.69 | 0 |
| 1 | 2 | | **220** | **97.4%** | 89.8% | 1.7 | 0.9 | 0 | 144/231/353 | 1.00 | 1 |
| 1 | 3 | Baseline | 45 | 67.5% | 61.2% | 5.3 | 27.2 | 0.1 | 163/305/742 | 3.11 | 0 |
| 1 | 4 | | 240 | 83.5% | 79.4% | 5.2 | 7.8 | 2.5 | 165/308/1,077 | 1.06 | 219 |
| 1 | 5 | Baseline | **45** | **95.6%** | 84.1% | 3.5 | 0.9 | 0 | 135/248/604 | 3.10 | 0 |
| 1 | 6 | | **220** | **95.8%** | 87.8% | 2.9 | 1.2 | 0 | 146/244/2,262 | 1.12 | 279 |
| 2 | 1 | Baseline | 60 | 74.8% | 60.5% | 5.4 | 19.8 | 0 | 153/311/1,014 | 2.79 | 0 |
| 2 | 2 | | 235 | 90.7% | 83.2% | 3.6 | 5.5 | 0.1 | 152/277/574 | 0.99 | 0 |
| 2 | 3 | Baseline | **45** | **96.6%** | 84.0% | 3.4 | 0 | 0 | 134/248/691 | 3.02 | 0 |
| 2 | 4 | | 235 | 85.5% | 79.2% | 6.0 | 7.0 | 1.0 | 156/326/1,939 | 1.10 | 223 |
| 2 | 5 | Baseline | **45** | **96.4%** | 85.8% | 3.6 | 0 | 0 | 134/267/824 | 3.17 | 0 |
| 2 | 6 | | 220 | 92.6% | 83.2% | 4.6 | 2.6 | 0.1 | 150/288/3,387 | 1.17 | 256 |
| 3 | 1 | Baseline | 60 | 71.8% | 60.3% | 5.6 | 22.3 | 0.3 | 159/320/1,081 | 3.02 | 0 |
| 3 | 2 | | 220 | 72.3% | 71.6% | 6.2 | 13.8 | 6.6 | 168/341/972 | 1.12 | 1 |
| 3 | 3 | Baseline | 45 | 91.4% | 77.9% | 5.6 | 3.0 | 0 | 157/307/783 | 3.23 | 0 |
| 3 | 4 | | 205 | 92.8% | 86.3% | 4.2 | 2.8 | 0.1 | 157/285/2,987 | 1.20 | 237 |
| 3 | 5 | Baseline | 45 | 95.4% | 78.9% | 4.3 | 0.2 | 0 | 143/283/811 | 3.19 | 0 |
| 3 | 6 | | **190** | **95.3%** | 86.9% | 2.8 | 1.9 | 0 | 152/253/460 | 1.19 | 81 |
| 4 | After a restart | | 220 | 81.8% | 72.9% | 6.5 | 6.4 | 3.8 | 168/343/1,334 | 1.14 | 177 |
| 5 | 1 | | **220** | **97.9%** | 91.1% | 1.6 | 0.5 | 0 | 133/220/338 | 0.99 | 0 |
| 5 | 2 | | **240** | **97.1%** | 90.7% | 2.1 | 0.8 | 0 | 137/224/389 | 0.96 | 56 |
| 6 | 1 | | **220** | **98.3%** | 92.2% | 1.4 | 0.4 | 0 | 135/213/328 | 1.03 | 0 |
| 6 | 2 | | 255 | 90.0% | 83.9% | 4.1 | 5.1 | 0.6 | 151/277/769 | 1.04 | 131 |

Bold runs met the SLO. Every history was checked, and all 460,451 saved turns of the candidate and
39,401 of the baseline equalled the reference, recomputed on several machines as above.

- **Steal decides most failures.** In set 2's second run, one machine lost 0.7-1.7 CPUs. Its metro's passes were
  173-220 ms, and the other metro's edge sites 140-186. Set 1's third and fourth runs had a machine that lost 1-2. A starved
  generator does the same: in a trial at 215, clients saw 10% of turns with slow gaps, and the nodes almost none.
- **Later runs rebuild up to 2% of their turns.** The disks fill with ended dialogues. A pause of eight minutes
  makes live caches look ended too; without one, 0.4% were rebuilt at 240. A population's first run has neither, and so
  is the easiest. A 30-minute run at 176 rebuilt 0.03%.
- The loads were chosen from the previous results, so the good runs at 220 and 240 are the best of several tries.

### What limits 290

Under overload the best sets decoded 20,000 tokens a second, the work of 278 dialogues per core, with about 90% of the
admitted first attempts good. 290 needs 20,900 on the 22 cores that can be homes. At the 78% utilization that the SLO allows, that is 0.82 ms per
token, against 0.96 at 240. At 85 ms per token, its 1,800 running turns would also lease about 88% of what those homes may
lease, where [handover already costs several points](memory-growth.md#on-two-metros-at-80-of-the-capacity).

| Remaining option | Estimated gain | Why it was not built |
| --- | --- | --- |
| All homes of a metro in step, sharing each expert's read | 10% of the CPU time | Every home would wait for the longest link at every layer |
| Decode at `cloud-e` after the first token | Up to 9% | It needs the migration of running turns |
| A draft threshold that depends on the context length | 1-2% | Below the noise of these machines |
| [Tokens in pairs](event-loop.md#tokens-in-pairs-reverted) | 1.3%, measured | It doubled the median gap |
