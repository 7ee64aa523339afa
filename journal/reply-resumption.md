# A reply that survives a break

## Problem

A reply lived in one connection. A client that reconnected every 10 s never finished a 20 s reply, a home's crash gave 15 s of silence, and a link
that dropped for 0.1 s stalled streams for 9 s. Each break decoded the reply again from its start.

## Design

A reply is a function of its request, so its tokens are a cache that any node can check. Each kind of break uses the nearest copy.

| Break | Copy | Cost |
| --- | --- | --- |
| The link between entry node and home is reset | The running turn, which outlives its connection by 2 s | A handshake and a quorum read. The jitter buffer covers them |
| The client or its entry node leaves | The engine's samples and state hashes, for 60 s | One row |
| The home is lost or has hung | The entry node's tokens | One prefill of them |
| A node that is both is lost | The mirror's tokens, up to 0.5 s old | The same |

- **Every attempt streams from token 0.** I had planned to rejoin at an offset. But a reply's ids are a few hundred bytes, and comparing the
  repeated ones finds a faulty home.
- **The pause is in the engine,** keyed by the whole `GenerationRequest`. My first plan kept the tokens at the home, and passed them as forced tokens.
  That recomputes every row for its state hash, an estimated 0.6 s for 2,000 tokens, and needs its own rules for equality and deletion.
- **A hung worker leaves the node running.** Exiting would let a supervisor restart it, but the thread may only be stopped or paging, and the node's log
  replicas and relays still work.
- **A stream fails after 1.5 s of silence,** when its peer counts as unreachable. Other calls still wait 3 s.

## Measurements

Single runs on three small sites.

| Case | Before | After |
| --- | --- | --- |
| A client reconnects every 6 s, at alternating nodes | Never finishes | Four attempts; 500 tokens decoded for a reply of 500 |
| The home is killed after 500 tokens | All are decoded again | 0.4 s without text; 49 tokens decoded |
| A worker thread is stopped | Silent and healthy | The stream completes elsewhere; `/health` is 503 |

On six one-core nodes with 400 dialogues, in one run of 45-60 s per case, with no violation:

| Case | 8a7cc97, with 560 dialogues on another machine | Now |
| --- | --- | --- |
| One site's links drop for 0.1 s in every 10 | 73-87% good, against 95-99% | 98.7%, against 97.0% |
| 30% of the turns disconnect, and retry from the start after 1 s | New text after 9-10 s at the median | 1.35 s; 1.49 at p95 |

The aim was 1.3 s at p95. By reading, the entry node paced the repeated tokens, which takes three or four releases. It now sends them at once; that was not measured.

### With entry processes

`python -m benchmarks.reply_breaks`: three idle sites of two nodes with one entry process each, on two shared CPUs, and a context of 3,000 tokens. The
longest silence in ms, in three turns each. The replies of the last two rows were checked with `reference`; the run of the first three timed out before that step.

| Break | Aim | After 10 tokens | After 600 |
| --- | --- | --- | --- |
| The client reconnects at another node | 300 | 14-34 | 16-18 |
| The link to the home drops for 0.1 s | 500 | 113-114 | 114-116 |
| The home is killed | 2,000 | 130-208 | 112-131 |
| The entry node is killed | 2,000 | 148-167 | 147-172 |
| A node that is both is killed | 2,000 | 556-847 | 350-364 |

A killed process resets its connections. A machine that falls silent adds the 1.5 s of a stream's timeout.

The six one-core nodes again, without entry processes and with only 260 dialogues, in one run: with dropping links 86 of 86 turns were good, against 83 of 85.
After a disconnect and a retry delay of 1 s, new text came after 1.01 s at the median and 1.07 s at p95.

At the full 560 dialogues, in one run of 45-60 s per case, whose final check of the histories did not finish:

| Case | Result | Control | Aim |
| --- | --- | --- | --- |
| One site's links drop for 0.1 s in every 10 | 97.7% of 221 turns good | 99.0% before, 97.2% after | Within two points |
| 30% of the turns disconnect, and retry from the start after 1 s | New text after 1.02 s at the median, and **1.38 s** at p95 | | 1.3 s |

The probable cause of that miss, not isolated: the entry node recognizes repeated tokens only by a first batch of over 12, and so paces a shorter one. A smaller threshold would also
flush the draft of a first pass. A client that sends `Last-Event-ID` gets no repeated tokens.

### With marked tokens, and a buffer of 24

The home now says how many tokens a retry repeats, and the entry node sends those at once. [The larger buffer](packets.md) also leaves more tokens that the client has not read.
The two were not measured apart. 560 dialogues on six one-core nodes at 50-60% of their CPUs, in one run of 45-85 s per case. Its final check of the histories again timed out.

| Case | Result | Control | Aim |
| --- | --- | --- | --- |
| One site's links drop for 0.1 s in every 10 | 96.8% of 218 turns good | 97.2% before, 97.7% after | Within two points |
| 30% of 392 turns disconnect, and retry from the start after 1 s | New text after 1.02 s at the median, and **1.03 s** at p95 and at most | | 1.3 s |

`python -m benchmarks.reply_breaks --streams N` crashes a node while N other replies run. The longest silence in ms, after 10 and after 600 tokens:

| Killed | 90 streams on six CPUs, once each: the timed reply | The worst other reply | 36 streams on two CPUs, twice each | The worst other reply |
| --- | --- | --- | --- | --- |
| The home | 114, 109 | 1,536, 339 | 256-470, 115-158 | 3,672, 1,248 |
| The entry node | 285, 242 | 948, 322 | 847-1,123, 506-612 | 3,631, 683 |
| A node that is both | 1,031, 1,724 | 331, 327 | The run timed out | |

So the aim of 2 s holds with a CPU per node. With three nodes per CPU, five replies missed it; why was not traced. Neither run covers a saturated cluster, which does not mirror short caches.

## What I missed

In an overloaded run ([token-pacing.md](token-pacing.md#on-a-cluster)), the median wait for new text after a disconnect was 0.15-0.26 s in three of six runs, and 11-17 s
in the others. By reading, the retry was refused like any new turn. A resumed reply now has the highest load limit. That has a unit test, but no new run.

## Not covered

The loss of a whole site that is both entry and home, and the crash of such a node without a mirror, decode the reply again. So does an
OpenAI request without a key, whose retry cannot be recognized.
