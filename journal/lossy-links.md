# Lossy links: duplicate responses

## Problem

A lost packet delays its frame by two round trips. At 1% loss a response of 45 rows has eight packets
and is late 8% of the time, and a prefill chunk's far more often. Eight connections per peer had
removed head-of-line blocking ([hot-experts.md](hot-experts.md)), but not a frame's own delay.

## Choice

On a link with 0.25% loss or more, a node sends a response on a second connection too, if the
expected delay from loss exceeds the copy's CPU and serialization time. The first copy counts.
Request ids start at a random value, because a copy may reach the home's next process. A hedge now
waits three latencies instead of two: it could not overtake a retransmission.

## Under load

`python -m benchmarks.policies lossy --topology scenarios/one-metro.toml --load 90 --duration 100`
gives one row. These ran in this order on one 8-vCPU VM and one population, with 40 s lead-ins and
520-590 turns each; 625 of 6,455 turns were verified, with no violation. The control shows that the
load is about 100% of this VM's capacity, not 80%. Responses were not yet bit-packed.

| Variant | Good % | First token p50/p95, ms | Decode pass, ms | Hedges | CPU ms per token |
| --- | --- | --- | --- | --- | --- |
| Before | 92.5 | 160/326 | 117 | 14,100 | 2.15 |
| Duplicates, later hedges | 92.9 | 154/327 | 112 | 561 | 2.12 |
| The same without added loss | 94.4 | 142/293 | 103 | 92 | 2.10 |
| Before | 91.0 | 169/366 | 111 | 14,815 | 2.19 |
| Duplicates, later hedges | 92.7 | 161/352 | 108 | 614 | 2.23 |
| Before | 90.4 | 171/355 | 111 | 13,719 | 2.27 |
| Duplicates, later hedges | 89.8 | 159/371 | 111 | 527 | 2.22 |

The median first token gains 6-12 ms, for 15-22% more bytes. **The good share and the p95 do not
change beyond noise.** Cohorts were small, so only a tenth of the responses were duplicated.

## Each option alone

First-token times in ms (p50/p90 of 30-36 turns) after 5,000 tokens of history, beside 250 streams,
with bit-packed responses. The options alternated three times on one running cluster. Replies were
not verified.

| Option | 50-token message | 200 | 700 | Decode pass | Socket time, % of a core |
| --- | --- | --- | --- | --- | --- |
| No duplicates | 137/168 | 173/196 | 239/272 | 119-120 | 17 |
| **Duplicate responses** | 130/156 | 157/188 | 229/271 | 116-122 | 18-21 |
| + duplicate requests, dropped by id | 122/146 | 159/180 | 223/272 | 118-122 | 19-21 |
| + no requests on the connection of KV streams | 131/145 | 153/181 | 220/267 | 118-121 | 20-22 |

The last two gain at most 10 ms, about the noise, and were not kept.

## Wrong guesses and options not built

- Duplicates were expected to take about 17 ms off a decode pass. That was computed for 60 rows of
  32-bit sums. With about 25 rows of packed sums, no gain was measured.
- Datagrams would not help by themselves: a lost fragment still has to be detected and sent again.
  With parity fragments they would cost fewer bytes than duplicates, but more frames, which are the
  larger CPU cost. All of the loss costs about 3 points of good turns here, which bounds their gain.

## Measured again, at full length

Commit 1dfb0a1, `one-metro.toml`, 300 s windows, seed 104857. Each row is one run on its own 8-vCPU
Zen 5 VM. Every reply was verified (3,007, 3,112 and 4,028 turns), with no violation.

| Loss | Per core | Good | Long contexts | First token p50/p95/p99, ms | Good, messages of 513-2,048 tokens | CPU ms per token |
| --- | --- | --- | --- | --- | --- | --- |
| The scenario's | 90 | 98.7% | 94.4% | 122/204/307 | 93.7% | 1.79 |
| 1% on every link | 90 | 97.0% | 87.3% | 137/248/509 | 76.6% | 1.97 |
| 1% on every link | 116 | 96.6% | 87.2% | 142/263/1,232 | 75.6% | 1.69 |

The SLO is met with loss. Every miss with loss was a late first token, mostly of a long message.

## On two metros, at 80% of the capacity

Commit cd420c9 on five sets of the [split Zen 5 machines](capacity-on-vms.md#second-round), at 176 dialogues per core,
with 200-300 s windows. Every reply was verified.

| Population | Good | Late first token | Slow gaps | First token p50/p95/p99, ms | Pass, ms | CPU ms per token |
| --- | --- | --- | --- | --- | --- | --- |
| Fresh | 97.5% | 2.2% | 0.2% | 147/240/391 | 158 | 1.15 |
| After a restart | 92.9% | 4.5% | 2.6% | 166/292/1,172 | 176 | 1.35 |
| After a restart | 92.1% | 5.2% | 2.7% | 168/304/1,606 | 180 | 1.32 |
| After a restart | **82.0%** | 9.9% | 6.6% | 181/377/1,329 | 187 | 1.26 |
| After a restart | **81.9%** | 8.7% | 8.4% | 173/388/1,539 | 183 | 1.23 |

The first run is one point below a run without loss at this load, so datagrams could gain little there. The last
two sets lost up to 0.8 and 1.1 CPUs per machine to steal around those runs. Loss and steal both lengthen every layer's
wait, and the SLO has room for only one of them. At 3021b91 and 152 per core such a set was 58.9% good.
