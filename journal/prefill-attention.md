# Prefill attention

## Problem

Prefill attention bounds long first turns, rebuilds and verification. The design's estimate of its
roofline is 4 Gscore/s per core, and the target is half of that. The method and its noise are in
[register-tiles.md](register-tiles.md).

## Second round on Zen 5

`python benchmarks/kernels.py --threads N --repeats 15 --duration-s 0.05`, three runs:

| Threads | Gscore/s per thread | Fraction of the `vpdpbusd` roofline |
| --- | --- | --- |
| 4 | 4.15, 4.29, 4.72 | 62%, 64%, 70% |
| 1 | 4.07, 3.70, 5.57 | 74%, 58%, 80% |

Four queries over 32 positions take 84 vector operations in the score pass and 116 in the value pass.
116 of them need one of the two multiplier pipes, which is 58 cycles, or 19 ns at 3.05 GHz. The
generated loops, copied into an assembly benchmark, took in ns per group:

| Condition | Score pass | Value pass |
| --- | --- | --- |
| Zeros | 10.5 | 12 |
| Random data | 11.3 | 14.6 |
| A slow vCPU, presumably beside a busy SMT sibling | 20 | 25 |

Operands in L1 instead of L2 changed nothing. **The loops are near the limit of the vector pipes, and
the specification leaves few operations to remove.** On
[mixed workloads](register-tiles.md#mixed-workloads-on-zen-5):

| Variant | Time |
| --- | --- |
| **Streaming heads above 640 KB instead of 896 KB** | 0.95 at 24,000 positions |
| Streaming every head | 1.03-1.06, and 0.94-0.96 at 24,000 |
| Never assuming that the previous slice left the head cached | 1.02-1.04, and 0.99-1.02 with experts between slices |
| Accumulators biased by 1.5 * 2**23, so that one exact FMA converts and scales them (6 fewer operations) | 1.00 |
| The same, widening key scales with one permutation (8 fewer) | 1.00 |
| No minimum of the scaled scores, an inexact upper bound for finding it per block | 0.98 |

Skipping zeros cannot help. On a 4,096-token prompt of English and random ASCII, 5% of the weights
were 0 and 21% had a nonzero high byte. Of the runs of 8 positions, 99.96% had a nonzero weight for a
query, and 99% a nonzero high byte for one of a tile's queries.

A tile also has about 230 ns of fixed cost, which is 4% at context 5,600. Its profile is flat: the
largest part, the reduction of minima, is a sixth.

## Result on Zen 4

The [three runs](decode-attention.md#result-on-zen-4) gave 1.66, 2.12 and 2.33 Gscore/s. The two
rooflines disagree on the target:

| Roofline | Fraction |
| --- | --- |
| The benchmark's: 58 MACs per score, at the `vpdpbusd` rate of the same run | 68%, 79%, 85% |
| The same without the 10 MACs for scales and the denominator | 56%, 65%, 70% |
| The design's estimate, 4 Gscore/s | **42%**, 53%, 58% |

This core peaks at about 160 GMAC/s, or 2.8 Gscore/s, so it cannot reach the design's estimate.

## The value pass, second version

- The pass was bound by broadcast loads. The VNNI lowering now multiplies the low and the high bytes of
  the weights separately, so values need no sign extension. That changed the KV block layout.
- Scores become weights between the products, two groups ahead and in one basic block, so the vector
  pipes that cannot multiply have work too.
- Once a KV head is in L2, tiles run alone and prefetch nothing.

A cached row then took 1.26 ns per position on Zen 5, which is 3.2 Gscore/s. The gain of each change
was not recorded, nor why byte planes and fusion won here after they had tied in the trials below.

## First result, on Zen 5

`python benchmarks/kernels.py --filter 'prefill attention'`, `synthetic-small`, context 5,600:
2.25 Gscore/s. Medians of other runs ranged from 1.7 to 2.8 with the machine's load, and from 1.2 to
1.5 with 24 threads beside other jobs.

Four queries over 32 positions take about 224 vector instructions, 96 of them dot products. They ran
in 45 ns in the best run, of which the dot products alone need about 21.

## Options

Each change alone, as a ratio of time. Some are upper bounds that would not be exact or general.

| Variant | Time |
| --- | --- |
| **`vpdpwssd` on 15-bit weights, unrolled** | 1.00 |
| `vpdpbusd` on the high and low weight bytes, not unrolled | 1.00 |
| No software prefetch | 1.05 |
| `head_dim` as a compile-time constant | 0.99 |
| No clamp and no lane permutation when narrowing scores | 0.97 |
| Weights and values fused per group | 1.09 |
| Fused, with the weights one group ahead | 0.98 |
| No prefetch, constant `head_dim`, no clamp, fused one group ahead | 0.98 |

The wrong guess was that the loop is bound by instruction count: `vpdpwssd` with embedded broadcasts
removed about a fifth of the instructions and gained nothing. The results fit a limit in the vector
pipes. `vpdpwssd` stays because it needs no byte shuffle, and half the multiplications in the
portable lowering.

In a standalone loop of 16 dot products, 128-bit weight broadcasts without sign extension took
2.7 ns against 3.5 ns for the current form. Exact results would need an extra shift and a zero-point
correction, which leaves an estimated 4% of the kernel, so it was not built.

A larger gain needs less arithmetic: 8-bit weights would remove a third of the dot products, but
change the specification. Rows that are not sampled also need nothing after `project_qkv` in the
last layer, which is 1/24 of their work.
