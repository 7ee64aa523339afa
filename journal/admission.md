# One admission model

## Problem

At full size, a quarter of the turns were refused or held up while a quarter of the CPU was idle. [Four controllers](overload.md)
with about 47 constants decided that. They read paced token gaps as load, and kept a margin and a holdoff after an overload. A lease covered all of
`max_tokens`, so a large value alone had 37-65% of the turns refused. A large turn could starve behind long replies.

## Design

`capacity/admission.py` has no I/O and no clock, and the whole has 19 constants. [The manual](../docs/limits.md#overload) has its rules.

**A pause needed no change to the step loop.** A sequence ends where its blocks end, and Python raises that length while it runs.
If it cannot, the turn releases its lease and later starts another sequence from the tokens so far. A failed load, a failed prefill peer and
forced tokens take the same path. In a stress run with nine clients on 18 blocks, 94 preemptions and 76 aborts changed none of 247 replies.

**Forced tokens** are checked by a sequence that only computes KV, and samples its last rows. With every expert local, on two CPUs,
400 tokens took 56 ms instead of 130, and 2,000 after a context of 24,000 took 1.0 s instead of 1.8. With remote experts it is one pipelined
prefill instead of a pass for every two tokens.

| Rejected | Why |
| --- | --- |
| Queueing for KV memory up to a predicted wait | In a memory-bound overload every turn would wait 8 s, and none would be good. Memory refuses at 95%, and only the turn that crosses that limit waits |
| Holding all memory for the oldest waiting turn | It closes the node for as long as the longest reply runs. After 8 s others pass it, and it later preempts them |
| Exempting the oldest refusals from the prefill limit at the node's rate of admissions | Warm turns would earn the credits, and a site loss would queue every rebuild. Each prefill queue earns its own |
| One prefill queue, round robin by tenant | A started prefill is not preempted, so a rebuild would wait for another tenant's 30,000 tokens. Tenants' queues run side by side |

## Choosing the limits

Six one-core Zen nodes in one metro, 130 dialogues per core, and a surge of 3.75 times for 80 s with clients that give up after 10 s
(`python -m benchmarks.overload`). A second tenant sends one 60-token turn per second. **One run each,** in pairs side by side; 1% of the replies were verified.
The last column replays the samples of one run of `noisy-small-metro.toml` at 115 per core, which is no overload.

| Gap, utilization, means | Good/s, second half | Tokens/s | Slow gaps | Refused | `busy` p99, ms | Second tenant good | Noisy: time over the limit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8a7cc97 | 9.8 | 3,650 | 10.5% | 11% | 55 | 61% | |
| 110 ms, 0.7, 2 s (the design) | 9.4 | 3,591 | 8.3% | 21% | 52 | 80% | 2.4% |
| 110 ms, 0.8, the lower of 2 s and 10 s | 7.7 | 3,607 | 16.9% | 15% | 38 | 48% | 0.1% |
| **95 ms, 0.8, 10 s** | 9.2 | 3,515 | 10.3% | 18% | 58 | 57% | 0.7% |
| The same; clients retry for ever | 9.6 | 3,614 | 7.1% | 13% | 112 | 62% | |
| 95 ms, 0.72, 10 s | 10.2 | 3,312 | 1.0% | 28% | 76 | 90% | 2.9% at 0.75, 4.4% at 0.7 |

No run had a 503 or a violation. **On quiet machines the new model serves no more good turns than the old controllers.**

- **The design's 0.7 over 2 s refused 2.5% of the turns on noisy machines,** with half of the CPU idle. A stalled worker counts as busy.
- **Wrong guess: requiring both a short and a long mean only removes false refusals.** It also admits in every dip of the short one, which
  holds the node above its limit.
- **No one limit suits both cases.** Overload is best at 0.72, and noisy machines need 0.8 to stay under 1% refused. So the limit is 0.8, and a tenth
  lower for large tenants while a small one is active. That is about the last row. The rule itself was only simulated.
  Its price is that row's refusals for the large tenants of a noisy cluster. The time that a pass queues at its own home might separate the two cases.

## Simulation

`python -m benchmarks.admission_simulation` runs the real code on twelve rough models of those nodes, with three seeds. It does not reproduce
the collapses at full size, which needed handover and slow-site marks. The control is 94.8% good.

| 60 s of | Good, 120-180 s later: clients give up | They retry for ever |
| --- | --- | --- |
| A surge of 3.75 times | 93.7% | 69.1% |
| A straggler | 94.6% | 94.4% |
| A lost node | 94.3% | 94.5% |
| A network three times slower, which refused nothing | 94.7% | 94.7% |
| Lost caches on two nodes, which later turns still rebuild | 92.1% | 92.2% |

With one limit for all turns, good turns in the surge fall from 26 to 17 a second. The lower limit for large tenants raises a small tenant's good turns from 70% to 95%.

## Event loops

With 600 clients without think time on seven nodes that shared two CPUs, the event loops were the bottleneck, and no pass was slow. So
a mean delay of 100 ms also counts as saturation, and the turn log's timeout allows for it. Most 503s had [another cause](bugs/late-index-writer.md).
4,000 first turns at once on six nodes that shared two CPUs got 2,007 replies and 1,993 `busy`, though only after 27 s at the median.

## Machines that stall

On 43 sites at 145 per core, 0.1% of the turns were good and 8% refused: the workers were 55% busy, so no node counted as saturated.
Queueing had risen all the same, from 11% of a pass to 19%, for 7% more tokens. Good turns by a site's time per token, at no more than 2.3 tokens per pass, in a later run:

| ms per token | 66 | 84 | 97 | 102 | 107 | 118 | 127 | 157 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Queues, ms of a pass | 10 | 16 | 23 | 28 | 31 | 40 | 49 | 81 |
| Good, % | 95 | 87 | 82 | 72 | 60 | 37 | 23 | 5 |

So a node also counts as busy once a tenth of its passes is spent in queues, at home and at peers. A slow network has no such queues, and still refuses nothing.

**First version: 100 ms at any utilization.** Six one-core nodes, three alternating runs of 20 s each. Good turns per window:

| Stalls, dialogues per core | Before | First version | Refused, % |
| --- | --- | --- | --- |
| 1.3 times the usual, 60 | 31, 15, 20 | **13, 6, 14** | 40-46 |
| The same, 100 | 0, 9, 1 | 20, 12, 22 | 49-60 |
| The same, 170 | 3, 3, 2 | 18, 21, 28 | 58-62 |
| None, 220 | 108, 42, 68 | 88, 86, 104 | 43-52 |

It kept the good turns of an overload, but lost some at 60, where stalls alone make a pass nearly that slow. Stalls count as queueing too. Hence two corrections: the limit
rises from 95 ms at 80% utilization to 110 ms at 50%, and queueing counts only up to twice the cost of the node's own turns. That limit was [raised later](variants.md#decisions).

**With both, on 43 sites of two nodes** (Zen 5, 5-8% steal at the median machine), one window each. The run at 145 followed a site's loss on the same population.

| Dialogues per core | Good | Good turns/s | Refused | 503 | Pass, ms | Refusal, ms: half / 90% / 99% |
| --- | --- | --- | --- | --- | --- | --- |
| 110 | 96.3% | 630 | 0.2% | 0 | 149 | 62 / 119 / 188 |
| 145 | 86.5% | 738 | 3.0% | 0 | 169 | 75 / 143 / 464 |
| 217 | 59.9% | 766 | 19.9% | 0 | 208 | 86 / 218 / 595 |

Good turns per second no longer fall. There was no control, and the build has other changes too. **A refusal misses its 100 ms at p99:** it needs a relay and a quorum read,
which already take 62 ms at the median. At 145, the turns that entered at five sites had two thirds of the refusals. Whether they would have been good is not known.

**On six one-core nodes,** one run each, while other processes took 15-42% of their CPUs:

| Case | Result |
| --- | --- |
| A surge of 3.75 times from 110 per core; clients give up after 10 s | 6.0 good turns/s before, 11.3 during, 10.5 in the second half. `busy` p99 56 ms, no 503. The small tenant: 63 of 66 good |
| Half of the idle users within 5 s, at 100 per core (`push.toml`) | 108 of the 116 running replies stayed good. The last woken user was served 67 s after the push, and 17% of the CPU time was idle. 30-60 s after it, **74%** were good |
| 120 per core: dialogue API; chat | 92.5%; **87.7%** good, with 2.7%; 5.4% refused, at 1.545; 1.565 CPU ms per token. Neither rebuilt a cache. 8% of the CPU time was idle, so this was over capacity |

While retries fill a node up to their limit of 0.9, its load varies by more than the remaining tenth, and 5-30% of first attempts are refused. A wider step for small nodes was not tried.

## Tuned constants

Module-level numbers in admission, selection, moves, drains and the slow-node detection: 125 in 8a7cc97, and 66 now. Without the 11 of drains, committed load and the slow node's limiter,
which did not change, 114 and 55. Batching, speculation and the planning of prefills are not counted.

## Stragglers

`python -m benchmarks.stragglers` ran once, on `paired-metro.toml` with one-core nodes at 120 per core, while other processes took a third of the CPUs. **That decides nothing:** the control
was 69% good. Mild, severe, intermittent and moving stragglers, in this order on one population, were 63%, 56%, 51% and 29% good. Moving ones cost the most, and deserve a quiet run first.

## Chat against the dialogue API, on a quiet machine

`benchmarks.noisy_run --steal-scale 0 --dialogues-per-core 120`, one run of each side by side, on twelve one-core Zen 5 nodes with 1,463 turns. The nodes were 58% busy
on average, and the busiest about 70%. Their capacity was not measured, so this may be under 80% of it.

| API | Good | On time | Rebuilt caches | CPU ms per token |
| --- | --- | --- | --- | --- |
| Dialogue | 97.3% | 80.3% | 0 | 1.70 |
| Chat completions | 97.5% | 79.4% | 0 | 1.73 |
