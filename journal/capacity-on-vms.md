# SLO capacity of two metros on Zen 5 machines

## Problem

The target is 145 dialogues per core on `scenarios/two-metros.toml`, on the design's reference CPU.
The one 32-core machine available was a contended Zen 4 with half the prefill speed. The Zen 5
machines have only 8 vCPUs, and an earlier split over four of them had
[failed at 100 per core](site-loss.md#test-environment).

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
