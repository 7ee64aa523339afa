# How far the kernels are from their limits under load

## Problem

[200,000 dialogues](172-nodes.md) need a fifth less CPU time per token. Attention and experts are two thirds of it, and their arithmetic and memory times
[seemed to add](worker-profile.md) rather than overlap. **They give 2-8% of decode attention, not a fifth.**

## Method

A Zen 5 VM without performance counters, beside a load that moved between 13 and 75. Every variant was imported into one process and ran in random order, with a checksum of its
outputs. A ratio is the median of 250-3,000 pairs. The mix has log-normal contexts with a mean of 5,600, 3.45 rows per sequence, four sequences per call and runs of three blocks in a 2.4 GB
pool. Before each call, a read of 1.4 MB of experts emptied L2, as in a node. Two copies of one build differed by 1-2%, and once by 4%.

A register-only loop of the same 200 vector operations ran between the samples, and showed the state of the core: 20-22 ns alone, and 33-40 ns presumably beside a busy SMT sibling.
Which state a run gets cannot be chosen.

## Roofline

Nanoseconds for one row's four heads over 32 positions. A position costs a 32nd of this; the core ran at about 2.7 GHz.

| | Alone | Busy sibling |
| --- | --- | --- |
| 116 operations on two multiplier pipes, among 200: 58 cycles, or 1.8 per position | 20-22 | 33-40 |
| The two generated loops, in assembly, with operands in L1 or L2 | 23 (scores 11, values 12) | 44-59 |
| The kernel on cached KV | 26-31 | 67-75 |
| The kernel on the cold mix, before these changes | 42-52 | 80-115 |
| Reading the mix's KV with no arithmetic | About 27 | About 27 |

On 20 VMs at 145 per core, decode took about 62 of CPU time and prefill 49. **So the VMs are mostly bound by a shared core, not by memory:** free memory would save a fifth of decode
attention at most. Beside a busy sibling, four cold rows took 75 against 70 for cached ones. The times add only for one or two rows, or on an idle core.

Experts with about four rows each took 7.9 µs cold. Their arithmetic alone was 0.49 of that, and a plain read of their weights 0.79.

## What was kept

Scores moved more lines between L1 and L2 than the KV did: by count, 19 per row and group against 5. They were also cold after every expert call, and in 4 KB pages.

| Change | Mix | 1 row | Prefill |
| --- | --- | --- | --- |
| Always prefetching scores, four groups ahead | 0.93-1.00 | 0.98 | 0.98-1.01 |
| With it: one copy of the log scales for all tiles, weights in a ring in L1, sums reduced once, a wrapping subtraction (not timed apart) | 0.94-0.99 | 1.02 | 0.98-1.01 |
| The workspace in one arena of huge pages, alone | 0.95-0.97 | | 0.98-1.00 |
| Pacing by an exact credit, which LLVM does not unroll, alone | 0.98-0.99 | 0.99 | 0.99 |
| Segments of 256 bytes instead of 512, alone | 0.99 | 0.96 | 1.00 |
| **All, against 0cbcfc0,** in six runs | **0.93, 0.95, 0.95, 0.98, 0.98, 1.00** | | 1.00 |

The 0.98 of the last run came from a nearly idle machine. Prefetching the first weights of both projections, and the KV lines of 28 rows instead of 4, saves about 1 µs per slice.
Compiled for AVX2, the mix took 0.94-0.99, one row 1.01 and prefill 0.97-0.98. Granite's decode attention took 0.97-0.98 and its prefill 1.01; that was 1.03 while a separate
function reduced the sums. No Zen 3 or Zen 4 CPU was measured.

## What failed

| Trial | Time |
| --- | --- |
| [Two groups per iteration](patches/attention-group-pairs.patch), about 8% fewer instructions | 1.00-1.01; 1.05 for one row. Sharing the queries' broadcasts spilled: 1.03 |
| Ordering the assembly by hand, so that dependent operations are far apart | 0.96 for values and 0.97 for scores, and 0.91 with the scores pipelined across groups. Not built: LLVM chooses the order |
| Biased sums and one FMA instead of a conversion and a product | 0.98-0.99 |
| A wrapping subtraction in the score pass too | 1.00 |
| No scaled minima, an inexact upper bound | 0.98-0.99 |
| Priming the TLB for a whole sequence at once, by prefetches or loads | 0.98-1.02 |
| Loads instead of repeated prefetches, to bound the lines in flight | 1.03-1.06; 1.09-1.17 for one row |
| A branchless stream without repeats; the same, non-temporal | 1.03; 1.08 |
| Six tiles per read | 0.99-1.02; 0.97 for five rows |
| Experts: four words per iteration, with fewer scalar instructions and prefetches | 1.01-1.02 |
| Experts: SwiGLU on 64 lanes; also the row maximum; also tiles of 5 and 6 rows | 1.00; 0.98; 0.98 |
| Experts: priming the first one's weights | 1.00 |
| Experts: a lead of 6 or 16 KB, a repeat at 2 KB, a first prefetch into L2, or continuing into the next expert during SwiGLU | No gain |

Counted, not built: skipping the weights' high bytes, which are mostly 0. Listing the exceptions takes as many instructions as it saves.

**Wrong guesses.**

- **That page walks could be hidden.** The guest's pool and weights are in huge pages, but the host's seem not to be: a dependent load takes 210 ns in 128 MB and 360 in 2 GB. The first prefetch
  of a page stalls for 4-12% of the kernel. Touching all pages at once removed that stall from the profile, and cost as much itself.
- **That small score buffers would gain 12%.** That ablation reused one buffer, so its weights were mostly 0, and [zeros multiply faster](prefill-attention.md#second-round-on-zen-5). It gained 7% even in prefill.
- **That the instruction count matters beside a sibling.** Removing scalar instructions gained nothing, in attention or in experts. Only vector operations count, and the specification fixes those.

## What stands in the way

Alone, the kernel is within 1.3 times of its multiplier pipes on cached KV. Less attention time needs fewer rows per token (1.8 on the VMs), or another softmax, which would change every saved reply.
Experts are within 1.3 times of a plain read, so they need more rows per request.
