# The control loop's frames on an average node

## Problem

At 145 dialogues per core on [43 sites](43-sites.md), an average node's event loop ran 57% of the time. The aim is 20%.

A profile of a home among 129 nodes, with 350 streams from 80 entry nodes and 45 turns a second as a log replica, had 0.24-0.31 of a core. **It pays per frame and per wakeup,
not per byte or token:** about 90 µs to send a frame, and 200-450 µs to receive one, because each wakeup starts with cold caches. The emulator's timer adds a second wakeup, of 100-240 µs.
An idle node uses 0.03 of a core, half of it for heartbeats. No periodic job reaches 0.004.

## What changed

| Frames per second, sent + received | Before | After | Change |
| --- | --- | --- | --- |
| Pings and pongs, with 80 entry nodes | About 190 | | A caller pinged at every tick while it had a call. Now only after a silent tick, or every 5 s |
| The same, with 26 | About 85 | About 22 | |
| `announce_home`, sent | 20 | 8 | One holder for a turn of the dialogue API, not three |
| `get_time`, sent | 12 | 6 | The second peer is a hedge. A cancellation per turn goes too |
| **All** | **477 + 198** | **425 + 165** | |

A reply without stop strings is also decoded once at its end, keep-alive timers share the tick, and the [starvation detector](slow-sites.md#wakeup-delay-relative-to-the-neighbors) left the loop.

`python -m benchmarks.average_node --count-frames`, on a quiet 32-core machine, three alternating runs of three windows. Both builds have entry processes:

| | Event loop, cores | Wakeups per s | Mean save, ms |
| --- | --- | --- | --- |
| Without these changes | 0.13-0.19, mean 0.169 | 504-564 | 28-33 |
| With them | 0.13-0.18, mean 0.161 | 452-486 | 30-37 |

**The gain in CPU time is within the noise,** and a save may have become 2 ms slower. I expected 0.03: with realistic locality there were fewer pings to remove. The benchmark has no real
engine or KV cache, and virtual machines that lose CPU time are slower, and **there the aim is missed:** on 43 sites, with these changes and the entry processes, the loop used 0.23 of a core at 80
per core and 0.37 at 145, plus 0.18 runnable. That set of machines was also quieter than the one with 0.57.

**The cost.** A home notices a silent entry node after 8 s instead of 3. An import of a dialogue-API history rebuilds its cache if the one holder has restarted.

## What remains

Of 179 ms per second on a busy machine: tokens 55 (250 frames), the log about 55, the start and end of turns about 30, and heartbeats about 15.
A real engine and KV cache add about 4 ms per turn, and 5 ms per second for the load samples. No function outside the socket writes has over 5%.

| Not built | Why |
| --- | --- |
| Batches every 375 or 500 ms while the buffer allows | In `benchmarks.pacing`, 15-40% fewer items. But with passes of 240 ms, 4 streams to one entry node still need 8.0 frames a second instead of 8.7, and 16 need 22 either way: low buffers cause the frames. It also cost up to a point of replies on time |
| Tokens that ride with an urgent frame | A frame is due on the grid as long as any stream to that node has a token |
| Parsing without a copy | Built, and not measurable: 280-370 µs per frame with either |
| Skipping a fresh inventory exchange | 0.003 of a core, for a four times slower repair of a lost update |
| Slack in the emulator's timer | It would help only emulated clusters, and add to every hop's latency |
| A save without a new clock sample | [A paused machine](bugs/paused-clocks.md) needs it |
