# Granite's throughput and latency

## Problem

On 8 cores, prefill and 32-stream decode should reach twice the fastest peer and a third of the
roofline. A decode pass reads nearly all 1.3 GB of weights, and passes 96 stage barriers. The engine
was tuned for `synthetic-small`, where many cohorts occupy the workers and no stage has to.

## Changes

On Zen 5, one cohort and dense slices sized by the worker count took decode from 274 to about 560
tokens/s, together with the spinning of [worker-wakeups.md](worker-wakeups.md). On 8 Zen 4 vCPUs the
workers were still busy for under half of the time. A temporary trace of every task showed why.
Milliseconds per pass of 32 streams, one run each; each row adds to the one above:

| Variant | Projection | Attention | Router | Experts | Head | Pass |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 9.7 | 33.1 | 8.1 | 32.7 | 7.3 | 91.0 |
| Attention slices by KV read time, without a minimum | 9.7 | 7.0 | 4.9 | 32.1 | 7.8 | 61.5 |
| **Dense slices without a minimum** | 8.1 | 6.6 | 4.3 | 29.9 | 5.5 | 54.5 |
| The second row with L1 instead of L2 prefetch | 10.0 | 9.5 | 4.8 | 36.9 | 9.0 | 70.3 |

Attention ran as **one** slice: its multiplications were estimated at 83 us, below the minimum slice,
and reading its KV took 1,340 us. The dense stages ran as four slices for the same reason.

Removing the minimum while keeping the old estimate could not be told from the chosen form (269 and
273 tokens/s, with L1 prefetch). Those two runs took 114 ms per pass, where the same code later took
70; the cause was not found. The estimate was corrected because it also decides whether idle workers
are woken.

Counting only the tokens that arrive while all streams run was rejected as a measure: the jitter
buffer holds 0.7 s of tokens and releases them at a reply's end. Decode is timed over whole turns,
which include 384 prompt tokens and the saves. Accepted drafts were 2-4% of the tokens.

## Result

    PYTHON -m benchmarks.granite.export_gguf ibm-granite/granite-3.1-1b-a400m-instruct granite-F16.gguf
    llama-quantize granite-F16.gguf granite-Q8_0.gguf Q8_0
    taskset -c 0-7 python -m benchmarks.granite.throughput --transformers-python PYTHON --gguf granite-Q8_0.gguf

Tokens/s on 8 vCPUs of a shared Zen 4 virtual machine, in alternating runs. All 148 dialogues equal
the reference. A star marks a run during which another job loaded the same CPUs for part of the time.

| Server | Prefill, 512 | Prefill, 2,048 | Decode, 32 streams |
| --- | --- | --- | --- |
| Roofline | 2,580, 2,920, 3,022\*, 2,999 | 2,353, 2,663, 2,756\*, 2,735 | 1,323, 1,268, 1,481\*, 1,799 |
| stickymoe | 1,369, 1,318\*, 1,022\*, 1,405 | 1,262, 1,222\*, 961\*, 1,398 | 473, 305\*, 305\*, 516 |
| Fraction of the roofline | 53%, 45%, 34%, 47% | 54%, 46%, 35%, 51% | 36%, **24%, 21%, 29%** |
| transformers 5.27.1, bfloat16 | 252, 227, 94\* | 219, 202, 295\* | 40, 62, 78\* |
| llama.cpp 9222, Q8_0 | 82, 76, 119 | 81, 75, 96 | 36, 30, 32 |

The slowest run is over three times the peers' fastest in every column. **Decode reached a third of
its roofline in only one of two undisturbed runs.** The roofline follows the memory bandwidth, which
was 59-84 GB/s, and decode does not follow it in proportion. Any other process on a worker's CPU
delays every barrier.

The peers' settings came from short trials on 2 to 4 CPUs. transformers decoded 62 tokens/s with
`bfloat16:grouped_mm`, 39 with `bfloat16:eager` and 19 with `float32:grouped_mm`. llama.cpp decoded 18
with Q8_0, 7 with Q4_0 and 5 with F16. **conda-forge's llama.cpp uses SSE3 only**, so it says little
about a native build, which was not measured. It has no converter either; the exported file was
checked only by one sensible completion.

## What limits decode

The expert stage takes 30 of the 54 ms, and its tasks would take 18 if they filled all workers. A layer
has 16 tasks of two experts each, in index order, and the longest takes 0.9 of the stage's 1.25 ms.
Each dense slice also reads its whole matrix. Not built: one task per expert, longest first, and dense
slices by output channel.

## Across emulated sites

    taskset -c 0-7 python -m benchmarks.granite.latency --reply-tokens 48

`granite-metro.toml`, with 29-41 new prompt tokens per turn. The three seeds ran at the same time, on
separate CPUs. Seed 1 reached a time limit before its `off` run ended; the 64 dialogues of the other
two equal the reference. Traffic is all bytes on the expert channels per prompt or reply token.

| Streams | `speculation` | Median first token, ms | Mean gap, ms | p95 gap, ms | Tokens per pass | Traffic, kB |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `auto` | 192, 216, 200 | 84, 87, 83 | 128, 133, 133 | 1.01-1.02 | 148-150 |
| 1 | `off` | 209, 199 | 83, 82 | 122, 119 | 1 | 148-149 |
| 12 | `auto` | 506, 383, 379 | 115, 114, 108 | 164, 163, 167 | 1.09-1.11 | 93-96 |
| 12 | `off` | 442, 414 | 117, 125 | 157, 174 | 1 | 90-108 |

