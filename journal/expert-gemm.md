# Expert GEMM

## Problem

In decode an expert sees one to three rows, and its 103 KB of weights are cold. In prefill it sees
dozens. One GEMM must approach memory bandwidth in the first case and the VNNI peak in the second.
The method and its noise are in [register-tiles.md](register-tiles.md).

## Second round on Zen 5

`python benchmarks/kernels.py --threads N --repeats 15 --duration-s 0.05`, cold experts, three runs.
Fractions above 100% are possible because some experts are still in L3.

| Threads | Rows | µs per expert | Fraction of the lower roofline |
| --- | --- | --- | --- |
| 4 | 1 | 8.1, 8.1, 7.4 | 104%, 99%, 109% |
| 4 | 8 | 8.5, 8.4, 8.1 | 99%, 95%, 99% |
| 4 | 32 | 19.4, 17.8, 17.1 | **43%, 46%, 47%** |
| 1 | 1 | 4.1, 4.3, 3.6 | 75%, 76%, 76% |
| 1 | 32 | 18.4, 17.8, 15.3 | 53%, **48%**, 51% |

With every vCPU busy, up to 8 rows cost the same as one, so only more rows per read can lower the cost
of a call. With 32 rows the target is missed; SwiGLU and quantization, which the roofline omits, are
17% of that time.

