# Packets outside the experts

## Problem

At [full size](172-nodes.md) the tunnel and the kernel took 1.5 of a machine's 8 vCPUs. The report gave 14,400 packets a second for the median node and 45,000 for the
busiest, of which expert frames explained about 6,000. The guess was that client streams and control traffic were half of all packets, and worth a tenth of the CPU time.

**That guess was wrong. They are a third of the sent packets, and the changes here save an estimated 1% of a node's CPU time.**

## What the packets are

Those two figures mixed two interfaces: the sampler took whichever had sent more bytes, and some nodes had negative rates. TCP's own counters, as a mean of the 20 servers
of one metro at 145 dialogues per core, before these changes:

| Per node and second | Data, sent | Pure ACKs, sent | Data, received | Pure ACKs, received |
| --- | --- | --- | --- | --- |
| Experts | 6,580 | 1,860 | 6,590 | 1,860 |
| Clients | 2,770 | 20 | 20 | 2,770 |
| RPC: relayed tokens, the log, gossip | 530 | 420 | 530 | 420 |

A regression over the 145 nodes of the full-size run that had under 0.3 vCPUs of steal gives the marginal CPU time:

| | Tunnel and kernel | Entry processes | Control loop |
| --- | --- | --- | --- |
| A token that enters at the node | 31 ± 4 µs | 62 ± 1 µs | 9 ± 1 µs |
| A write of expert frames | 53-89 µs, with and without the bytes as a variable | | |

So all client streams cost an average node's tunnel 0.1 of a core. About 1.1 cores depend on neither variable within the observed range.

`python -m benchmarks.event_loop --profile FILE` now counts frames by method. A home with 10 turns a second, among 63 nodes, sent per second: 187 frames of tokens,
about 200 of the log, 42 heartbeats, 27 for the time, 11 announcements and 13 pings or pongs. Its entry processes added 24 pings. Only their idle pings, 11 a second, grow with the peer count.

## A larger buffer, and no pings while it is full

Far entry nodes have one or two streams from a home, so their items hardly share a frame. Fewer items need a longer interval, and that needs a larger buffer. But a caller pinged
after one silent tick, so an interval of 1 s would have cost a ping and a pong for each item that it saved.

- The jitter buffer holds 24 tokens instead of 12, and a reply whose buffer allows it sends its tokens once per second.
- A connection's silence counts only while one of its streams has fewer than 9 tokens left. Those last about as long as the detection takes.
- The home drains its estimate at 102 ms per token instead of 105. With 105, the error grew for longer before the limit corrected it, and replies on time fell by 2-5 points.

`python -m benchmarks.pacing --replies 2000`. **It is a model,** and it does not charge for the 2% more urgent passes. Cells are before / **now** / with the rival below:

| Pass, ms | Relayed items per token | Writes to clients per token | Slow gaps, % | On time, % |
| --- | --- | --- | --- | --- |
| 150 | 0.21 / **0.13** / 0.13 | 0.72 / **0.73** / 0.59 | 0.9 / **0.8** / 1.9 | 70.0 / **70.8** / 70.8 |
| 170 | 0.26 / **0.17** / 0.17 | 0.79 / **0.81** / 0.66 | 2.9 / **2.5** / 5.3 | 46.7 / **46.9** / 47.3 |
| 200 | 0.34 / **0.25** / 0.25 | 0.87 / **0.89** / 0.74 | 12.6 / **11.1** / 20.0 | 19.0 / **18.6** / 19.0 |
| 240 | 0.40 / **0.35** / 0.35 | 0.93 / **0.95** / 0.83 | 34.6 / **33.5** / 39.6 | 3.4 / **3.4** / 3.5 |

With the full-size run's spread of entry nodes, a Numba copy of that model had 227 frames a second to other sites instead of 318. Buffers of 18 and 32 tokens had 241 and 210.
The real home above, whose streams go to only 24 far nodes, sent 161 instead of 187, in one run each. Its loop's CPU time did not change measurably on that busy machine.

**The cost.** Text in mid-reply is up to 24 tokens behind the model, and a stop string is noticed up to 1 s later. A reply that has 24 unsent tokens sends them at once.

## What failed

| Attempt | Result |
| --- | --- |
| [One write per 125 ms,](patches/one-write-per-125-ms.patch) with the tokens that are due | 17% fewer writes, or 0.5% of a node's CPU time, for twice the slow gaps. The margin to 150 ms is what absorbs the client's jitter: with a mean of 10 ms, slow gaps rose from 9% to 28% |
| One write per 112 ms | 9% fewer writes. No loss with 4 ms of jitter, and 5 points with 10 ms |
| Shorter gaps at a low buffer | 1-3 points more slow gaps, since the buffer runs empty |
| The loops on a CPU of their own | On virtual machines they used 0.55 of a core together instead of 0.63, but were runnable for 0.51 instead of 0.25 ([variants.md](variants.md)) |

Not built, after an estimate:

- **Delaying the clients' ACKs.** Linux bounds the delay by the larger of the round trip and 40 ms, so no ACK can cover two events.
- **A phase per entry site for a home's batches.** A batch blocks the loop for about 30 ms once a second, which adds about 1 ms to the mean first token. Spread frames would each start with cold caches.
- **Fewer messages per turn.** A log read to three replicas instead of four saves 0.007 of a core.

## The late first tokens

Late short turns spent 311 ms outside the engine. **I expected TCP retransmissions, but that time has no peak at 200 ms or at 1 s.** It is a smooth tail up to 3 s, and depends on both ends:

| Turns with over 200 ms outside the engine | % |
| --- | --- |
| Entry nodes with under 2,000 tokens a second; with over 8,000 | 0.5; 6.0 |
| The best five generators; the worst one | 0.6-0.9; 10.2 |

The median was 30-35 ms at the best generators, and 70-76 ms at the two with the most steal. Each generator's tunnel carried about 30,000 events and as many ACKs a second.
That supports [the queue in the generator's tunnel](load-generator.md#generators-without-steal-differ), which more generator machines remove and no change to the server does.
