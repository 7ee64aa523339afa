# How idle workers sleep, spin and wake

## Problem

On 8-core virtual machines, workers waited in run queues for 35-184% of a core while two to five
CPUs were idle. `perf` put 25% of a node's CPU time in the kernel, and 18 of those 25 points in
`finish_task_switch` and the unlocks that end a wakeup. Every idle worker blocked on one eventfd
semaphore, and Linux wakes *all* readers of an eventfd for each write. Even so, only one got the
task, so a stage's workers started in a chain.

## Options

Each worker got its own semaphore, and the other options were switched every 12 s on a running
cluster, in rotation. The history prefill was skipped, so replies were not verified. CPU is in
percent of a core per node; *wakeup* is the mean time from the waker's decision until the woken worker
holds the lock.

Three 2-core nodes on one machine, 140 dialogues per core, several rotations:

| Option | CPU | Pass, ms | Frame handled late, us | Wakeup, us |
| --- | --- | --- | --- | --- |
| Wake one worker | 140 | 138 | 127 | 340 |
| Pinned workers | 143 | 138 | 158 | 290 |
| + wake up to four, and one more to poll during a task | 143 | 134 | 138 | 220 |
| + spin for 200 us before every sleep | 165 | 133 | 112 | 260 |
| + spin for 5 ms | 197 | 125 | 82 | 65 |
| Unpinned, and only the poller spins for 5 ms | 167 | 132 | 81 | 280 |

Five 8-core edge nodes on separate machines, 100 per core, under two rotations. The network decided
the pass (234-279 ms, in no order; `scaling.md`), so only the node's own times are listed:

| Option | CPU | Lock wait per frame, us | Wakeup, us |
| --- | --- | --- | --- |
| Wake one worker | 277 | 199 | 280 |
| Pinned workers | 289 | 136 | 240 |
| + wake up to four, and one more to poll during a task | 291 | 156 | 260 |
| + two workers and the poller spin for 500 us | 376 | 161 | 220 |
| + nobody ever sleeps | 661 | 186 | 140 |

Granite on one 8-core node has 96 stage barriers per pass and no network. There the same prototype
gave, in decode tokens/s for 32 streams and for one:

| Wake one | Wake up to eight | + all spin for 1 ms | + pinned |
| --- | --- | --- | --- |
| 362, 30 | 397, 31 | 483, 42 | 560, 49 |

## Decision

- A worker wakes one parked worker per waiting task, up to four, most recently parked first.
- Idle workers spin only while another worker is busy, and for about one task: 60 us for
  `synthetic-small` and 1 ms for Granite. A node that waits for the network, or is idle, never spins.
