# Register tiles

## Problem

Kernels must be Python, bit-equal to the NumPy specification on every CPU, close to the VNNI peak,
and quick to compile. Numba's auto-vectorizer gives no control over register blocking.

## Choice

A Numba type `Tile[dtype, rows, lanes]` with NumPy broadcasting, lowered to an LLVM array of
vectors. A 4 x 64 int32 tile is 16 registers, so one function is the GEMM micro-kernel for 1 to 4
rows. Only the functions in `kernels/lowering.py` and `kernels/lowering_values.py` differ between
lowerings. Model dimensions are run-time values: one compilation (15-24 s on a shared machine)
serves every model.

## Measuring on a shared machine

The machine is a 32-vCPU Zen 5 VM that ran other jobs throughout. The same register-only `vpdpbusd`
loop took 2.7 to 4.8 ns per 16 instructions, depending on the minute.

A first A/B harness (unpinned, wall time, 15 slices of 20 ms) showed 18% between two copies of the
same code. Ratios in the kernel entries come from a second one, unless stated: one process per
variant, all pinned to one CPU, thread CPU time, 21 to 151 alternating slices of 4 ms, and the median
of the paired ratios. Identical code then agrees within about 3%. Absolute times are comparable only
within a table.

`benchmarks/kernels.py` now uses thread CPU time too. On a 2.5 GHz Zen 4 VM, its `vpdpbusd` roofline
was 114-118 GMAC/s in the minute in which a loop in assembly gave 116-127. Its best medians, about
160, are that core's peak of one 512-bit instruction per cycle.

## Mixed workloads on Zen 5

The sections named "Second round on Zen 5" used a 4-vCPU Zen 5 VM on a shared host, with all four
busy unless stated. A throwaway harness imported every variant into one process under its own package
name, ran them in random order on the same cold memory, and compared checksums of their outputs. A
ratio is the median of 60 to 400 paired thread CPU times. Variants that ran the same code for a case
agreed within about 2%, while absolute times moved by 30% between minutes.

| Workload | Contents |
| --- | --- |
| Mixed decode | Log-normal contexts with a mean of 5,500, blocks in runs of 3, and draft trees of about 2.9 rows. One mix has 4 sequences per call, nearly all of 2 to 8 rows; the other has 7, a third of them with one row |
| 1, 2 or 3 rows | Context 5,600, 4 sequences per call |
| Mixed experts | 15 random experts per call, with a geometric row count of mean 3.3 |
| Granite's shape | Synthetic weights with Granite's dimensions and 5 layers. The real weights were not run |

## Portable lowering

Compiled for AVX2 (`NUMBA_CPU_NAME=haswell NUMBA_CPU_FEATURES=+avx2,+fma python
benchmarks/kernels.py`), `synthetic-small`, one core, separate runs:

| Kernel | AVX2 | VNNI |
| --- | --- | --- |
| Decode attention, GB/s | 2.8 | 11.8 |
| Prefill attention, Gscore/s | 0.33 | 2.25 |
| Cached expert, 32 rows, GMAC/s | 22 | 160 |
| Decode step, 32 rows, token/s | 503 | 1,646 |

LLVM selects `vpmaddwd` from the generic IR, as intended. Two costs remain: the scalar lookup of
attention weights is 42% of a prefill step, and tiles sized for 32 registers spill. Reading the
lookup indices from the stack instead of extracting lanes took 0.86 of the prefill attention time,
but the trial used an inline-assembly barrier, so it was not kept. No ARM CPU was tested.

## AVX2 lowering

A third lowering removes both costs. Weights are looked up with `vpshufb`, and GEMM tiles have 16
lanes, so that they fit 16 registers. `vpmaddubsw` would saturate, so the sign of each centred weight
moves to the other factor. The gain of each change was not recorded.

`STICKYMOE_LOWERING=avx2 python benchmarks/kernels.py` on Zen 4, one run, beside the range of the
[three VNNI runs](decode-attention.md#result-on-zen-4). No CPU without AVX-512 was measured.

| Kernel | AVX2 | VNNI |
| --- | --- | --- |
| Decode attention, GB/s | 5.4 | 7.7-12.2 |
| Prefill attention, Gscore/s | 0.72 | 1.66-2.33 |
| Cached expert, 32 rows, GMAC/s | 42 | 79-100 |
| Decode step, 32 rows, token/s | 897 | 1,181-1,902 |

### Against its roofline

`synthetic-small` on a Zen 5 vCPU that issues 10.5 AVX2 operations per ns, half of them multiplications, compiled for Zen 3. The best of several runs; a busy sibling thread halves every rate.

| Kernel | Vector operations | Limit | Measured | Fraction |
| --- | --- | --- | --- | --- |
| Attention, 4 queries and 32 cached positions | 1,000: 380 for scores, 330 for the two weight lookups, 290 for values | 95 ns | 116-122 ns | 80% |
| Decode attention, one cold row or three | The same | 1.35 Gscore/s | 0.8-1.0 | 60-75% |
| Cached expert, 32 rows | 4 per 32 MACs | 84 GMAC/s | 62 | 74% |

VNNI needs 204 operations for the same tile, so the instruction set explains the factor of four or five between [Zen 3 and Zen 5](virtual-machines.md).
A quarter of the instructions access the stack, so I expected 20% from removing those. Medians of 60 alternating 10 ms runs, as ratios of time; two processes of one build differed by 1-3%:

| Variant | One row | Three rows | Prefill |
| --- | --- | --- | --- |
| [Four channels per sweep](patches/avx2-value-sweeps.patch), so that the sums stay in registers | 1.01 | 1.00 | 0.98 |
| A stack aligned to 64 bytes, so that no spill crosses a cache line | 1.01 | 1.05 | 0.99 |
| Both | 1.02 | 0.99 | 1.00 |

Neither was kept; `llvm-mca` predicts no gain from the first on Zen 3 either. No Zen 3 CPU was measured. Counted, not built: keys widened to int16 (272 operations instead of 256),
byte weights for the values (320 instead of 288), Winograd's inner product (the same count), and scalar loads for the denominator (then bound by dispatch). Weights cannot be
skipped, since almost none of this model's are 0. Fewer operations need another softmax, which would change every saved reply.

## Fixed costs

`project_qkv` plus `route_rows` cost 1.0 µs for one row and 0.56 µs per row for eight; sampling
costs 0.55 µs. That is 3% of a token-layer at context 5,600, and no basic block exceeded a tenth of
the profile, so they were left alone. Later, each decode row was found to stall on the cold KV lines
that it writes. They are now prefetched four rows ahead; the gain was not recorded.
