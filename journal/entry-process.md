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

@@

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
