# Entry processes

## The problem

At 145 dialogues per core on [43 sites](43-sites.md), a node's one event loop ran or was runnable 86% of the time. Saves took 441 ms and
refusals 2 s, because Paxos and admission waited behind the tokens of relayed streams. [Moving only the writes](event-loop.md#rivals-for-the-first-two-rows)
would have left about 0.45 of a core on the busiest entry node.

## Where to cut

| Design | State to replicate | Control loop per turn | |
| --- | --- | --- | --- |
| The entry routes by itself | Membership, load reports, the shard map, three kinds of hints, mirror placement; and a log client with its own ballots | Nothing, but a feed per process | Not built |
| **The entry asks its node for each attempt's home** | Tenant limits, the emulated links, and four flags | One call and one notification | Chosen |
| The node runs the whole service, and the entry only streams | None | Parsing, digests and decoding of histories too | Not built |

The first was the plan. But routing is one decision per turn, against 350 tokens, and its inputs are most of a node's soft state. With the
second design every process of a node also agrees on hints, and a stopped main process starts no turn.

- **The channel is a socket pair, not `Transport`.** A node's own name can resolve to its successor, a fenced node closes its incoming
  connections, and TLS and the emulator would cost each local token. The same entry runs in the node's process over a channel that calls the handlers directly.
- **The processes are forked** after the imports, and before the weights and the first thread. So they share Numba's pages instead of avoiding it, start at once,
  and inherit shared memory. The link emulator is a kernel, so an entry without Numba would have needed a second one.
- **An entry process pings every peer.** The node's connections were kept open by the log and by gossip. The entry's would have cost each first turn a handshake.
- **The home now drops keep-alives** while it lacks an expert. The entry did that from the home's gossiped report, which it no longer has.
- **Tools that stall or pause a node signal all of its processes.** Otherwise the noise model would have spared the entry, and faked a gain.

## Measurements

**The control loop of the busiest entry node fell from 0.58 to 0.16 of a core, and the node's time outside its engine rose by 11 µs per token,** which is about
0.6% of a token's whole cost. `python -m benchmarks.event_loop --nodes-per-site 2` at 088ef835: 85 peers, 21,400 tokens and 62 turns a second. Three alternating
runs of two 6 s windows, two variants at a time on a quiet 32-core machine:

| Entry processes | Control loop, cores | Each entry process | All, µs per token | Mean save, ms | Median first token, ms | Median slowest tenth of gaps, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 0.56-0.61 | | 27-30 | 28-31 | 124-128 | 117-121 |
| 1 | 0.13-0.16 | 0.45-0.53 | 30-34 | 26-29 | 124-127 | 115-119 |
| **2** | 0.15-0.17 | 0.29-0.33 | 37-41 | 28-35 | 124-125 | 115-118 |
| 2, HTTPS | 0.15-0.17 | 0.35-0.43 | 43-49 | 28-32 | 137-148 | 117-166 |

7a02cf0 took 0.65-0.86 of a core, 32-41 µs and 35-173 ms per save, and with HTTPS 0.80-0.95, 39-51 µs and 36-1,089 ms. That was with 128 peers, in three runs on
another machine, two of them on a busy host, so it is no exact control.

**Wrong guess:** that splitting would also lower the time per token. Each process has its own wakeups, and its own frames from each home.

On 43 sites of two 8-vCPU nodes, each with two entry processes, in one window per load:

| Dialogues per core | Control loop: median, busiest entry node | Its entry processes together | Mean save, ms | Late first tokens: busiest site, all but the three busiest |
| --- | --- | --- | --- | --- |
| 80 | 0.23, 0.25 | 0.39 | 41 | 2.7%, 3.8% |
| 145 | 0.38, 0.41 | 0.62, and 0.50 runnable | 73 | 16%, 15% |

The late turns are those with a message under 250 tokens. So the busiest site is now about as good as the others, but at 145 every control loop is above the aim of 0.3,
and saves above 50 ms: what remains is the home's and the log's work. One entry process would have been running or runnable nearly all the time there, which is why
eight cores get two. On one-core nodes at three times their capacity, an entry process cost 15% of the tokens (one run each, on a shared machine), so they get none.

Not built: sending new connections to the first process until it is busy. That would save an average node the second one's 8 µs per token, but kept-alive
connections would then have to be closed to rebalance.

### Refusals

`benchmarks.overload` on six one-core nodes, with 3.4 to 4 times as many tokens offered as served for 50 s, one run each. `busy` took 18 / 45 / 81 ms at p50 / p95 / p99 without
entry processes, and 20 / 53 / 81 ms with one.

## What a token costs an entry

Samples by `SIGPROF` at 8,000 tokens a second from 11 peers, 33 µs per token:

| Part | Share |
| --- | --- |
| Writing to clients, nearly all the system call | 33% |
| Pacing, detokenizing, encoding and timing | 19% |
| Receiving frames: TLS, the emulator's timer and items | 31% |
| The start and end of turns, with aiohttp | 11% |

That is after a shorter path for a token that is a whole character, and for a client that keeps up. Without the system call, 1,800 streams
of ASCII took 11.6 and 11.9 µs per token before, and 6.9 and 7.2 after. What remains is under 2% of a node's 2 ms per token.

## What failed

The first comparison ran three benchmarks of 129 nodes at once on ten CPUs each, and timed out without output. Many nodes in one process time out each
other's handshakes at their start when their CPUs are short, which 44 nodes on two CPUs showed again. I had not run the changed benchmark first.
