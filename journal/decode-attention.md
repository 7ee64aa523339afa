# Decode attention

## Problem

A decode row of `synthetic-small` at context 5,600 reads 202 KB of cold KV per layer, in 9 KB blocks
at arbitrary addresses. The target is 70% of the measured memory bandwidth. The method and its noise
are in [register-tiles.md](register-tiles.md).

## Second round on Zen 5

`python benchmarks/kernels.py --threads N --repeats 15 --duration-s 0.05`, 16 rows, three runs:

| Threads | Blocks | Sequential read, GB/s per thread | Decode attention | Fraction |
| --- | --- | --- | --- | --- |
| 4 | Scattered | 11.7, 12.3, 12.3 | 10.0, 10.0, 10.0 | 85%, 81%, 82% |
| 4 | `--contiguous` | 11.6, 12.2, 17.4 | 10.1, 10.6, 14.1 | 87%, 87%, 81% |
| 1 | Scattered | 32.0, 30.1, 36.4 | 17.7, 17.1, 20.6 | **55%, 57%, 57%** |
| 1 | `--contiguous` | 29.4, 30.2, 31.1 | 20.0, 19.1, 19.8 | **68%, 63%, 64%** |

**The target is met with every vCPU busy, and missed on one thread.** There, a probe that only read
scattered 9 KB blocks reached 19-22 GB/s against 32-34 for a sequential read, so the pattern alone
misses it.