Two earlier, unverified rounds with 64-token replies had mean gaps (`auto` against `off`) of 79 and 82
against 84 and 82 ms for one stream, and 110 and 114 against 118 and 108 for twelve. Prompt lookup
therefore gains nothing measurable for one stream on these messages, and about 4% (-6% to 13%) for
twelve. A token waits for remote experts at 15 to 20 of its 24 layers. One stream's traffic was
112 kB per token in the earlier rounds, on an earlier commit; the difference is unexplained.

In `python -m benchmarks.granite.failover`, on 4 shared CPUs, the new home rebuilt 209 tokens, sent its
first token after 978 ms, and recalled both facts of the first turn. All replies equal the NumPy
reference.

## Slices by KV head and by output channel

`python -m benchmarks.step_loop` on 6 vCPUs of a busy Zen 5 machine, in three alternating runs. Granite has 3,100 tokens of context, 1,792 of them in one of four shared
prefixes. `synthetic-large` has 31,000 (`--draft-threshold 0.15`), and its passes include a prefill of one row. Milliseconds; each column adds to the one before.

| Case | Before | Attention by KV head, and 24 expert jobs | Projections by head and channel, and a KV slot per draft row |
| --- | --- | --- | --- |
| Granite, one stream | 14.9, 15.6, 15.4 | 17.1, 12.8, 10.3 | 10.8, 10.3, 12.8 |
| Granite, 20 streams | 42.0, 42.5, 49.9 | 33.1, 44.6, 28.6 | 34.7, 35.6, 48.0 |
| Granite, a prefill of 256 | 154, 161, 156 | 274, 143, 156 | 153, 147, 150 |
| `synthetic-large`, one stream with 5-6 drafts | 107, 111, 111 | 32.6, 34.8, 28.4 | 25.9, 25.2, 24.7 |
| The same, its attention in core-ms | 81, 83, 79 (5.3 drafts) | 118, 122, 107 (6.2) | 100, 99, 95 (6.2) |
| `synthetic-large`, a prefill of 64 | 133, 159, 259 | 145, 139, 125 | 124, 130, 144 |

The machine's other load moved the memory-bound cases by up to a half, so only the one-stream rows resolve a change. Dividing the projections gained nothing measurable at 20 streams,
where a core of this CPU reads a matrix from L3 in less time than it multiplies. Branches that share a tile gained 1.2 times, not the prototype's 1.3-1.7.

- **A shared prefix gains less than expected.** On one thread, five sequences took 56 ns per position without sharing, 46 with shared blocks that L3 holds, and 43 when each KV head's
  prefix stays in L2. The floor is about 30, because a row of Granite fills half a tile. Pairing two sequences in a tile would save an estimated 8 more; a draft row fills it for nothing.
- **Drafts were off on a home that holds every expert.** A row was charged for reading its eight experts on one core, 28 ms, on top of a threshold of 0.5. It now costs what one
  row per sequence adds to the cohort's pass, which gives a threshold of about 0.25. [Offline](draft-prediction.md#large-vocabularies), 0.3 gave 1.36 tokens per pass.
  On the support workload the cloud home had 1.02-1.19 before. At 15 dialogues per core it then had 1.73, and was 98.9% good and on time, in one short run without a control at that load.
  Replies that are forced to a length may repeat themselves, which flatters prompt lookup.
- Not built: skipping zero weights, which gained 1.12 times in a 6,144-token prefill, lost on `synthetic-large`, and needs a second value pass for VNNI only. Merging prefill into decode passes
  would save one read of the experts per turn, an estimated 6% of a turn, and delay its first token by half a pass. The output head is still read whole by each slice. A prefill's workers
  spin for a sixth of its time; starting the largest expert jobs first was tried only on overloaded CPUs, which resolved nothing.

## One stream

A token reads 428 MB: 302 of experts, 76 of projections and 50 of the output head. One worker read the whole head, and short stages woke no other worker, although those were spinning.
The head is now divided by vocabulary for up to 16 rows, and with large experts every task wakes a worker. The two changes were not measured apart.

Milliseconds per token on 8 vCPUs of an otherwise idle virtual machine, in three alternating rounds. The servers were measured with the one-stream row of `aiperf_rows.py`.

| | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| Roofline, at 92, 85 and 68 GB/s | 4.7 | 5.0 | 6.3 |
| **stickymoe** | 8.1 | 8.1 | 9.6 |
| 3673ff9 | 15.0 | 12.9 | 12.6 |
| conda-forge's llama.cpp, Q8_0 | 20.7 | 15.6 | 14.3 |
| llama.cpp's time over stickymoe's | 2.6 | **1.9** | **1.5** |
| A pass of `benchmarks.step_loop`, without drafts: now, and 3673ff9 | 9.3, 16.4 | 8.5, 12.9 | 9.8, 15.0 |

**Twice llama.cpp was reached in one round of three.** The stream runs at 58-66% of its roofline, and the workers spin for a fifth of a pass.
Not built: prefetching the next projections while they spin, which would hide at most their 0.9 ms.
