# CPU time and latency outside the workers

## Problem

HTTP, relaying, gossip, the turn log and spill cost 0.25 ms per generated token. The aim was 0.08 ms.
**It is not met: a node with 700 tokens/s and six relay peers still spends about 0.20 ms.**

`python -m benchmarks.event_loop` runs the seven nodes of `one-metro.toml` with an engine that only
emits timed tokens. Each has 87 streams, 1.9 turns/s and contexts of about 5,600 tokens, and 35% of the
turns enter at a random other node. The measured node spills and reloads KV, and shares one CPU with
a process that streams memory. Runs last 10 s, alternate, and vary by about 15% on this shared VM.

## Wakeups cost more than tokens

`perf` is flat: 43% interpreter, 25% kernel, 6% uvloop, 5% OpenSSL. Every wakeup runs with cold caches.
Estimated from `py-spy` shares, an empty one costs 150 µs, a lone frame 250 µs to send and 500 µs to
receive. One more token in a running callback costs 23 µs, 18 of them in its socket write.

Each row adds one change to the row above, at 655 tokens/s:

| Change | µs per token | Context switches of the loop per s |
| --- | --- | --- |
| Tokens delivered every 12 ms | 269, 264, 266 | 411, 389, 375 |
| Every 67 ms (`ticks.py`) | 221, 191, 199 | 287, 244, 264 |
| No pings while stream items arrive and heartbeats leave | 217, 221, 171 | 226, 238, 214 |
| Heartbeats and samples on the tick; two spill files | 188, 166, 200 | 200, 215, 205 |
| Exact emulated delivery, instead of an 8 ms grid | 185, 225, 193 | 264, 255, 242 |

Only the tick's CPU gain exceeds the noise; the next two show in the context switches. Exact delivery
gives some back. It stays because it is less code, spares a relayed first token up to 8 ms, and keeps
the slowest tenth of 133 ms gaps at 138.6-139.0 ms instead of 138.9-143.9.

The final code, with a 62.5 ms tick and 700 tokens/s:

| Options | µs per token | Slowest tenth of 125 ms gaps |
| --- | --- | --- |
| None: half of the streams at each tick | 200, 203, 224 | 130, 133, 132 |
| `--ticks-per-token 1`: all streams at every second tick | 122, 159, 155 | 140, 139, 138 |
| `--relayed-fraction 0` | 126, 128, 123 | 131, 132, 130 |
| `--streams 174` | 160, 263, 132 | 268, 248, 219 |

The last row probably saturated the two CPUs of the client and the other nodes, and its second run
included start-up. In one 6 s sample of the real engine, with 680 tokens/s, two peers and no turn
starting or ending, the loop took 74 µs per token. The engine woke it exactly once per tick.

## What failed

| Attempt | Result |
| --- | --- |
| One wall-clock tick for all nodes, so that a receiver handles its peers' frames together | 157 µs against 182, but tokens queue at a shared client: the slowest tenth of the gaps was 166 and 166 ms against 141 and 145. Each process now draws its own phase. |
| Huge pages for Python's heap (`MADV_COLLAPSE` on a running node) | 104, 107, 119 ms/s before and 105, 116, 127 after |
| Calling `schedule_frame` and `timerfd_settime` through compiled entry points | Medians of 5 to 4 and 36 to 21 µs per call: 2 µs per token |
| A lazy silence timer in the client, instead of aiohttp's timer per chunk | 66, 66, 66 µs per token against 64-79 |

Not built: reading relayed frames only at the entry node's own tick, which would save two wakeups per
frame, but add up to a tick to the gap of every late token. Reaching 0.08 ms probably needs tokens
that travel in expert frames and are written to client sockets by kernels.

First tokens of 1-2 s in early runs looked like fsync stalls. A trace showed the benchmark's own 609
simultaneous first requests; its lead-in is now 5 s.

## Tokens in pairs (reverted)

A stream with a filled buffer releases one token at each tick. The trial released two at each even tick:
the same rate and the same longest gap, with about half the socket writes and relay frames.