- Workers are pinned on nodes that are confined to one CPU per worker. Nodes of two cores
  [followed later](#pinning-two-workers).
- The lock spins for 40 us instead of 300 attempts, and the poller is woken outside it. These two
  were not measured alone.

For `synthetic-small` none of this is a measurable gain in the final code. On 8-core nodes at 80 per
core, the pass was 152 ms pinned, 145 unpinned and 145 with 400 us spins, which cost 69% of a core
more. On 2-core nodes it was 127, 125 and 122 ms with spins of 0, 60 and 250 us. The gain is Granite's.
Two metros of 8-core nodes at 110 per core again showed no clear difference ([scaling.md](scaling.md)).

## Not built

- **A worker that stays on I/O.** The extra poller above changed nothing that could be measured.
- **Fewer system calls per frame.** A TLS record takes two reads and a third that finds nothing, but
  `read` and its kernel path were under 1% of the profile. A send is expensive because it wakes
  another vCPU. The OpenSSL bindings also do not expose read-ahead.
- **Finer locks.** On 2 cores the lock wait was 16-20 us per frame. On 8 it was 0.4-0.5 of a core in
  all, on nodes that were more than half idle.
- **`SCHED_IDLE` workers**, so that the network path preempts them. The tunnel waited in a run queue
  for only 4-9% of the time, and the one trial had the longest pass of its run (252 ms against 241).

## The event loop between tasks

On a busy 2-core node the event loop takes a fifth of a core, in bursts of up to 3 ms, and each burst
preempted a worker within a slice. The slice's batch then stalled although the other worker was free,
and in a parallel prefill so did every later node. Now the other threads use `SCHED_BATCH`, which
does not preempt on a wakeup, and workers call `sched_yield` between tasks.

`two-metros.toml` at 95 per core on Zen 4, seven rounds of 5 s per variant on one running cluster.
Median prefill time in ms, by the cost model's core-ms; not verified:

| Variant | Under 10 | 10-40 | 40-100 | 100-200 | 200-450 | Decode pass |
| --- | --- | --- | --- | --- | --- | --- |
| Default policy | 121 | 146 | 169 | 218 | 320 | 150 |
| `SCHED_BATCH` alone | 122 | 140 | 162 | 222 | 296 | 148 |
| **With yields** | 117 | 139 | 155 | 206 | 255 | 147 |

The last prefill column has only 24-27 prompts per row. A yield gives up a time slice to any busy
thread, so it applies only to a node that is confined to as many CPUs as it has workers, and a worker
that has waited runs for as long before it yields again. That back-off was added after these runs.

## Method

The sections below used a shared 32-vCPU Zen 4 virtual machine and short contexts (4 turns per dialogue,
15 s of think time), so a node streamed 800-1,500 tokens/s. CPU time is each thread's `schedstat`. Either
two clusters of four 2-core nodes of `two-metros.toml` ran side by side with the same seed, or the
options rotated every 1-3 s on one cluster of nine. A rotation resolves about 3% of the CPU time. Except
in the first profile and the last section, both sides sent [tokens in pairs](event-loop.md#tokens-in-pairs-reverted).

## Two wakeups per emulated frame

`perf` of four nodes, in percent of their CPU time:

| Compiled code | Workers in the kernel | OpenSSL | libc | Event loop | Other threads |
| --- | --- | --- | --- | --- | --- |
| 55 | 21 | 4 | 3 | 14 | 2 |

Of the 21 points, 8 were TCP writes, and half of those woke the receiver's vCPU. The receiver then
spun on the socket lock that the sender still held (1.2), read a frame that was not due for another
1-2 ms, and slept again. A real link would wake it once.

An emulated frame cannot be due before half of `rtt_ms`, less the real path's `tcpi_min_rtt`. While
another frame is due soon, the poller now waits on its timer alone, and reads the sockets at least once
per that *hold time*, or per millisecond. Busy workers poll at that interval too, instead of every
60 us. A channel without emulation, or with a hold time under 0.5 ms, wakes the poller as before, so
this gains nothing on real links. One run side by side, four 10 s windows, in us:

| | Workers' CPU per token | Send timer | Receive timer | Frame handled late |
| --- | --- | --- | --- | --- |
| Wake on arrival | 1,104, 954, 976, 997 | 156, 130, 135, 135 | 101, 83, 88, 90 | 158, 153, 169, 159 |
| Read on the timer | 1,040, 909, 920, 932 | 128, 107, 111, 112 | 74, 62, 65, 64 | 141, 142, 149, 136 |

Rejected: the sender could also use the hold time, to merge the writes of several frames. A real link
would not allow that, so the benchmark would understate the cost of a deployment.

## Pinning two workers

A scheduler trace of a node with a third of its CPU time idle showed a runnable worker queued behind the
other worker for 70 ms per second, while the second CPU was idle. They had been placed together during a
burst of the event loop, and then yielded to each other. Four rotations:

| | Decode pass, ms | Run queue wait, us per token |
| --- | --- | --- |
| Unpinned | 160.0, 162.0, 165.0, 175.0 | 166, 169, 158, 166 |
| Pinned | 156.5, 160.6, 160.7, 171.1 | 120, 124, 126, 125 |

Each difference in the pass is under two standard errors, but all have the same sign. CPU time did not change.

## No measurable gain

One rotation of twelve rounds at 1,270 tokens/s per node. The standard error of a pass is about 2 ms.

| Option | CPU per token, us | Pass, ms | Frame handled late, us |
| --- | --- | --- | --- |
| None | 946 | 165 | 107 |
| Yield every 500 us instead of 100 | 987 | 167 | 115 |
| No spinning | 959 | 166 | 108 |
| Wake a worker only for 100 us of tasks, instead of 25 | 961 | 164 | 108 |
| No poll before a sleep that is shorter than the hold time | 987 | 167 | 112 |
| Timer-only sleep if a frame is due in four hold times, instead of two | 965 | 165 | 106 |
| Omit the last `SSL_read`, which finds nothing | 989 | 166 | 176 |

In other rotations, a 100 us scheduler slice for pinned workers doubled the event loop's run queue wait
for 1-2 ms of pass, and a 300 us slice for the event loop gained nothing. Memory BIOs, for one `read`
per frame instead of three, were estimated at 1% and not built.

## Together

Reading on the timer, pinning and [fewer passes of single new replies](batching.md#how-long-a-new-reply-travels-alone),
against the same commit without them. Three runs side by side, with the CPUs swapped in the second: 620
dialogues, about 1,400 tokens/s per node, 62 s each. Every run was 100% good with a median gap of 63 ms,
and a 5% sample of replies had no violation.

| | CPU per token, ms | Send and receive timers, us per token | Writes per s | First token p99, ms |
| --- | --- | --- | --- | --- |
| Before | 0.889, 0.940, 0.913 | 140, 153, 142 | 3,648, 3,576, 3,646 | 181, 190, 182 |
| After | 0.806, 0.868, 0.846 | 105, 118, 110 | 3,223, 3,127, 3,185 | 172, 180, 177 |

That is 0.07-0.08 ms per token. **The aim of 0.15 ms is not met**: the event loop is unchanged at
90-99 us, and each frame still costs a TCP write, a read and OpenSSL's record layer with cold caches.
