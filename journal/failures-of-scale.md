# The failures of scale, measured together

## Method

`two-metros.toml` on sets of five [split Zen 5 machines](capacity-on-vms.md#second-round), with `benchmarks.workload_sequence`
and `--drain 30`. A letter is one population, and its number is the run; a later run follows the earlier ones' faults and usually a
restart. Loads are 176 dialogues per core, 80% of 220, unless stated. *CPU* is milliseconds per token: 220 per core was measured at
1.03, and a load of 176 costs about 1.15 on such machines. *Steal* is the worst machine's mean over all or most of the window, in CPUs.

Every history was checked, and every reply equalled the reference, except in the runs marked †, which were not verified.
"New" is 3f0c7ba in runs H to K, and 023598a to a801d4f otherwise. "Old" is 09fe74b.

## Overload

`overload-with-timeout.toml`, with 215-240 s windows. Rates are good turns per second; the target is 44, 90% of a steady load's 49.

| Run | Code | Before | Second half of the surge | `busy` p50/p95/p99, ms | Good 30-60 s after | CPU | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| B1† | Old | 35.4 | 40.8 | 26/49/138 | 73.5% | 1.09 | 0.7 |
| H1 | New | 34.5 | 51.3 | 31/57/91 | **96.7%** | 1.06 | 0.3 |
| a1†, the same machines and seed | Old | 32.0 | 36.2 | 30/76/187 | 73.0% | 1.19 | 0.6 |
| f1, the same machines; the generator lagged | New | 35.2 | 42.3 | 37/90/151 | 94.2% | 1.02 | 0.1 |
| I1 | New | 36.3 | 54.8 | 28/51/84 | **96.0%** | 1.04 | 0.4 |
| b1†, the same machines and seed | Old | 36.5 | 50.9 | 30/52/94 | 90.4% | 0.99 | 0.3 |
| g1, the same machines | New | 35.0 | 45.0 | 29/57/91 | 86.0% | 1.05 | 0.5 |
| J1† | New | 32.5 | 23.2 | 31/63/100 | 71.9% | 1.34 | 0.3 |
| i4 | New | 33.9 | 36.0 | 44/85/128 | 92.1% | 1.17 | 0.2 |
| d4 | New | 32.1 | 43.9 | 33/74/111 | 75.1% | 1.19 | 1.1 |
| k2 | New | 35.0 | 69.7 | 29/49/81 | **96.8%** | 0.83 | Not read |
| c2, at 192 | New | 34.9 | 44.8 | 37/74/106 | 52.9% | 1.09 | 0.3; 1.1 at the end |

The machines of k2 were then so fast that the surge was less than three times their capacity. Contexts over 16,000 were
good 0-9 points less often than all turns in these surges, or a point more.

Clients that retry for ever, all with the new code:

| Run | Surge | Second half | `busy` p50/p95/p99 | Good 30-60 s after | Held up |
| --- | --- | --- | --- | --- | --- |
| K1 | 90 s | 48.9 | 27/53/96 | 52.5% | 44.2% |
| g3 | 90 s | 51.5 | 33/64/98 | 50.3% | 48.1% |
| K3 | 30 s | 58.1 | 29/65/167 | 69.3% | 21.3% |
| K2 | 15 s | 42.1 | 29/69/123 | 82.6% | 11.8% |

**These clients cannot be back in 30 s.** In 90 s, 12,200 turns become due, and the cluster finishes about 55 a second. Some 7,000 are
left for a spare rate of 15-20 a second. Even after the 15 s surge it decoded 16,000-17,000 tokens a second, near its limit, until
the backlog was gone. A shorter holdoff and a smaller margin for retries gained under a point in the simulation.

## Site loss

| Run | Code | Lost | Others | Own zone | Displaced in 15 s | Largest share | CPU | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| l1 | New | edge-b1 | **95.2%** | 92.2% | 99.7% | 1.5 | 1.27 | 0.2 |
| o1, the same machines and seed | Old | edge-b1 | **90.2%** | 89.4% | 99.4% | 1.3 | 1.33 | 0.2 |
| n1 | Old | edge-b1 | **94.3%** | 94.6% | 99.1% | 1.5 | 1.19 | 0.1 |
| m1 | Old | edge-a2 | 89.0% | 91.1% | 99.4% | 1.3 | 1.21 | 0.5 |
| k1 | New | edge-b1 | 89.0% | 91.4% | 99.4% | 1.4 | 1.22 | 0.2 |
| i1 | New | edge-b1 | 68.6% | 77.2% | 94.6% | 1.3 | 1.35 | 0.3 |
| g2 | New | edge-a4 | 66.5% | 64.9% | 96.6% | 1.5 | 1.23 | 0.7 |
| c3, at 192 | New | edge-b1 | 54.0% | 52.8% | 80.9% | 1.5 | 1.26 | 0.4 |
| g4 | New | cloud-a | **95.6%** | | 98.3% | 1.3 | 1.24 | 0.3 |
| h3 | New | cloud-a | **91.8%** | | 96.3% | 1.2 | 1.27 | 0.4 |

No other node failed, and every displaced dialogue recovered. The three low runs came first, and I suspected the new admission. In
each, the *other* metro's homes also waited 25-75 ms per pass over their floors, against 12-25 on quiet machines. So old and new
were to alternate on three sets, with 200 s windows. Only one pair finished: the disks of the other two were full of earlier
populations. That pair shows no regression, but **one pair does not exclude one on disturbed machines.**

## The other scenarios

| Scenario | Run | Good | CPU | Steal |
| --- | --- | --- | --- | --- |
| One site slowed tenfold: other homes' dialogues, without and with its own clients | h1 | **95.8%, 94.9%** | 1.18 | 0.3 |
| | d2 | **91.3%**, 87.5% | 1.33 | 0.5 |
| | f4 | 89.9%, 88.9% | 1.29 | 0.3 |
| | i3 | 67.7%, 64.7% | 1.49 | 0.4 |
| 1% loss | u1 | **96.6%** | 1.17 | 0.3 |
| | f2 | **93.3%** | 1.24 | 0.2 |
| | d3 | 88.6% | 1.30 | 0.7 |
| | i2 | 68.7% | 1.34 | 0.8 |
| Hot experts | t1 | **97.9%** | 1.19 | 0.5 |
| | f3 | 93.5% | 1.26 | 0.5 |
| Live KV at 3.0-3.1 times memory | A1†, old, 600 s | **95.6%** | 1.23 | 0.5 |
| | E1†, old, 600 s | **96.6%** | 1.16 | 0.4 |
| | s1 | **95.1%** | 1.18 | 0.3 |
| | h2 | 83.7% | 1.26 | 0.6 |
| | c4, at 192 | 87.8% | 1.16 | 0.6 |
| | e1, 1,800 s | 85.9% | 1.30 | 0.3 |
| Past the disk budget too, 900 s | j1 | 61.7%; 13.3% `busy`, 20.2% held up | 1.80 | 0.2 |
| Standard workload at 240 | c1 | **97.7%** | 0.95 | 0.4 |
| | d1 | 82.2% | 1.08 | 0.5 |

In the four slow-site runs, 100%, 92%, 89% and 65% of the displaced dialogues had a first token in 15 s. In e1 the largest resident
size was the budget plus 658 MiB, with every home's disk full. In j1, contexts over 16,000 were 16% good.

## What decides a run

The spread between runs of one scenario is larger than any change measured here. A pass waits for its slowest peer at each of
24 layers, so 2 ms of delay on one machine add 50 ms to every pass of its metro, and homes then refuse at 75% utilization.
Mean steal predicts that poorly. Later runs of a population are also [1-2 points worse](restarts.md#why-later-runs-are-worse).

Steal fell to almost nothing whenever all of a machine's vCPUs computed without a pause, as in verification. It may thus be mostly the
latency of waking a halted vCPU. Polling while idle was not tried.

Moving running turns between nodes was designed, to pool memory and to use `cloud-e`, and not built. In runs A1 and E1, turns that
were handed over were 91-93% good, and so cost under half a point.
