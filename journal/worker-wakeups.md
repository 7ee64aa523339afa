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
- Workers are pinned on nodes of three or more cores that are confined to exactly that many CPUs.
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