On [mixed workloads](register-tiles.md#mixed-workloads-on-zen-5), three runs took 0.82-0.87 of the
time of commit 3021b91. Granite's shape and `synthetic-large` took 0.94-1.00 on Zen 5. On Zen 4 all
three models took 0.99-1.02. Ratios of time for each change:

| Change | Mixed | 1 row | 3 rows |
| --- | --- | --- | --- |
| **Prefetching into L1 on Zen 5 only** | 0.82-0.89 | 0.82-0.92 | 0.89-0.92 |
| **All of the next four together** | 0.97-1.01 | 1.00-1.09 | 0.94-0.96 |
| **Prefetching scores only if a group takes a whole segment** | 0.99-1.00 | 1.00 | 0.96 |
| **Ascending lines within a segment,** which need no stride | 0.99 | 1.00-1.02 | 1.00 |
| **A lead of 32 segments instead of 40** | 0.99 | | 1.00 |
| **Chunks of 16 groups for two tiles too** (0.96-0.97 for 2 rows) | 1.00 | | |

The hint is the only large gain, and on Zen 4 the same change takes 1.36 of the time on the mix and
1.98 for one row. It is therefore chosen by the CPU's name. The ascending lines stay because they are
less code. A lead of 24 would gain another 1-2%, but cost `synthetic-large` 3-5% on Zen 4.

In a profile of the mix, the two inner loops take 80% of the time and the prefetch loops 7%. A row costs
[1.1-1.3 ns per position](prefill-attention.md#second-round-on-zen-5) in arithmetic alone. Sequences
of 1, 2, 3, 4 and 6 rows took about 2.9, 3.5, 4.4, 5.6 and 8.3 ns per position.

### What failed

| Trial | Ratio of time |
| --- | --- |
| Running up to 256 KB ahead during large drafts, so that the next single row need not wait | 1.03-1.10 |
| The same with the largest drafts first | 1.06-1.10 |
| Prefetching the next request's experts during attention; time of both together | 0.98-1.05 |
| `prefetchnta` for KV, to keep experts in L3; time of both together | 1.00 |
| The first prefetch into L2 and its repeat into L1 | 1.03-1.06 |
| One earlier prefetch per segment or page, for the TLB | 1.00-1.02 |
| No repeats | 1.00-1.03, and 1.04-1.09 for one row |
| Prefetching every other line, or nothing | 1.67, 1.90 |
| Reducing partial sums every 64 groups instead of after each chunk | 1.00-1.01 |
| Inlining the chunk functions | 0.99-1.00 |
| Chunks of 8 or 32 groups; eight tiles per read | 1.05, 1.02; 1.00 |
| Prefetching the KV lines that branches rewrite | 1.00; not rewriting them at all gives 0.99 |

The wrong guess was that drafts leave memory idle, and that filling this time would be free. I
expected 10% from the first row and 20% from the third. Lines that are fetched far ahead seem to cost
the core as much as they later save; the VM has no performance counters to confirm it. The TLB
prefetch gained 13-18% in the standalone probe, and nothing beside the kernel's repeats.

## Result on Zen 4

`python benchmarks/kernels.py --repeats 15 --duration-s 0.1`, one core of a 32-vCPU Zen 4 VM while a
load test ran on 24 others. Three runs, with fully scattered blocks:

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Sequential read, GB/s | 11.1 | 13.5 | 20.9 |
| 16 rows, GB/s | 7.7 (70%) | 8.6 (64%) | 12.2 (58%) |
| 1 row, GB/s | 6.8 (62%) | 8.7 (65%) | 11.2 (53%) |
| 2-row drafts, Gscore/s, and share of the `vpdpbusd` roofline | 1.14 (47%) | 1.13 (42%) | 1.77 (65%) |
| 3-row drafts | 1.24 (50%) | 1.51 (56%) | 1.91 (70%) |

**The target is met in one run of three.** Three earlier runs, timed by the wall clock on a CPU that
other jobs also used, gave 76%, 68% and 68% for 16 rows.
With `--contiguous`, three later runs gave 81%, 78% and 75%. A node's
[block tables](block-allocation.md) lie between the two cases.

## Prefetching into L2

On Zen 4 the kernel first reached only 36-40%, and a7b85b9 was no faster, so no recent change had
caused it. A row took 34 µs at best, more than its memory time (11) and its arithmetic (10) together.
Contiguous blocks reached 37-47%, which ruled out scattering as the main cause. A standalone probe
then read the kernel's address pattern, with eight dot products per cache line. GB/s in two runs:

| Pattern | No prefetch | `prefetcht0` | `prefetcht1` |
| --- | --- | --- | --- |
| Sequential | 16.1, 11.9 | 11.0, 8.3 | 14.6, 11.2 |
| Two passes over scattered blocks | 5.0, 4.1 | 5.3, 4.6 | 10.0, 8.1 |
| Two passes over contiguous blocks | 5.4, 4.9 | 5.9, 5.2 | 13.0, 9.3 |

A prefetch into L1 gains almost nothing on this CPU. The likely cause is that it holds one of L1's few
miss buffers until the line arrives; no counter was read to confirm that. In the kernels, as paired
ratios of time against `prefetcht0`, from two runs where two are given:

| Variant | 16 rows | 2-row drafts | 3-row drafts | Decode step, 32 rows |
| --- | --- | --- | --- | --- |
| **Every prefetch into L2** | 0.52 | 0.64 | 0.80 | 0.55 |
| Only the KV and weight streams | 0.61, 0.49 | 0.68, 0.64 | 0.83, 0.80 | 0.59, 0.55 |
| Streams into L2, their repeats into L1 | 0.62 | 0.68 | 0.84 | 0.68 |
| Streams into L2, no repeats | 0.60 | 0.78 | 0.89 | 0.60 |

Nothing else helped. Against the chosen variant, leads of 24 and 96 segments instead of 40, no
prefetch of scores, and chunks of one block took 0.99-1.03 of the time in the three attention cases;
without repeats they took 1.02-1.10. A 3-row draft now runs at 81% of the speed of cached rows.

**The trade-off is Zen 5,** where three alternating runs with 15% noise gave 1.04-1.10 of the time for
attention. One hint for both CPUs was kept for simplicity, until the
[second round](#second-round-on-zen-5). No Intel CPU was measured.

## Drafts

With speculation a sequence has two or three rows, and so as many tiles. The first tile waited for
memory, and the later ones left it idle. The changes, in order:

| Change | Why |
| --- | --- |
| One prefetch stream, paced over all tiles | Memory and the vector units work at the same time |
| One call per slice of draft trees; a branch restores its KV from a 36-byte record | Sibling drafts had needed one call and one projection per branch |
| Slices of up to 280 µs instead of 100 | One sequence's drafts overlap the next one's reads |
| Up to four tiles take turns on chunks of one KV head | Prefetching the next sequence cannot overlap a long sequence or a short slice |
| Each prefetch is repeated 16 segments later | The CPU drops some. Cold attention took about 7% less time |

On Zen 5, a 3-row draft went from 7.9 to 6.3 ns per position. Except for the last row, each change's
own gain was not recorded.

## First result, on Zen 5

This and the following sections describe the kernel before the changes above.

`python benchmarks/kernels.py --filter 'memory|decode attention' --threads N`, 16 rows, per core:

| Threads | Sequential read | Decode attention | Fraction |
| --- | --- | --- | --- |
| 24 | 5.1 GB/s | 4.1 GB/s | 80% |
| 24, another run | 8.2 GB/s | 5.2 GB/s | 63% |
| 1 | 23.5 GB/s | 11.8 GB/s | 50% |

The target is not met reliably. The 24-thread runs shared the machine with other jobs and precede
the descending value layout. On one core the kernel is not bandwidth-bound: arithmetic alone takes
10 of its 17 µs per row.

## Software prefetch

Each tile lists the addresses of its 32-position key groups, its value groups and the next row's
first key groups. Both passes prefetch a fixed number of entries ahead, so one stream crosses
blocks, passes and rows. Microseconds for 16 rows on one core, from the first, noisier harness
(differences under 10% mean nothing):

| Variant | Time |
| --- | --- |
| No software prefetch | 650 |
| Same offset in the next block, per pass | 319 |
| List, 4 groups ahead | 352 |
| List, 8 groups ahead | 292 |
| **List, 16 groups ahead** | 299 |
| List, 16 or 32 groups ahead, into L2 only | 324, 323 |
| Values prefetched into L2 while scoring keys | 371 |

With the paired harness, removing the prefetches takes 2.5 times as long, and the first version (next
block, byte-plane weights) 1.07 to 1.11 times. Prefetching values during scoring was expected to help
and did the opposite, probably because it leaves the value pass with no memory traffic to overlap.

`prefetchnta` was meant to keep experts in L2 and L3. A 32-row decode step took 0.93 of the time with
24 threads (ranges overlap) and 0.99 in a paired run. It was not kept.

## Descending values

A standalone probe read 4 KB runs and then timed loads of the neighbouring lines. The hardware
prefetcher had fetched 16 to 18 lines past the end of an ascending run, with or without software
prefetch, and 11 lines below a descending one. A block has 144 lines, so a scattered block causes
about 12% more traffic than it needs.

Keys are therefore read upward from the start of a block and values downward from its end: both
overshoot into bytes that are needed. Descending groups with ascending lines still overshot by 7
lines, so the order is reversed down to 32 bytes.

**The gain under saturated bandwidth is not measured.** Unsaturated, the change takes 1.00 to 1.02
of the time. A 12-thread run on oversubscribed CPUs failed to saturate memory. Repeat it with 24 idle
cores.

## Scores beyond int16

Granite's first layer needs int32 scores. The pass stays int16, and a tile whose maximum is beyond
±16,384 is scored twice more: once for the int32 maximum, and once relative to it.

## What is left for `synthetic-small`

On 43 sites of Zen 4, a row took 3.3 ns of wall time per position in decode and 2.75 in prefill, whose KV is cached. So the reads cost a sixth, and the rest is arithmetic.
A tile is one row's four heads, and a sequence's rows already share one read: **the prototype's 1.3-1.7 times for branches that share a tile applies only to
`synthetic-large`.** A group of 32 positions needs 116 multiplier operations, which is 116 cycles on Zen 4, or 232 beside a busy sibling. The sites took about 215 of CPU time.
No exact rewrite that I found needs fewer: Winograd's inner product halves the multiplications but adds half to all operations, and 21% of the weights have a high byte.

## AVX2

On Zen 3 a token cost 2.4 ms of decode attention. Compiled for that CPU (`NUMBA_CPU_NAME=znver3 NUMBA_CPU_FEATURES=+avx2`), a group was 1,450 instructions, 1,020 of them
vector arithmetic and 193 stores of spilled sums. With four vector pipes the floor is 255 cycles, or 2.2 times Zen 4's.

| Change | Per group |
| --- | --- |
| Give adjacent signed bytes opposite signs, and complement the keys or weights with one XOR (`kernels/factors.py`), instead of `vpsignb` | 32 fewer operations, and 80 fewer that need a multiplier's pipe on Intel and, by published tables, on Zen 3 |
| Finish eight registers of sums before the next eight, in both passes | 82 fewer stores |
| Reduce the sums in int32 every 16 groups, instead of in int64 | 35 fewer instructions for drafts |

That code, run on Zen 5 with both builds sharing one CPU, took 0.91 and 0.93 of the time in prefill, 0.94 and 0.87 for one row, and 0.93 and 0.83 for four (minima of two
runs). **It was not run on Zen 3,** and the changes were not timed alone. Summing the denominators from a table with scalar loads replaced 176 vector operations
by 256 scalar ones, gained 0-3%, and was not kept. The 64-entry lookup takes 38 operations per 32 weights, and no product of smaller tables is exact.
