# The default policies against their alternatives

| Question | Result |
| --- | --- |
| Twice the SLO capacity of the EPLB-style policy | Met against EPLB as it is published, whose capacity is between 30 and 60 against 220. **Marginal** against that placement with all our other mechanisms: it met the SLO in one run of three at 110, and in one of three at 125 |
| Under half the p95 turn time of the naive policy | Met: 0.31-0.35 |
| Under half that of the non-sticky policy | **Missed:** 0.53-0.60 |
| Cohorts or immediate sends | Cohorts: 30-35% less CPU per token |
| Concentrated or striped layers | Concentrated: under half the frames, and first tokens 33-49 ms sooner |
| One 2-core node or two 1-core nodes | One node: a quarter to a third of the p99 first token |

## On Zen 5 machines

`two-metros.toml` on three sets of the [split machines](capacity-on-vms.md#second-round), each with its own seed
and one population. A set ran the variants in its own order, and restarted its nodes between them. Each
cell has the three sets' results, in the same order. All 237,575 saved turns equalled the reference.
Times are in ms unless stated.

### Trade-offs at 145 per core

Commit 8e340a3, whose median token gaps were doubled by [a change that was reverted](event-loop.md). The lead-in
was 45 s and the window 100 s, which ends before the burst.

| Variant | Good, % | First token p50 | First token p99 | CPU ms per token | Frames per token | Pass | Waits per token |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `default` | 98.0, 97.1, 97.4 | 144, 147, 141 | 404, 415, 471 | 1.25, 1.26, 1.39 | 3.4, 3.3, 3.6 | 155, 163, 161 | 9.4, 10.2, 10.6 |
| `immediate` | 81.5, 74.1, 47.4 | 180, 191, 191 | 1,064, 4,656, 4,187 | 1.78, 1.93, 2.05 | 28, 29, 28 | 189, 180, 178 | 9.9, 10.3, 9.8 |
| `no-speculation` | 19.6, 26.3, 41.6 | 155, 151, 142 | 409, 555, 473 | 1.28, 1.51, 1.48 | 5.0, 5.5, 5.4 | 126, 130, 127 | 18.9, 18.2, 18.8 |
| `striped` | 95.8, 77.7, 87.7 | 177, 196, 187 | 465, 849, 870 | 1.33, 1.50, 1.52 | 7.4, 8.7, 8.2 | 188, 221, 204 | 10.8, 11.1, 11.3 |
| `eplb` | 91.8, 92.6, 73.3 | 184, 178, 191 | 604, 467, 601 | 1.48, 1.34, 1.54 | 7.7, 7.3, 7.6 | 184, 199, 200 | 9.9, 10.6, 10.1 |
| `no-layer-limit` | 97.9, 98.0, 97.4 | 119, 120, 132 | 408, 390, 404 | 1.29, 1.23, 1.35 | 2.6, 2.1, 2.3 | 110, 122, 135 | 7.4, 8.1, 7.9 |
| `striped+no-layer-limit` | 91.8, 92.8, 86.8 | 178, 181, 175 | 526, 747, 563 | 1.35, 1.41, 1.47 | 6.9, 7.1, 7.1 | 177, 184, 185 | 9.4, 9.6, 9.9 |
| `single-core-nodes` | 96.7, 96.0, 86.1 | 142, 142, 169 | 1,284, 1,161, 1,943 | 1.38, 1.37, 1.52 | | | 9.8, 10.0, 10.1 |

- The last row needed its own populations, and ran on three other sets; its 22,423 turns were verified too.
  Just before, 2-core nodes on those sets were 91.9%, 85.1% and 95.2% good, with a starved generator in the
  second. So the good shares do not separate the two designs. The p99 first token does (416 and 509 in the
  two runs where it was recorded): one core cannot finish a long message in time.
- Speculation costs no capacity. Without it a pass must stay under 150 ms, which few do, and a token costs
  2-20% *more* CPU time, because each one reads its KV and its experts from memory.
- Without `max_experts_per_layer` a layer fits on one site, and a pass is 16-29% shorter. That limit belongs
  to the topology, so it is no policy to choose.
- A run after a restart has up to 21 rebuilds, which a set's first run, `default`, does not have.

### The capacity of EPLB-style policies

Commit cd420c9, with 180 s windows that include the burst. `eplb` is striped placement with hot replicas,
gathered at home, and keeps every other mechanism. `conventional+immediate` also sends rows at once, and has
no speculation, pacing or parallel prefill. Both keep the kernels, home selection and hedging.

| Variant | Per core | Good, % | Late first token, % | Slow gaps, % | CPU ms per token |
| --- | --- | --- | --- | --- | --- |
| `eplb` | 110 | 94.1, 94.3, **96.2** | 4.5, 4.9, 3.3 | 1.4, 0.9, 0.5 | 1.61, 1.62, 1.73 |
| `eplb` | 125 | 94.4, 90.3, **95.8** | 4.1, 7.2, 3.2 | 1.5, 2.5, 1.0 | 1.55, 1.54, 1.65 |
| `conventional+immediate` | 30 | **96.1, 95.8, 96.3** | 3.5, 3.8, 2.8 | 0.4, 0.4, 0.9 | 3.74, 3.89, 4.03 |
| `conventional+immediate` | 60 | 59.7, 68.5, 74.5 | 6.2, 6.0, 4.8 | 34.1, 25.5, 20.6 | 3.06, 3.03, 3.13 |

Bold runs met the SLO. `eplb` is within about a point of the limit over a wide range of loads, because its
prefill waits 35 ms longer. By each policy's best run, the ratio is 240 to 125, or 1.9. Placement alone does not
give a factor of two; most of the capacity comes from cohorts and speculation, which any placement can use.

### Turn time at 145 per core

Commit cd420c9, `--duration 110 --drain 200`. A turn's time runs from its first attempt to `complete`. One that was
unfinished after the drain counts with its time so far, and the wait behind a predecessor is not counted.

| Variant | Turn p50, s | Turn p95, s | Good, % | Refused, % | First token p95 |
| --- | --- | --- | --- | --- | --- |
| `default` | 17.5, 17.1, 18.6 | 61.7, 63.3, 65.9 | 96.4, 97.9, 96.4 | 0 | 267, 227, 255 |
| `naive` | 48.0, 53.6, 44.1 | 191, 204, 187 | 1.6, 1.3, 1.2 | 36, 39, 29 | 649, 1,013, 479 |
| `per-turn` | 29.9, 30.4, 30.9 | 111, 119, 111 | 7.1, 4.0, 6.5 | 25, 28, 31 | 18,851, 18,511, 13,023 |

The p95 turn is a reply of about 950 tokens, and the non-sticky policy decodes it almost as fast once its
context is rebuilt. It also sheds a quarter of the load. The default would need 58 ms per token instead of 66.

A first attempt at 72 per core gave 60 s against 110 s (naive) and 83 s (non-sticky). It was discarded: the
drain ended after 60 s once no remaining turn could be good, which cut off the slow policies' long turns.

## Earlier runs: two metros on one AVX2 machine

The AVX2 machines of `baseline.md`, whose slow history load restricts these runs to low loads. Variants
alternate within each seed, each on a fresh cluster. Every history was checked, and the replies of 5% of
the dialogues were compared with the reference, with no violation. Loads are in dialogues per core, and
first tokens and gaps are p50/p95/p99 in ms.

```sh
python -m benchmarks.policies VARIANT --load $LOAD --lead-in 40 --duration 45 --drain $DRAIN \
    --verify-fraction 0.05 --seed $SEED
```

### The default at twice the load of the EPLB-style policies

Commit `fa4eb5f`, with `DRAIN` 5. Two EPLB-style variants alternated with the default:

- `eplb` is striped placement with hot replicas, gathered at home. Every other mechanism stays on.
- `conventional+immediate` also turns off speculation, pacing and parallel prefill, and sends rows at
  once. That batching was the better one for EPLB-style placement on one metro; cohorts were not rerun.
  It keeps the same kernels, home selection, handover and hedging.

"Long" is the good share of turns with contexts over 16,000 tokens, for which the SLO requires 80%.

| Seed | Variant | Load | SLO | Good % (turns) | Long % | Not good | First token | Gap | CPU ms | Waits | Frames |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8201 | `default` | 14 | Missed | 97.0 (133) | 62.5 | ttft 3.0 | 132/261/1,280 | 36/116/127 | 6.42 | 9.7 | 26.7 |
| 8201 | `default` | 28 | Met | 95.8 (288) | 80.0 | ttft 4.2 | 133/268/3,530 | 62/115/127 | 5.48 | 9.4 | 16.9 |
| 8201 | `conventional+immediate` | 14 | Missed | 90.8 (130) | 62.5 | ttft 9.2 | 152/454/1,340 | 86/112/120 | 6.75 | 18.7 | 51.9 |
| 8201 | `eplb` | 14 | Missed | 94.0 (133) | 37.5 | ttft 3.0, gaps 3.0 | 155/266/1,283 | 62/132/145 | 7.20 | 10.3 | 48.8 |
| 8202 | `default` | 28 | Met | 96.5 (260) | 80.0 | ttft 3.5 | 133/266/3,106 | 62/122/129 | 5.98 | 9.4 | 21.3 |
| 8202 | `conventional+immediate` | 14 | Missed | 89.6 (135) | 73.3 | ttft 10.4 | 158/515/1,194 | 82/112/119 | 7.22 | 19.3 | 54.0 |
| 8202 | `eplb` | 14 | Missed | 91.2 (136) | 53.3 | ttft 2.9, gaps 5.9 | 163/260/1,032 | 62/136/149 | 7.47 | 9.9 | 47.8 |
| 8203 | `default` | 28 | Missed | 95.7 (234) | 75.0 | ttft 4.3 | 131/285/1,846 | 62/115/126 | 5.06 | 9.4 | 20.6 |
| 8203 | `conventional+immediate` | 14 | Missed | 80.7 (114) | 43.8 | ttft 16.7, gaps 2.6 | 189/1,129/3,231 | 89/127/141 | 11.80 | 18.5 | 51.3 |
| 8203 | `eplb` | 14 | Missed | 87.1 (116) | 43.8 | ttft 6.0, gaps 6.9 | 163/321/2,096 | 36/135/152 | 7.69 | 10.3 | 48.0 |

- With every seed, the default has a larger good share at 28 per core than either variant has at 14.
- This is not a ratio of capacities. The variants miss on latency while their nodes are about a third
  busy, and they were not run at other loads. The default itself misses on long contexts in two of four
  steps; a step has few such turns.
- The host delayed the machine during the last two rows: its vCPUs waited 210 s in total, against 2-20 s
  in the other runs. Without them, `eplb` is 91.2-94.0% good and the conventional system 89.6-90.8%.
- The variants miss for different reasons. The conventional system has three times the late first tokens
  of `eplb`, and `eplb` has slow gaps that the conventional system does not. A variant between the two
  beats both: see the next table.

`eplb+immediate+no-speculation` keeps pacing and parallel prefill. It ran once, on another machine with
the same CPU model:

| Seed | Load | SLO | Good % (turns) | Long % | Not good | First token | Gap | CPU ms | Waits | Frames |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8202 | 14 | Met | 96.3 (135) | 80.0 | ttft 3.7 | 161/256/903 | 76/126/127 | 6.83 | 18.7 | 52.9 |

The first table alone would have suggested twice the capacity. That was a wrong guess: `eplb` with every
mechanism on is not the best use of that placement. This variant is the one to beat, and both sides still
need a sweep to failure on a machine with VNNI.

### Turn time at 15 dialogues per core

Commit `e0252dd`. `DRAIN` was 90 for `naive`, 50 for `default` and 75 for `per-turn`. An unfinished turn
counts with its time so far. Those of `default` had all run for longer than its p95, which is therefore
exact; the others' p95 is a lower bound.

| Seed | Variant | Good % (turns) | Not good | First token | Gap | Turn p50/p95, s | Unfinished | CPU ms | Waits |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8101 | `naive` | 30.9 (149) | ttft 34.2, gaps 34.9 | 272/439/945 | 125/221/262 | 26.0/95.9 | 6 | 7.19 | 21.0 |
| 8101 | `default` | 98.7 (149) | ttft 1.3 | 128/233/321 | 0/116/131 | 10.2/36.5 | 1 | 5.73 | 9.4 |
| 8101 | `per-turn` | 45.0 (149) | ttft 29.5, gaps 5.4, busy 18.1, held_up 2.0 | 252/6,767/25,893 | 26/125/152 | 15.2/64.8 | 3 | 17.40 | 9.0 |
| 8102 | `naive` | 23.1 (130) | ttft 32.3, gaps 44.6 | 268/813/3,657 | 125/199/269 | 31.2/91.6 | 6 | 9.08 | 21.2 |
| 8102 | `default` | 94.6 (130) | ttft 5.4 | 136/305/2,891 | 0/115/126 | 12.0/41.4 | 1 | 6.19 | 9.7 |
| 8102 | `per-turn` | 45.4 (130) | ttft 37.7, gaps 2.3, busy 14.6 | 275/9,547/14,872 | 31/125/163 | 17.5/45.8 | 1 | 16.73 | 9.2 |
| 8103 | `naive` | 24.7 (158) | ttft 34.2, gaps 41.1 | 272/657/1,653 | 125/177/262 | 28.5/101.5 | 7 | 7.89 | 20.5 |

- `naive` and `per-turn` change only their own policies. Both keep speculation, pacing and parallel prefill.
- The p95 turn is a long reply, so decoding sets its time. The non-sticky policy decodes almost as fast
  as the default, and loses in the first token, whose p95 is 29-31 times as long.
- The rest of the third round did not fit in the machine's hour, so there are two pairs, not three.

## Earlier runs on one metro

`hot-experts.md` describes the VMs, the versions of the code, the columns and the verification. All runs
use `one-metro.toml` and the standard workload, with 90-100 s windows that end before its burst:

```sh
python -m benchmarks.policies VARIANT --topology scenarios/one-metro.toml --load 50 90 \
    --duration 100 --drain 10 --verify-fraction 0.05
```

No pair has three alternating runs. A step has 70-1,600 turns, so good shares are uncertain by 1-3 points.

### Placement and batching on one machine

Code 5, 1-core nodes. Each VM ran two variants, in the order shown.

| VM | Variant | Load | Steal % | Good % | Not good | First token | Gap | Turn, s | CPU ms | Frames |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 77 | `default` | 50 | 4 | 92.6 | ttft 7.0 | 153/420 | 92/120 | 15.6/44.7 | 4.58 | 23.4 |
| 77 | `default` | 90 | 1 | 77.0 | ttft 11.6, gaps 9.8, busy 1.2 | 159/1483 | 124/143 | 19.4/57.3 | 3.30 | 10.9 |
| 77 | `eplb` | 50 | 1 | 89.2 | ttft 8.6, gaps 2.2 | 182/526 | 118/140 | 20.3/57.1 | 5.16 | 40.6 |
| 77 | `eplb` | 90 | 0 | 55.2 | ttft 9.5, gaps 20.2, busy 12.9, held_up 2.0 | 196/1515 | 136/144 | 25.0/65.2 | 3.64 | 25.7 |
| 78 | `eplb` | 50 | 3 | 93.0 | ttft 7.0 | 173/427 | 106/128 | 17.7/49.1 | 3.99 | 43.9 |
| 78 | `eplb` | 90 | 3 | 87.3 | ttft 11.4 | 168/763 | 117/139 | 20.5/55.4 | 2.75 | 28.4 |
| 78 | `default` | 50 | 5 | 94.6 | ttft 5.4 | 137/335 | 80/115 | 13.2/41.3 | 3.49 | 25.4 |
| 78 | `default` | 90 | 4 | 90.0 | ttft 9.7 | 135/628 | 92/121 | 15.4/50.8 | 2.22 | 11.5 |
| 79 | `eplb+immediate` | 50 | 0 | 94.5 | ttft 5.5 | 154/302 | 87/116 | 15.2/44.0 | 3.72 | 54.1 |
| 79 | `eplb+immediate` | 90 | 0 | 90.5 | ttft 8.9 | 164/729 | 93/120 | 17.2/50.8 | 2.79 | 52.6 |
| 79 | `default` | 50 | 3 | 95.7 | ttft 4.3 | 129/265 | 72/112 | 12.7/36.6 | 3.28 | 27.4 |
| 79 | `default` | 90 | 1 | 91.2 | ttft 8.8 | 127/466 | 84/116 | 13.5/45.4 | 2.05 | 12.8 |
| 80 | `immediate` | 50 | 29 | 58.0 | ttft 21.9, gaps 19.3 | 206/664 | 99/143 | 18.3/54.3 | 3.46 | 37.7 |
| 80 | `immediate` | 90 | 18 | 63.2 | ttft 9.6, gaps 21.9, busy 2.5, error 1.0, held_up 1.8 | 182/1820 | 123/143 | 19.0/57.8 | 2.93 | 37.7 |
| 80 | `default` | 50 | 4 | 95.7 | ttft 4.3 | 132/269 | 77/114 | 12.4/39.5 | 3.32 | 27.5 |
| 80 | `default` | 90 | 0 | 91.3 | ttft 8.7 | 130/482 | 87/116 | 14.0/44.8 | 2.22 | 12.3 |
| 81 | `striped` | 50 | 0 | 92.7 | ttft 5.9, gaps 1.1 | 171/323 | 112/138 | 19.0/50.8 | 4.59 | 44.1 |
| 81 | `striped` | 90 | 0 | 90.4 | ttft 8.8 | 160/560 | 115/139 | 20.0/58.9 | 2.51 | 29.3 |
| 81 | `default` | 50 | 0 | 95.7 | ttft 4.3 | 127/247 | 78/113 | 12.6/42.6 | 3.67 | 25.1 |
| 81 | `default` | 90 | 1 | 91.5 | ttft 8.1 | 131/618 | 93/122 | 14.4/48.0 | 2.38 | 11.7 |
| 82 | `striped+no-layer-limit` | 50 | 0 | 93.0 | ttft 6.2 | 166/368 | 107/134 | 17.9/55.0 | 4.27 | 44.5 |
| 82 | `striped+no-layer-limit` | 90 | 0 | 76.1 | ttft 10.4, gaps 12.1, busy 1.2 | 179/1236 | 134/143 | 22.1/57.8 | 3.19 | 28.6 |
| 82 | `no-layer-limit` | 50 | 0 | 92.4 | ttft 7.6 | 110/349 | 56/128 | 10.9/37.9 | 3.54 | 17.8 |
| 82 | `no-layer-limit` | 90 | 0 | 85.2 | ttft 13.7, gaps 1.2 | 114/574 | 72/123 | 13.5/45.7 | 2.46 | 8.9 |
| 84 | `default` | 50 | 0 | 96.0 | ttft 4.0 | 124/263 | 64/112 | 11.2/38.8 | 3.05 | 23.8 |
| 84 | `default` | 90 | 1 | 91.5 | ttft 8.5 | 125/427 | 80/115 | 13.1/43.9 | 2.01 | 12.1 |
| 84 | `eplb+immediate` | 50 | 2 | 95.3 | ttft 4.7 | 158/296 | 88/120 | 16.2/45.2 | 3.84 | 53.4 |
| 84 | `eplb+immediate` | 90 | 0 | 90.5 | ttft 9.5 | 165/736 | 93/120 | 16.9/49.3 | 2.77 | 52.9 |

- **EPLB-style.** `immediate` suits it best here. On VMs 79 and 84 at load 90, the default has 26% less
  CPU per token, a quarter of the frames and a 22% shorter median turn, but only one more point of good
  turns. Both fail on the first token of long messages, which is attention on one core and does not
  depend on placement. With cohorts the EPLB-style policy loses 3 points on one VM and 22 on a slower one.
- **Striped.** On VM 81 the median gap is 112 against 78 ms at load 50, and 115 against 93 ms at 90.
- **Without `max_experts_per_layer`,** concentration halves the median gap (VM 82). It misses more first
  tokens, though: `cloud-e` becomes a home, and its users pay a 22 ms relay. That cause was not isolated.
- The `immediate` run on VM 80 had 18-29% steal and shows nothing.

### 2-core nodes on two machines

`double` gives each node the cores and memory of `two-metros.toml`. Traffic between the two VMs passes a
tunnel that costs CPU and delay per frame, so **this setting favours policies with few frames**.

| Code | Variant | Load | VM | Steal % | Good % | Not good | First token | Gap | CPU ms | Frames |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | `double+eplb+immediate` | 30 | 9+10 | 10 | 93.2 | ttft 4.1, gaps 2.7 | 168/287 | 97/140 | 3.97 | 53.0 |
| 3 | `double+eplb+immediate` | 50 | 9+10 | 12 | 47.8 | ttft 14.7, gaps 37.3 | 198/406 | 123/178 | 3.44 | 53.0 |
| 3 | `double+eplb+immediate` | 80 | 9+10 | 6 | 20.3 | ttft 7.4, gaps 40.5, busy 27.2, held_up 4.6 | 208/409 | 141/233 | 3.31 | 56.7 |
| 3 | `double+eplb+immediate` | 110 | 9+10 | 6 | 0.0 | ttft 2.3, gaps 13.6, busy 71.6, held_up 12.5 | 217/435 | 157/253 | 3.21 | 58.3 |
| 3 | `double+eplb` | 30 | 4+6 | 5 | 93.7 | ttft 3.6, gaps 2.7 | 162/262 | 123/143 | 3.66 | 40.1 |
| 3 | `double+eplb` | 50 | 4+6 | 3 | 64.6 | ttft 6.5, gaps 28.8 | 165/314 | 132/148 | 2.81 | 29.8 |
| 3 | `double+eplb` | 80 | 4+6 | 3 | 33.4 | ttft 6.1, gaps 60.4 | 168/376 | 143/167 | 2.12 | 19.0 |
| 3 | `double+eplb` | 110 | 4+6 | 1 | 35.8 | ttft 5.7, gaps 56.8, busy 1.3 | 173/318 | 144/180 | 1.79 | 15.5 |
| 3 | `double+immediate` | 50 | 13+14 | 4 | 96.2 | ttft 3.4 | 148/263 | 88/138 | 3.33 | 42.0 |
| 3 | `double+immediate` | 80 | 13+14 | 5 | 65.2 | ttft 5.8, gaps 14.1, busy 13.2, held_up 1.7 | 168/340 | 118/187 | 3.04 | 45.3 |
| 3 | `double+immediate` | 110 | 13+14 | 1 | 13.5 | ttft 2.8, gaps 19.3, busy 57.7, held_up 6.4 | 167/373 | 139/186 | 2.77 | 45.1 |
| 3 | `double+no-layer-limit` | 80 | 16+17 | 4 | 85.4 | ttft 4.1, gaps 10.5 | 115/274 | 75/145 | 1.98 | 6.6 |
| 3 | `double+no-layer-limit` | 110 | 16+17 | 8 | 57.8 | ttft 15.2, gaps 25.8 | 143/458 | 110/176 | 2.09 | 5.2 |
| 3 | `double+no-layer-limit` | 140 | 16+17 | 7 | 38.1 | ttft 12.0, gaps 40.7, busy 7.1, held_up 1.8 | 147/383 | 141/198 | 2.03 | 4.2 |
| 3 | `double+single-core-nodes` | 30 | 11+12 | 2 | 95.6 | ttft 4.4 | 140/276 | 65/113 | 4.37 | 33.5 |
| 3 | `double+single-core-nodes` | 50 | 11+12 | 13 | 68.6 | ttft 9.7, gaps 21.5 | 169/542 | 106/153 | 3.47 | 22.1 |
| 3 | `double+single-core-nodes` | 80 | 11+12 | 2 | 87.3 | ttft 7.8, gaps 4.4 | 152/630 | 107/144 | 2.54 | 12.4 |
| 3 | `double+single-core-nodes` | 110 | 11+12 | 4 | 49.8 | ttft 8.2, gaps 39.1, busy 2.3 | 174/718 | 140/188 | 2.19 | 9.0 |
| 3 | `double` | 50 | 1+2 | 5 | 96.2 | ttft 3.6 | 139/255 | 88/141 | 2.54 | 13.4 |
| 3 | `double` | 80 | 1+2 | 5 | 91.5 | ttft 5.0, gaps 3.5 | 140/296 | 104/144 | 1.94 | 8.0 |
| 3 | `double` | 110 | 1+2 | 5 | 58.2 | ttft 4.8, gaps 36.3 | 149/286 | 122/157 | 1.71 | 5.8 |
| 3 | `double` | 140 | 1+2 | 8 | 27.4 | ttft 6.1, gaps 64.4, busy 1.8 | 174/327 | 143/218 | 1.60 | 5.1 |
| 6 | `double+single-core-nodes` | 50 | 1+2 | 13 | 91.1 | ttft 8.9 | 173/472 | 95/120 | 3.31 | 25.3 |
| 6 | `double` | 50 | 11+12 | 5 | 95.0 | ttft 4.8 | 156/284 | 89/120 | 2.97 | 13.6 |

- The default passes at 50 per core. The EPLB-style policy narrowly fails at 30, and is far below at 50
  with either batching. The default's capacity here is between 50 and 80.
- `immediate` equals cohorts at 50, and refuses turns at 80.
- Two 1-core nodes cannot share a long prefill, and their smaller cohorts need 55-86% more frames. The
  code 6 pair exchanged the VMs. Both 1-core runs at load 50 had 13% steal; those at 80 and 110 did not.

### Turn time at equal load

Load 60, with no `--drain` limit, so that turns run to their end.

| Code | Variant | VM | Steal % | Good % | Not good | First token | Gap | Turn, s | CPU ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | `naive` | 3 | 0 | 0.0 | ttft 33.1, gaps 66.6 | 277/418 | 233/265 | 47.4/175.4 | 3.51 |
| 3 | `default` | 3 | 2 | 93.6 | ttft 5.7 | 127/370 | 80/112 | 15.6/51.7 | 2.68 |
| 3 | `per-turn` | 3 | 0 | 26.8 | ttft 8.6, stall 4.8, busy 49.4, error 2.2, held_up 8.3 | 198/3960 | 88/134 | 33.1/112.5 | 6.65 |
| 4 | `per-turn` | 5 | 0 | 39.8 | ttft 23.2, stall 2.9, busy 27.1, error 1.6, held_up 5.4 | 211/5110 | 82/120 | 20.5/67.3 | 4.53 |
| 4 | `default` | 5 | 1 | 94.6 | ttft 5.4 | 138/317 | 86/120 | 15.7/52.0 | 3.26 |

The non-sticky policy refused 27-49% of first attempts. A turn's time includes its retries, but turns
still unfinished 60 s after the window are not in it, which flatters both baselines.

### A failed first attempt: capacity searches

Code 2, one VM per variant. A search stops at the first load under 95% and bisects downward. With 1-core
nodes nearly every load is within noise of 95%, so it gave capacities from 0 to 30 that mean nothing.
The runner now measures fixed loads.

| Variant | Load | VM | Good % | Not good | First token | Gap | CPU ms | Frames |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `default` | 90 | 0 | 92.4 | ttft 7.4 | 138/466 | 89/128 | 2.20 | 16.0 |
| `default` | 45 | 0 | 92.4 | ttft 7.6 | 130/424 | 72/112 | 3.66 | 35.4 |
| `default` | 22 | 0 | 93.1 | ttft 6.9 | 118/435 | 56/111 | 4.36 | 33.9 |
| `default` | 11 | 0 | 97.3 | ttft 2.7 | 138/223 | 32/109 | 4.76 | 26.0 |
| `eplb` | 30 | 1 | 94.9 | ttft 5.1 | 167/302 | 95/130 | 5.73 | 57.2 |
| `eplb` | 15 | 1 | 94.4 | ttft 5.6 | 160/305 | 95/136 | 9.41 | 55.5 |
| `eplb+immediate` | 30 | 2 | 94.1 | ttft 5.1 | 154/277 | 83/128 | 5.37 | 58.0 |
| `eplb+immediate` | 15 | 2 | 95.8 | ttft 4.2 | 143/237 | 80/129 | 7.78 | 60.9 |
| `immediate` | 30 | 3 | 96.4 | ttft 3.6 | 132/263 | 66/112 | 4.83 | 34.8 |
| `immediate` | 60 | 3 | 94.0 | ttft 5.7 | 123/320 | 68/109 | 3.22 | 41.4 |
| `immediate` | 45 | 3 | 93.9 | ttft 6.1 | 121/397 | 64/96 | 3.32 | 36.0 |
| `striped` | 30 | 4 | 94.1 | ttft 5.1 | 165/307 | 86/130 | 5.33 | 57.4 |
| `striped` | 15 | 4 | 94.4 | ttft 5.6 | 155/323 | 88/130 | 8.60 | 62.6 |
| `no-layer-limit` | 120 | 5 | 85.8 | ttft 13.0, gaps 1.2 | 109/456 | 69/128 | 1.90 | 10.8 |
| `no-layer-limit` | 60 | 5 | 91.4 | ttft 8.6 | 96/340 | 53/120 | 2.44 | 19.8 |
| `no-layer-limit` | 30 | 5 | 91.6 | ttft 6.0, gaps 2.4 | 92/350 | 40/90 | 2.90 | 16.2 |
| `no-layer-limit` | 15 | 5 | 97.9 | gaps 2.1 | 82/214 | 32/85 | 3.38 | 14.5 |
| `striped+no-layer-limit` | 30 | 6 | 94.9 | ttft 4.4 | 168/274 | 90/132 | 5.36 | 55.1 |
| `striped+no-layer-limit` | 15 | 6 | 94.4 | ttft 5.6 | 146/291 | 80/129 | 7.51 | 58.8 |
