# KV blocks are allocated in runs

## Problem

Decode attention is bound by memory throughput, and a block of one layer is only 9 KB. In a
simulation of one home (350 dialogues of the standard workload, a 1 GiB pool, 5,000 s), the free
stack left block tables fully scattered: the mean run of consecutive blocks was 1.09.

## What a run is worth

A standalone probe read a 1 GiB pool per thread with a software prefetch one block ahead. GB/s in
total, with other jobs on the machine:

| Threads | Random blocks | Runs of 4 | Sequential |
| --- | --- | --- | --- |
| 1 | 7.9 | 11.5 | 9.4 |
| 4 | 32 | 40 | 41 |
| 12 | 78 | 86 | 106 |
| 12, a minute later | 79 | 84 | 80 |

Prefetching into L2, non-temporal prefetches and touching pages early for the TLB all stayed within
the noise of the first column.

## Options

| Allocator | Mean run | Turns that reload |
| --- | --- | --- |
| Free stack | 1.09 | 38.3% |
| **Best fit** | 2.85 | 38.3% |
| Best fit, evicting whole caches | 3.32 | 38.1% |
| The same, keeping 2% or 6% of the pool free | 4.32, 5.12 | 39.2%, 41.6% |

Best fit removes two thirds of the jumps without touching eviction. Its gain inside a running node
was not isolated; the probe suggests 5-10% of decode attention.
