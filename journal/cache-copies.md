# Copies of caches without the event loop, and what fills memory and disk

## Problem

At 145 dialogues per core on [43 sites](43-sites.md) the event loop saturated. Copies cost it about 10 ms per MB, 45% of turns reloaded
their cache in a reported 175 ms, and nearly every spill disk was full.

## Where the bytes go

| Option | Verdict |
| --- | --- |
| Python threads with the `ssl` module | Not built. It returns one record of 16 KiB per call, so a MB takes the GIL 64 times |
| A copier process | Not built. The pool would have to be shared memory, and the index would be split |
| KV streams on the expert connections | Not built. The workers would pay for TLS, at the priority of decode |
| **A thread per connection that stays in a kernel** | Built, on the pipes that reloads already used |

One kernel sends a message and receives the next, so both ends use it. The connections share the expert port, told apart by ALPN: a fourth port would have
changed every node's file and firewall. Spill writes, deletions and the copy out of the pool became jobs of the same kind. A write used to be two
jobs of a Python thread, each with a task for its timeout; it is now one, and one timer watches all of them.

A mirrored turn was an offer and a store, each with all token ids. Now the home remembers what its sibling holds, and sends those blocks at once. A wrong guess wastes
one chunk. A standby node is asked by a hash on the control connection, because it usually needs nothing, and a bulk connection costs a handshake.

`python -m benchmarks.kv_cache_mirror`: two processes without engines, at 9 turns a second, on a machine with a load average of 18-25 on 32 vCPUs. CPU ms per turn,
with its lease, reload and spill. The control is 7a02cf0.

| Three alternating runs | Home's loop | Home in all | Sibling's loop | Sibling in all |
| --- | --- | --- | --- | --- |
| A turn of 550 tokens (0.7 MB), control | 3.7, 4.9, 4.6 | 6.1, 8.3, 7.8 | 2.3, 3.1, 2.8 | 3.6, 5.0, 4.4 |
| **The same, now** | 2.5, 3.0, 3.3 | 4.5, 5.2, 5.6 | 1.0, 1.1, 1.3 | 1.9, 2.2, 2.5 |
| A history of 5,000 tokens (4.4 MB), control | 12.6, 14.3, 14.0 | 16.1, 18.7, 18.5 | 14.6, 17.1, 11.1 | 19.2, 23.4, 17.1 |
| **The same, now** | 4.7, 3.6, 4.8 | 12.1, 8.8, 12.1 | 3.7, 2.8, 3.7 | 9.9, 7.3, 9.9 |

**The least possible** is, by estimate, about 1.5 ms at the home and 0.7 at the sibling: 0.7 MB through two copies, a checksum and TLS at 1-2 GB/s, and the requests of a 5 MB reload. The rest is Python
that runs with cold caches. No function has over 5% of it; filling the jobs' structs takes a fifth.

### What failed

- **A wrong reply, found by the random interleavings before it landed.** A write is planned one iteration before it is submitted. If the cache was cut in between, to
  before the write's first block, a negative slice selected blocks from its end, which were saved under valid checksums.
- Numba cannot type a walrus operator in a condition. The error was raised in the job thread, so every test waited for its timeout.
- The kernel creates only the spill directory, not its parents. That broke the engine tests, which had no data directory.

## What fills memory and disk

`python -m benchmarks.kv_cache_occupancy` runs the real index for a node of `dunmere.toml` with 1,160 dialogues at 100 ms per token, as many mirrors, and standby copies. In GiB, before the change below:

| | Memory | Disk | Its tokens |
| --- | --- | --- | --- |
| Running turns | 1.37 | 1.17 | 1.13 |
| Dialogues whose users think | 2.47 | 3.58 | 3.48 |
| Ended dialogues | 0.17 | 1.61 | 1.56 |
| Mirrors, of which 0.28 have ended | 0 | 4.05 | 3.92 |
| Standby copies | 0 | 1.58 | 1.56 |

**Nothing is wasted in memory, and a full disk is its normal state.** Copies never take memory, ended dialogues take 4%, and block rounding 3%. Live KV is 4.6 GiB, so some turns must
reload: 23% here. The machines had 45%. Probable reasons are that their replies took 174 ms per token, and that every switch to a mirror reloads; this was not traced.

The disk is too small for everything: live KV, its mirrors and standby copies, and the ended dialogues that cannot be told from thinking ones.

| Disk | A copy's idle time counts | A copy displaces what is idle for | Turns that rebuild | Mirrors missing | Standby missing | Blocks copied per turn |
| --- | --- | --- | --- | --- | --- | --- |
| 12 GiB | 4 times | 300 s | 0.73% | 14% | 20% | 12.2 |
| 12 GiB | 6 times | 300 s | 0.38% | 19% | 26% | 14.4 |
| 12 GiB | 4 times | 900 s | 0 | 77% | 46% | 3.0 |
| **12 GiB** | **4 times** | **300 s; 1,200 s for a new one of over 16 blocks** | **0.07%** | **19%** | **68%** | **3.9** |
| 12 GiB | 4 times | The same, over 8 blocks | 0.07% | 21% | 67% | 3.8 |
| 12 GiB | 3 times | 300 s; 900 s over 16 blocks | 0.32% | 15% | 55% | 4.6 |
| 24 GiB | 4 times | 300 s | 0 | 0.2% | 0.4% | 4.3 |