Two clusters of four 2-core nodes [ran side by side](worker-wakeups.md#method) with 380 dialogues and
about 30% of the turns relayed. One run, three 10 s windows:

| Release | Event loop, µs per token | Token gap p50/p95/p99, ms | Good |
| --- | --- | --- | --- |
| Each tick | 146, 150, 142 | 63/126/130 | 99.7% |
| Even ticks | 116, 132, 124 | 120/129/133 | 99.7% |

That saves under 2% of a node's CPU time. I had checked only the slow gaps, but it also doubles the median
gap, whose target is 1.25 times the network floor. On Zen 5 machines the median went from 63 to 124 ms.

The rest of the profile is flat. With pairs, on nine nodes with 1,160 tokens/s each and 60% of the turns relayed, the loop
used 137 ms/s. Thread CPU time by callback, on two of them:

| Callback | Calls per s | ms/s |
| --- | --- | --- |
| Decoding and sending the engine's tokens | 26, 31 | 20, 19 |
| Writing relayed tokens to clients | 79, 65 frames | 14, 11 |
| Other delivery of frames, and its timer | 147, 134 | 14, 14 |
| Parsing frames, without TLS | 157, 137 | 15, 12 |
| Writing frames, half of them with tokens | about 135 | 12, 11 |

The other 60-70 ms/s are uvloop, TLS, the start and end of turns, and periodic tasks. No single change
to these was estimated at over 1% of a node's CPU time, so none was built: holding frames at the sender
in groups (0.5%), not disarming the `timerfd` (0.3%), and fewer calls per token (0.7%). The spill and
turn log threads together take 2-3%.

## Time to first token outside the engine

One traced run of 20 s, before the change below:

| Step | Median, p90, ms | When |
| --- | --- | --- |
| Parsed request to KV lease, at the home | 1.0, 1.3 | Always |
| Home lookup at a log replica | 4.5, 9.5 | First turn at this entry node |
| Ballot confirmation | 9.9, 24.2 | Hidden behind prefill |
| KV reload | 12.6, 18.4 | Before prefill, for a spilled cache |
| Writing the headers and the first token | 0.4, 0.5 | Always |

Relaying adds the link's round trip. The reload was the avoidable part: `synthetic-small` took one
read, verified whole. The first sixth of the layers now has its own file, and each layer is released
as it is verified. Regions of one sparse file would do the same, but its apparent size would exceed
the disk budget. `python -m benchmarks.kv_cache_spill`, wall ms in three alternating runs:

| | One file | Two files |
| --- | --- | --- |
| 5,600 tokens: prefill can start | 6.5, 6.6, 7.5 | 1.4, 1.5, 1.5 |
| 32,000 tokens: prefill can start | 26.4, 30.8, 31.6 | 4.3, 6.0, 5.1 |
| 32,000 tokens: whole reload | 26.9, 31.3, 32.0 | 25.9, 32.0, 32.2 |
| 32,000 tokens: writing one turn | 4.2, 3.2, 4.5 | 4.5, 4.5, 4.4 |

## Fragments

A fragment has no effect before its payload's last frame, so only that frame now waits for the
emulator. Receiving 216 KiB responses over 1 Gbit/s cost 5.6, 4.6 and 4.8 ms of CPU per MB before, and
4.3, 4.2 and 3.8 after, at the same rate.

## Keep-alives

A rebuild or a long message could be silent for longer than a client waits, and the disconnect
cancelled the turn. Sending headers at once would break the rule that errors precede them. So the home
sends an empty item every 4 s once the turn is admitted and its ballot is confirmed, and the entry
node turns that into the headers and then into comments. It drops the item while the home reports an
unreachable expert, so that this still ends in a 503. The load test measures silence between tokens,
so comments do not improve its verdicts. A 31,000-token message got comments at 8.0 and 12.0 s, and
its token at 12.5 s.

## The busiest entry node of 43 sites

The sections above measured one metro, with a benchmark that this one has replaced. `python -m benchmarks.event_loop` now runs 129 nodes
with timed engines. One has the busiest site's share at 145 dialogues per core: 1,800 streams enter there, it is the home of 350, and it holds a
replica of each one's log. That is 21,500 tokens and 62 turns a second. **The aim of 0.3 of a core is missed by far.** Both variants ran at the same
time on a quiet 32-core machine: two runs of three 6 s windows, and one run with HTTPS.

| Paced at | Event loop, cores | Process, µs per token | Mean save, ms | Median slowest tenth of gaps, ms |
| --- | --- | --- | --- | --- |
| The home, a token per item | 0.86-0.91 | 42-44 | 44-67 | 132-149 |
| **The entry node** | 0.70-0.77 | 35-38 | 40-46 | 118-132 |
| The home, HTTPS | 0.95-0.97 | 42-46 | 70-212 | 140-246 |
| The entry node, HTTPS | 0.80-0.85 | 39-41 | 40-48 | 119-145 |

With HTTPS, first tokens took 3.2 s and 0.6 s instead of 0.13, probably because the benchmark's one client process was saturated. An average node has a
sixth of these tokens. I expected a larger gain, since items fell by two thirds. But a nearly saturated loop already handles many frames per wakeup.

Samples by `SIGPROF`, at a third of that load among 12 nodes, when 25% of the items were off the grid instead of 14%:

| Part | Share |
| --- | --- |
| Writing to clients, mostly the system call | 23% |
| Pacing, detokenizing and timing | 17% |
| Receiving frames, a fifth of it the emulator's timer | 26% |
| Sending frames | 4% |
| The start and end of turns, and the log | 17% |
| uvloop itself, the timed engine and the rest | 13% |

`py-spy --nonblocking` put two thirds of its samples outside any callback, and was of no use. `perf` shows 55% interpreter and 28% kernel.

### Rivals for the first two rows

`python -m benchmarks.alternatives.token_writers`: 1,800 loopback streams of 10 tokens a second, three runs on a busy machine. Cores:

| Variant | Event loop | In all | With HTTPS: event loop | In all |
| --- | --- | --- | --- | --- |
| **The loop does everything** | 0.27-0.32 | 0.27-0.32 | 0.38-0.50 | 0.38-0.50 |
| A kernel without the GIL writes | 0.15-0.19 | 0.29-0.33 | 0.24-0.30 | 0.36-0.46 |
| That kernel also paces, from a table of events | 0.02 | 0.17 | No TLS | |
| A gateway process writes | 0.15-0.16 | 0.33-0.35 | 0.13-0.15 | 0.40-0.48 |
| A gateway process paces and writes | 0.02 | 0.29-0.36 | 0.02 | 0.41-0.51 |

None is in the product. Even the best leaves about 0.45 of a core, because frames and turns remain. The two that only write gain about 0.13, and must share each
socket with aiohttp. The two that pace need the stop strings and all three event formats again, in a kernel or across a process boundary.

**What would meet the aim** is a whole entry process: HTTP, routing and the relay's connections, with no engine and no log shards. By the shares above, the
node's own loop would keep about 0.15. Until then, a site with this share needs more nodes, or a load balancer that spreads its clients over the zone.
It has since been [built](entry-process.md).

### A turn

With replies of 15 tokens among eight nodes, the measured node took about 11 ms per turn as entry node, home and two replicas together. Frames were a third of it
(receiving 21%, sending 10%), the proposer and its broadcasts 11%, the home 11%, HTTP 11%, the replica 9%, and uvloop itself 13%. No function had over 7%,
so only fewer messages per turn would help.

### Copies within a site

Event loop ms per MB, for calls of 2 MiB on loopback, two to four runs each:

| Fragment | Sender | Receiver |
| --- | --- | --- |
| 60 KB, paced to 10 Gbit/s | 1.6-2.1 | 1.3-3.4 |
| **120 KiB** | 1.5 | 1.5-3.4 |
| 256 KiB | 1.4-1.7 | 1.4-3.2 |
| 1 MiB | 3.5-4.2 | 2.9-3.7 |

I expected whole payloads to be cheapest, and they are the worst. The receiver's low values had glibc's mmap and trim thresholds raised, so its
cost is largely page faults. The larger fragments also ran with a larger `TCP_NOTSENT_LOWAT`, which alone changed nothing. Virtual machines showed about
10 ms per MB, which this does not explain. Taking copies off the loop would.

## What the timed engines left out

Virtual machines showed 0.34-0.37 of a core at 145 dialogues per core, and the benchmark 0.15-0.17. `python -m benchmarks.event_loop` now runs the measured node and its
sibling whole, with a model of three layers, among 168 timed nodes. It replaces `benchmarks.average_node`. **The difference was the home's work per turn,** about 12 ms
with cold caches, and not the peer count: 17 nodes gave 0.28-0.38 on a busy machine. Standby copies and the `balanced` policy are still left out.

The busiest entry node of 171, on a quiet machine, by `benchmarks/event_loop/profiler.py` at b66f05f:

| Callbacks | ms per s |
| --- | --- |
| A turn at its home: admission, lease, sequence, quorum read, record and save | 60 |
| Receiving frames, with the emulator's timer | 35 |
| Sending frames | 35 |
| uvloop, TLS and the kernel | 34 |
| Calls of the entry processes: 45 routes a second, and local turns | 25 |
| Mirror copies and spill files | 25 |
| The engine's tokens | 18 |
| Periodic: load samples, reports, the weights' scrub, timeouts of 700 connections | 20 |
| The log's replica, and the rest | 23 |

What grows with the peer count is small: the timeouts take 3-4 ms/s, and `select_new_home` and `select_standby_nodes` 0.5 ms per call. Gossip floods at a bounded rate.

| Change | Effect by itself |
| --- | --- |
| **No reference cycles.** Two timers scheduled themselves, and a sequence kept its token callback | They left 2,300 objects a second, whose collection stopped the loop for 170-190 ms every 17 s. Now only aborted turns leave any, about 60 each |
| **Tokens every 500 ms** while the buffer is full | [A quarter fewer items](token-pacing.md#when-the-home-sends), in a model |
| **Niceness -15** for the event loops | On 64 virtual machines, runnable time fell from 0.15 to 0.08 of a core, the median save from 44 to 37 ms and the ballot's confirmation from 36 to 29. One short window, on the same population |

With all three, and the other changes of that hour, the busiest entry node's loop used 0.27-0.28 of a core and a save took 40-42 ms, against 0.30-0.35 and 45-59 ms. **That is one run
against two,** of two windows each: three more of those six runs stalled while creating their dialogues. The cause was not found. The load now has a timeout and prints each failure.

**On virtual machines the aim is missed.** At full size the loops used 0.43 of a core on average and 0.62 at most, and were runnable for 0.14 more. A save took 52 ms. That run was
saturated, and refused a sixth of its turns, but not for its loops: the ballot delayed even the slow first tokens by only 1 ms. No callback has over an eighth of the time.

The profile in `full-size.md` called garbage collection negligible. It was 1% of the time, but all in pauses that a first token cannot absorb.
`tests/test_reference_cycles.py` now looks for cycles, and the profiler reports each collection.

| Not kept | Why |
| --- | --- |
| Debian's Python, built with profile-guided optimization | 0.29-0.34 of a core against 0.28-0.38, in one run side by side. I expected a quarter less; the loop waits for memory |
| A CPU for the loop alone | 0.24-0.27 and saves of 30 ms, against 0.37-0.42 (partly under `perf`) and 49-54 ms, in one run each. It would take an eighth of the workers from long messages, and was not tried on a cluster |
| Frequent small collections | They promote a running turn's objects, so an aborted turn's arrays would wait for a full collection |
| [No home lookup for a first turn](patches/first-turn-without-lookup.patch) | It saves a twelfth of the turns one round trip to a replica, an estimated 0.1 points of good turns. But each repeated first turn then starts a prefill at a second node |

### Six more runs

The busiest entry node of 171 on a quiet 32-core EPYC older than Zen 5, in three alternating runs of two windows. b23a9e0 has [fewer relayed items](packets.md), and mirrors fewer caches:

| | Loop, cores | Mean save, ms | Each entry process, cores |
| --- | --- | --- | --- |
| Aim | 0.3 | 50 | |
| 0cbcfc0 | 0.31-0.34 | 45-53 | 0.42-0.52 |
| b23a9e0, two runs | 0.30-0.34 | 46-53 | 0.46-0.50 |
| One more of its runs, whose vCPUs waited four times as long for the host | 0.33-0.35 | 70-81 | 0.50-0.52 |

**The aim is narrowly missed, and the difference is within the noise.** The timed homes still send every 250 ms, so the entry processes cannot show that change.

None of the six runs stalled, so the cause of the earlier stalls is still unknown. A run keeps 23 cores busy, and even here the homes refused 110-200 turns. With too few CPUs, the setup retries
its refused turns without a limit, which would look the same. It now fails after 300 s.

### The first token outside its pass

On 64 virtual machines at 145 per core, a turn that was in time took 169 ms: 140 in the engine, 1 for the lookup at its home, and 27 between the client and the home. That
part has two real round trips of about 4 ms, the emulated link of a relayed turn, and five wakeups of two processes. The ballot's confirmation took 35 ms beside the prefill, and delayed no
first token on average. At one and a half times the load it took 85 ms, and the slow turns waited 132 ms for it: the loop then ran for 0.46 and was runnable for 0.25.

At full size that part took 50 ms, and 32 ms at 110 per core. The nodes' own counters split it, in ms. An entry's median is interpolated from buckets of 50 ms:

| Run | Entry node minus home, mean | Median at the entry | At the client | Difference |
| --- | --- | --- | --- | --- |
| 64 machines, 3673ff9 | 15 | 138 | 150 | 12 |
| 64 machines, 3bc047d | 24 | 153 | 165 | 12 |
| 172 machines, 110 per core | 16 | 151 | 175 | 24 |
| 172 machines, 145 per core | 24 | 173 | 208 | 35 |

**So the growth lies between the generators and the nodes.** At 145, shards whose loop lagged by 8-12 ms at p99 had medians of 188-191 ms and 73% good turns. Those with 26-31 ms had 226-244 ms
and 53-60%. The generators' loops, their tunnels and their new connections were not told apart.

Next steps, by expected gain. None is tested:

1. **More generator machines,** until every shard lags under 10 ms. That is no gain of the product, but about 18 ms of the median. Sample their bare round trip and tunnel, and count new connections:
   48 processes spread over 160 nodes, and close a connection after 15 s.
2. **Keep more turns at their entry site.** The entry-to-home part rose by 9 ms in the build that mirrors across sites, and about a tenth of the turns ran at a mirror.
3. **Compare niceness 0 and -15 on alternate nodes.** Its one window added 1 ms to a pass's lateness. But a pinned worker cannot preempt such a loop, and the full-size run, which had 39 ms, had no control.
4. **The loops themselves** are 0.68 of a machine's 5.9 busy vCPUs. Halving them would free 6%, so they alone cannot give the missing 15% of throughput.