On [mixed workloads](register-tiles.md#mixed-workloads-on-zen-5), three runs took 0.83-0.90 of the
time of commit 3021b91, and Zen 4 took 0.95. Granite's shape and `synthetic-large` took 0.94-0.97 on
Zen 5 and 0.99-1.02 on Zen 4. Ratios of time for each change:

| Change | Mixed | 1 row | 8 rows | 32 rows |
| --- | --- | --- | --- | --- |
| **Prefetching into L1 on Zen 5 only** | 0.91-0.95 | 0.92-0.98 | 0.95-0.98 | 0.98-1.00 |
| **The stream continues into the next expert** | 0.93-0.94 | 0.94-0.97 | 0.88-0.92 | 1.01-1.03 |
| **One line per prefetch if a tile's step is at most a line** | 1.00 | | 1.00 | 0.95 |
| No repeats | 1.03 | 1.02 | 1.01 | 0.96 |
| Distances of 6, 16 and 32 KB | 1.02, 1.01, 1.10 | 1.01, 1.00, 1.02 | 1.01, 1.01, 1.09 | 1.00, 1.03, 1.07 |
| No SwiGLU, rotation or quantization: an inexact upper bound | 0.95-0.98 | 0.98-1.00 | 0.90-0.97 | 0.83 |

The stream used to run 8 KB past each expert, and then entered the next one cold. The first trial,
below, had prefetched the next expert without removing that waste.

Selecting the matrix in the inner loop cost `synthetic-large` 5-8% at 32 rows. A branch instead of the
selection (7%) and one selection per 16 words (3%) did not remove that; the one-line prefetch did. It
needs its own copy of the tile, because LLVM does not unswitch the loop.

## Result on Zen 4

`synthetic-small` in the [three runs](decode-attention.md#result-on-zen-4), with SwiGLU, the rotation
and quantization. The target is 50% of the lower roofline.

| Case | GMAC/s | Roofline | Fraction |
| --- | --- | --- | --- |
| Cold, 1 row | 9.2, 10.2, 17.3 | Memory | 84%, 76%, 83% |
| Cold, 3 rows | 25.7, 29.9, 41.9 | Memory | 77%, 74%, 67% |
| Cold, 8 rows | 55.6, 69.9, 83.4 | Memory; `vpdpbusd` in run 3 | 63%, 65%, 52% |
| Cold, 32 rows | 72.8, 87.2, 95.0 | `vpdpbusd`: 143, 156, 159 GMAC/s | 51%, 56%, 60% |
| Cached, 32 rows | 79.1, 99.0, 99.5 | `vpdpbusd` | 56%, 63%, 63% |
| Cached, 1 row | 33.0, 36.6, 38.6 | `vpdpbusd`; the L2 bandwidth is not modelled | **23%, 23%, 24%** |

In the wall-clock runs on a shared CPU, cold experts with 32 rows reached 53%, 58% and **40%**.

## Later changes

| Change | Why | Gain |
| --- | --- | --- |
| A 3-row tile | Three rows had taken two passes over the weights | Not recorded |
| Prefetching the down matrix during SwiGLU | Memory was idle between the two GEMMs | Not recorded |
| Each row tile prefetches its share of the next panel, 8 KB ahead | Later row tiles left memory idle on wide panels | Not recorded; the first trial, below, had found none |
| Each prefetch is repeated 4 KB later | The CPU drops some | Zen 4: without it, 1.04-1.24 of the time cold, and 0.83 for one cached row |
| [Prefetching into L2](decode-attention.md#prefetching-into-l2) | On Zen 4, cold experts reached only 46-64% | Zen 4: 0.70-0.80 of the time for 1 to 8 cold rows, 1.01 for 32, and **1.34** for one cached row. Zen 5: 0.98 |

The loss on a cached row is 0.7 µs, against 4 µs gained on a cold one. With L2 prefetches, distances
of 4, 6 and 16 KB were within the noise of 8 KB.

## First result, on Zen 5

Weights are packed in panels of 64 channels with their scales, so an expert is one sequential
stream, then prefetched 4 KB ahead. `python benchmarks/kernels.py --model NAME`, per core:

| Model | Case | Measured | Roofline in the same run | Fraction |
| --- | --- | --- | --- | --- |
| `synthetic-small` | Cold, 1 row | 5.0 µs, 20.6 GB/s | 23.5 GB/s | 88% |
| | Cold, 1 row, 24 threads | 15.9 µs, 6.4 GB/s | 7.7 GB/s | 84% |
| | Cold, 3 rows | 6.2 µs, 16.6 GB/s | 23.5 GB/s | 71% |
| | Cached, 32 rows | 160 GMAC/s | 269 GMAC/s | 59% |
| Granite | Cold, 1 row | 60 µs, 26.2 GB/s | 28.5 GB/s | 92% |
| | Cold, 32 rows | 193 GMAC/s | 270 GMAC/s | 72% |
| | Output head, 1 row | 1.9 ms, 26.9 GB/s | 28.5 GB/s | 94% |

The times include SwiGLU, the rotation and quantization. At context 1,000 one core runs Granite at
366 prefill tokens/s, and at 54 and 216 decode tokens/s with 1 and 32 rows.

With 24 busy cores, two cold experts cost 32 µs per token-layer against 39 µs for attention, so
batching rows per expert matters more than any change below.

## Options

Each change alone, as a ratio of time, on cold experts of `synthetic-small`:

| Variant | 1 row | 3 rows | 8 rows | Cached, 32 rows |
| --- | --- | --- | --- | --- |
| **Fixed 4 KB prefetch distance, huge pages** | 1.00 | 1.00 | 1.00 | 1.00 |
| Paced prefetch, unrolled by 4 | 1.05 | 1.00 | 0.95 | 1.00 |
| The same at 2 KB | 1.07 | 1.07 | 1.03 | 1.00 |
| The same at 8 KB | 1.08 | 1.05 | 0.97 | 1.00 |
| 8 rows per GEMM instead of 64 (relative to paced) | 0.99 | 0.99 | 1.00 | 1.01 |
| 4 KB pages (relative to paced) | 1.12 | 1.10 | 1.07 | 1.00 |

The paced variant spreads the next panel's prefetches over all row tiles, primes the start of each
matrix and stops at its end. It was expected to win on Granite's 64 KB panels, but took 1.12, 0.98
and 1.00 of the time at 1, 8 and 32 rows. Prefetching the next expert's first 4 KB changed a 24-thread
decode step by +5% at 1 row and -4% at 32, both within the noise. Neither was kept.

Huge pages are the one clear gain. The packed file is mapped with `MADV_HUGEPAGE`, which takes effect
on file systems with large folios (`FilePmdMapped` in `/proc/PID/smaps_rollup` shows it).