Copies displaced the home's own caches and each other, and were then sent again whole. The chosen rule keeps extending what exists, and mirrors every new dialogue, but a large copy that was
evicted returns only into spare space. **It gives up two thirds of the standby copies,** so more long dialogues rebuild after a site's loss. A larger disk is the real remedy.
A standby copy also aged while its dialogue had turns, since only an extension counted as a use; every row has that fixed.

**Wrong guess: copied bytes are cheap once they are off the loop.** The second row was chosen first, for its fewer rebuilds. On 43 sites the machines then sent 360 Mbit/s besides expert frames, of which
that row predicts 225, and their tunnels took over a core. The statistics now count the bytes by purpose.

**The 175 ms were the event loop's.** The reload was timed by a task on the saturated loop, although no worker waits for that task. The reading thread now takes the times. On 43 sites at 145 per core,
43% of turns reloaded: the first layers came after 2 ms and the last after 6, within a first pass of 185 ms. Starting the load at the entry node could gain only those 2 ms,
and was not built.

**Live KV at three times memory** was 91.6% good, against a target of 95%, in one run of 90 s on the layout of [the site's loss](site-loss.md#streams-that-entered-and-ran-at-the-lost-site) with 152 MiB per node.
74% of turns reloaded, in 6 ms, and none was rebuilt. Memory caused 2 of the 25 refusals. The other 23 were for compute, all in the last 13 s, when other processes probably slowed the nodes, and 5.2% had a late first token.
With full memory and earlier admission rules, 3-4% had a late first token; there was no control of the same build.

## A switch to the mirror

It cost a quorum read, the home's answer and the tokenization of the history before prefill, and then a second read. The cache's token ids are the history but for the last
sampled token and the reply's suffix, so each copy now carries those and the turn count. The mirror starts at once, and streams only if the log's history equals the presumed one.
Getting the view from the home instead would have waited for the node that the turn is leaving because it is slow. The gain was not measured by itself.

## Parallel prefill from the mirror

A peer that holds the context's blocks, by a SHA-256 of their tokens, reads them from its disk. The reader and the stream each add their tokens to a layer's count. The home
always sends the last cached token's block, so no segment can return before the home's own load, which would make that count no prefix. A split at the mean context
sends 0.2 MB instead of 5. Its time was not measured.

## 1 GB caches

**Loading** 1.01 GB, in seconds, three runs each. Reading both files sequentially in requests of 64 MiB took 0.16-0.25.

| Layers per request | 1 thread | 4 | 8 | 16 |
| --- | --- | --- | --- | --- |
| 1 (330 KB) | 0.56-0.63 | 0.25-0.34 | 0.21-0.29 | 0.22-0.26 |
| **2** | 0.35-0.38 | 0.20-0.32 | **0.20-0.25** | 0.21-0.24 |
| 4 | 0.34-0.37 | 0.23-0.32 | 0.22-0.29 | 0.22-0.29 |

The chosen cell is 78-89% of the sequential read beside it. The threads split the blocks, not the layers, so the first layers come as early as possible. They are a separate
pool, which keeps a short dialogue's load from waiting.

**The loss of the home.** The replacement usually had the copy already, but a node's load could outweigh the hash. Then it fetched for 8 s and computed the rest, which took 63 s. It now redirects the turn
to the copy, also for chat completions, whose replacement ignored that hash. `python -m benchmarks.kv_cache_failover`, one run each with four 2-core sites on two shared CPUs:

| 31,000 tokens | 7a02cf0 | Now | Limit |
| --- | --- | --- | --- |
| The standby copy, at 1 Gbit/s | 15.0 s | 10.8 s | 7.8 s |
| A turn from memory: first token; per token; p95 gap | 0.24 s; 57 ms; 124 ms | 0.18 s; 51 ms; 124 ms | |
| Three short turns at its home meanwhile: refused; ms per token | None; 81-167 | None; 71-106 | |
| First token after a restart | 1.7 s | 1.8 s | 0.3 s |
| **First token after the home is killed** | **57.7 s** | **1.6 s** | 0.3 s |

The control already left the home open to others, so this entry changed nothing there. The faster load did not shorten the turn after a restart. That was not traced;
the pool's pages are new then, and the history is tokenized again.

## Mirrors take the space of resident caches

With [mirrors at other sites](partners.md) there are no standby copies, but ended dialogues took their space, and 15% of the mirrors were still missing. A third of the disk
duplicated the memory. A node's own writes already took such files' space, and copies now do too. `python -m benchmarks.kv_cache_occupancy`, with 12 GiB:

| Dialogues | A copy's idle time counts | Copies displace resident caches' files | Turns that rebuild | Mirrors missing | Blocks written per turn |
| --- | --- | --- | --- | --- | --- |
| 1,160 | 4 times | No | 0.04% | 14.7% | 3.1 |
| 1,160 | Twice | No | 0.25% | 9.1% | 3.1 |
| **1,160** | **4 times** | **Yes** | **0** | **3.3%** | **5.6** |
| 1,160 | 3 times | Yes | 0 | 1.9% | 6.2 |
| 1,400 | 4 times | No | 0.20% | 27.7% | 3.0 |
| 1,400 | 4 times | Yes | 0 | 9.5% | 11.7 |

A cache without a file is written whole when it must leave memory, and a crash loses it. Its mirror remains.
