# Link emulator and large payloads

## Problem

A token crosses links of 2-5 ms about twenty times, so a timer that rounds to milliseconds would
distort every result. A cache copy of 1 GB shares those links with expert frames.

All timings are from a 32-core Firecracker VM that other jobs kept at a load average of 20-35.
Command: `python -m benchmarks.transport_latency` (two processes, 3 ms, 1 Gbit/s, 1 KB echoes).

## Decision

The receiver holds each frame until the sender's timestamp, on a `timerfd`. Holding at the sender
would add the real path's delay to `rtt_ms`. The price is a clock offset per connection.

Round-trip time beyond the link's, RPC and TLS included, in two runs. No call returned early.

| Calls per second | p50, µs | p99, µs | CPU per call, both sides, µs |
| --- | --- | --- | --- |
| 176, 170 | 470, 640 | 768, 1,023 | 1,234, 1,731 |
| 1,461, 1,396 | 460, 618 | 971, 1,556 | 359, 495 |
| 5,855, 5,396 | 627, 867 | 1,338, 2,171 | 147, 189 |
| 19,488, 16,930 | 1,430, 1,946 | 2,598, 4,990 | 68, 81 |

With the server in a time namespace 100,000 s ahead, then restarted 500 s behind, the estimated
offset was wrong by 0.8 and 3.7 µs, and the shortest of 500 round trips took 3.32 and 3.21 ms.

## A wrong guess: a hot spot behind the CPU time of sparse calls

The suspect was uvloop's 256 KiB TLS read buffer. There were no page faults, and `perf` was flat. The
cost is waking with cold caches: after a 20 ms sleep, doing nothing took 73 µs of CPU, a loopback send
and receive 76 µs more, and `schedule_frame` 70 µs instead of 3.3. Bypassing Numba's dispatcher saved
38 µs cold and 2.4 µs warm, too little for using its internals.

At about 1,000 unbatched stream items per second between idle processes, an item cost the sender
100 µs and the receiver 177 µs (75 and 112 without emulation). Only fewer wake-ups would lower that.

Frames that hold only stream items or heartbeats are therefore delivered on an 8 ms grid, never early,
and share a timer wake-up. At about 330 frames per second, in four alternating runs at a load average
of 50, the receiver's CPU per frame fell from 201, 270, 214 and 252 µs to 157, 222, 181 and 191 µs.
Under emulation a relayed token arrives 4 ms later on average. The other figures here and in
`membership.md` precede this change.

The 8 ms grid was later removed; see `event-loop.md`.

## Large payloads

Unfragmented, a 5 MB cache would hold a 1 Gbit/s link for 40 ms. Fragments take 0.5 ms and start only
on an idle link. A 60 KB fragment is 40 packets, so at 0.05% loss one in fifty stalls its connection
for two round trips; bulk methods therefore have their own connection. These are calculations.

| While copying a 1.01 GB cache | Extra round trip: p50 | p95 | p99 | Copy |
| --- | --- | --- | --- | --- |
| First version | 0.8 ms | 19.7 ms | 36.4 ms | 12.0 s |
| Target blocks prefaulted by a thread | 0.8 ms | 1.7 ms | 2.5 ms | 18.2 s, with the prefault |

The tail was page faults on the event loop, not queueing on the link; see `kv-spill.md`.

## One queue for a site's nodes

The contract's link is one queue for a site's nodes. At first each node had a fixed share: a frame was serialized at the full rate, but then occupied the
share for `node_count` times as long. That multiplies the wait in the queue by `node_count`. On [43 sites](43-sites.md), at 145 per core, the link's queue,
serialization, jitter and loss were 29 ms of a pass, with only two nodes per site.

A true shared queue needs state shared between machines, at a round trip per frame. Instead each node fills its own copy of the queue with imaginary frames:
each of its frames causes as much work from every sibling, which arrives at random over about 50 ms. **This is a more faithful model, and no gain of the product.**
Mean / p99 delay in ms at 1 Gbit/s, for 200,000 Poisson arrivals of log-normal sizes with a median of 15 KB:

| Nodes | Utilization | One shared queue | Fixed shares | **Imaginary frames** |
| --- | --- | --- | --- | --- |
| 2 | 0.3 | 0.23 / 1.1 | 0.30 / 1.9 | 0.23 / 1.1 |
| 2 | 0.6 | 0.40 / 2.0 | 0.64 / 3.8 | 0.41 / 1.9 |
| 2 | 0.8 | 0.80 / 3.9 | 1.45 / 7.7 | 0.85 / 4.4 |
| 4 | 0.3 | 0.23 / 1.1 | 0.43 / 3.5 | 0.23 / 1.1 |
| 4 | 0.6 | 0.40 / 2.0 | 1.11 / 7.3 | 0.42 / 2.2 |
| 4 | 0.8 | 0.80 / 3.9 | 2.66 / 15.0 | 1.01 / 7.3 |

I expected it within 35% everywhere. Near saturation its tail is nearly twice as long, probably because the imaginary frames follow the node's own bursts.

## Simultaneous bursts

Imaginary frames arrive late, so siblings whose bursts began together each saw a free link: two nodes exceeded its bandwidth by 100% for 1 MB each. Parallel prefill
and the end of a shared stall cause such bursts. **A node cannot tell a lone burst from a simultaneous one,** so any local rule that bounds the second slows the first.

A frame now also waits for its node's equal share, less a credit per sibling. Mean / p99 in ms, for four nodes and the traffic above, in a Numba copy of the rule:

| Utilization | One shared queue | Credit of 0.25 ms | 0.5 ms | **1 ms** | 1 ms, but none behind an own frame |
| --- | --- | --- | --- | --- | --- |
| 0.3 | 0.23 / 1.1 | 0.48 / 3.8 | 0.34 / 3.1 | 0.26 / 1.6 | 0.41 / 3.9 |
| 0.6 | 0.40 / 2.0 | 1.08 / 7.1 | 0.81 / 6.4 | 0.56 / 4.8 | 1.57 / 10.3 |
| 0.8 | 0.81 / 3.8 | 2.68 / 14.4 | 2.26 / 13.6 | 1.71 / 12.1 | 4.46 / 20.4 |

The last column alone passes the test of fixed shares literally, and is as far from the contract's link as they were. The product has the credit of 1 ms, and drops it
behind 4 ms of own frames, so that bursts of 0.5 MB or more at 1 Gbit/s get exactly the bandwidth. It gives 0.26 / 1.7, 0.58 / 4.9 and 1.78 / 12.4 with four nodes, and
0.25 / 1.4, 0.49 / 3.0 and 1.20 / 6.5 with two. Fixed shares were themselves lenient to a single large frame, which left at the full rate.

Not built: siblings that tell each other of their frames. The real path between machines is slower than the queue's wait.

## Limits

A lone sender's long burst gets less than on a real link. A quiet node does not see a busy sibling's frames. Simultaneous bursts under 4 ms arrive up to 1 ms early per sibling.
