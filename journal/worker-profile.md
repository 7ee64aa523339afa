# What bounds a worker's time per token

## Problem

290 dialogues per core need about half of the 1.12 ms that a token costs on [43 sites](43-sites.md). Is there that much between the workers and their roofline?

## Profile

One 8-core node beside two of 3 cores, at 3,460 tokens/s, with half of the experts. That is an average node at 145 per core, with fewer peers. The Zen 5 machine was shared, and **slower than the
43 sites:** workers took 1.38 ms per token, against 0.91. One run of 20 s, by the node's counters; `perf` agreed. A token had 1.63 decode rows, 0.5 prefill rows and 0.47 passes.

| Part | µs per token | Bytes from memory | GB/s per thread | Arithmetic alone, µs |
| --- | --- | --- | --- | --- |
| Decode attention | 637 | 2.2 MB | 3.5 | 310, at the prefill's rate |
| Experts | 323 | About 2.7 MB, estimated from the batch sizes | 8.4 | 55-100 |
| Projections, router, sampling and drafting | 111 | | | |
| Sockets and TLS | 99 | | | |
| Prefill attention | 92 | | | 92 |
| Scheduling and the rest | 114, of which 31 wait for the lock | | | |

**Both large parts wait for memory.** On one thread of that machine, a sequence of 1, 2, 3, 4 and 6 rows took 4.4, 4.4, 4.7, 5.1 and 7.4 ns per position, and a row with cached KV 0.85.
As other jobs came and went, one mixed workload moved between 1.6 and 2.5 ns per row and position.

## What failed

Paired ratios of time, for contexts with a mean of 5,600, 3.45 rows per sequence, and runs of three blocks in a 3 GiB pool:

| Trial | Time |
| --- | --- |
| All KV within 7.5 MB, so in L3: the bound for any prefetching | 0.59 |
| Runs of 1, 12 and 128 blocks | 1.00, 0.93, 0.91 |
| A pool a tenth as large; an early prefetch for the TLB | 0.97; 1.01 |
| Prefetching into L2 without repeats; non-temporal; into L1 without repeats | 1.11; 1.02; 1.06 |
| A lead of 16 or 64 segments | 1.03, 1.02 |
| Eight tiles per read | 1.00 |

Rejected by estimate:

- **More tokens per pass.** Six rows instead of 3.45 yield a quarter more tokens. Even if attention gave those rows away, it would save 130 µs, and they would add 70 and 30% more bytes on the links.
  Expert reads do not fall at all, because a node keeps its number of cohorts.
- **Half as many cohorts** would save 30% of the expert reads and a quarter of the frames, but add about [11 ms](step-loop.md) to a pass.
- **Approximate attention with an exact fallback.** Only its int8 outputs and one scale matter. But 8-bit weights err by a quarter of an output step, so most rows would fall back.

## What stands in the way

Exact attention must read a sequence's whole KV in each pass, and no predictor makes a pass yield [much more](draft-prediction.md#token-frequencies). With free memory, the kernels above would take
about 0.6 of their 1.16 ms, and the tunnel and the event loops would not change. So **halving a token's CPU time is out of reach** for this model's arithmetic on these hosts.

[A second look](kernel-limits.md) found that on VMs a shared core bounds attention more than memory does.

## On virtual machines

On 64 VMs at 145 per core, a token took 614 µs of decode attention, 272 of experts, 228 of sockets, 176 of prefill attention and 173 of dense kernels. Those are wall times, and with scheduling they sum to 1.69 ms,
while the workers ran for 1.2. The tunnel and the event loops preempt them although two vCPUs are idle, and 149 µs are waits for the lock.

**Wrong guess: pinning causes that.** The 8-core node above reproduced it beside five threads that woke 8,500 times a second and used one core. Variants rotated every 3 s, seven times each:

| Workers | Pass, ms: mean (range) | In a run queue, cores | Waiting for the lock, cores |
| --- | --- | --- | --- |
| **Pinned** | 173 (159-199) | 1.02 | 0.31 |
| Not pinned | 169 (161-178) | 1.09 | 0.19 |
| Not pinned, `SCHED_BATCH` | 176 (164-187) | 1.12 | 0.25 |
| Pinned, `SCHED_BATCH` | 186 (167-226) | 1.14 | 0.44 |

Workers that may move wait as long for a CPU, so they stay pinned.
