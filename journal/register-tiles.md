# Register tiles

## Problem

Kernels must be Python, bit-equal to the NumPy specification on every CPU, close to the VNNI peak,
and quick to compile. Numba's auto-vectorizer gives no control over register blocking.

## Choice

A Numba type `Tile[dtype, rows, lanes]` with NumPy broadcasting, lowered to an LLVM array of
vectors. A 4 x 64 int32 tile is 16 registers, so one function is the GEMM micro-kernel for 1, 2 and
4 rows. Only the six functions in `kernels/lowering.py` have two lowerings. Model dimensions are
run-time values: one compilation (15-24 s on a shared machine) serves every model.

## Measuring on a shared machine

The machine is a 32-vCPU Zen 5 VM that ran other jobs throughout. The same register-only `vpdpbusd`
loop took 2.7 to 4.8 ns per 16 instructions, depending on the minute.

A first A/B harness (unpinned, wall time, 15 slices of 20 ms) showed 18% between two copies of the
same code. Ratios in the kernel entries come from a second one, unless stated: one process per
variant, all pinned to one CPU, thread CPU time, 21 to 151 alternating slices of 4 ms, and the median
of the paired ratios. Identical code then agrees within about 3%. Absolute times are comparable only
within a table.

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

## Fixed costs

`project_qkv` plus `route_rows` cost 1.0 µs for one row and 0.56 µs per row for eight; sampling
costs 0.55 µs. That is 3% of a token-layer at context 5,600, and no basic block exceeded a tenth of
the profile, so they were left alone.
