# Decode attention

## Problem

A decode row of `synthetic-small` at context 5,600 reads 202 KB of cold KV per layer, in 9 KB blocks
at arbitrary addresses. The target is 70% of the measured memory bandwidth. The method and its noise
are in [register-tiles.md](register-tiles.md).

## Result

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
