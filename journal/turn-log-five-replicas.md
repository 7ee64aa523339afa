# What five replicas cost

**Problem.** The event loop saturates at scale, so the log's time on it per turn should not grow with five replicas. Sending each
request to all five about doubled it. The first version missed that target by a third. **The [second](#second-version) is level with three replicas, and misses the next target, half of that.**

**Method.** `python -m benchmarks.turn_log_turns`: twelve nodes in one process, with real TLS and fsync, no link delay, and two turns at a
time. A turn is a home lookup, a confirmation and an append of 2,000 bytes. Times are totals over all nodes, and include their background work.
The variants alternated three times on two CPUs of a busy machine. The control is 8a7cc97, with format 2.

| Variant | Event loops, ms | CPU, ms | Confirm, median ms | Commit, median ms | Frames | kB sent |
| --- | --- | --- | --- | --- | --- | --- |
| Control, three replicas | 3.6, 3.3, 4.3 | 7.5, 7.2, 8.8 | 3.5, 3.2, 4.1 | 5.6, 5.4, 6.8 | 14 | 7.7 |
| Five, asking all | 6.9, 10.1, 8.0 | 16.0, 23.4, 18.6 | 7.5, 10.7, 8.9 | 11.6, 16.5, 13.8 | 24 | 13.0 |
| **Five** | 4.6, 4.7, 5.6 | 11.0, 11.1, 13.3 | 2.2, 2.3, 2.9 | 12.3, 11.5, 14.4 | 18 | 12.1 |
| - without the head cache | 5.6, 6.4, 6.3 | 13.5, 15.8, 15.5 | 5.0, 6.2, 6.3 | 10.8, 12.8, 12.6 | 19 | 12.2 |
| - reading from all five | 6.1, 4.3, 5.7 | 14.1, 9.8, 12.8 | 4.4, 3.2, 4.2 | 13.3, 8.5, 13.8 | 23 | 12.7 |
| **Three** | 3.4, 2.8, 3.8 | 7.1, 6.3, 7.9 | 1.4, 1.2, 1.5 | 7.0, 6.6, 9.9 | 12 | 7.2 |

All nodes share one interpreter lock here, so the commit time is mostly the sum of five replicas' work. On separate machines it
is the third fastest one's. That was not measured. Stored bytes grow by two thirds.

## Changes

- **The head cache** answers a read whose caller lacks no entry, on the event loop. It saves 1.2 ms, and a confirmation no longer waits
  behind writes. A key that the replica has not written since a fence or map last changed still takes the queue.
- **Reads go to the nearest quorum,** and to the others after its round trip plus 20 ms. That saves four frames. Its gain in time is within the noise.
- **Callbacks** collect the votes and wake the loop after a batch, in place of `asyncio.wait`. They were not timed alone.

## Not built in the first version

- **Batches per peer.** The messages of one loop iteration already share a frame. At 50 turns per second over 28 peers, a node sends each peer
  about nine accepts per second, so a larger batch needs a delay of over 100 ms.
- **Sending the two spare accepts late and without a response** would save at most two frames and two wake-ups of the storage thread. But a commit would then wait for three
  particular replicas, where machines stall for tens of milliseconds.

What remains is the fixed cost of a call. In a profile, frames and TLS took about a third of the loops' time, and the hand-off to the storage thread a sixth.

## Second version

On 43 sites at 145 dialogues per core, a save took 441 ms and a confirmation 306 ms. A saturated loop charges one iteration for each task switch, and a save had about 14.

| One later turn | First version | Second |
| --- | --- | --- |
| Frames: lookup + confirmation + accept | 2 + 6 + 10 | 2 + 6 + 6, and 2 one-way at the next tick |
| Batches, each with a thread hop and an fsync | 5 | 3. The other two ride in a later batch, or wait 0.1 s. |
| Tasks per round: caller + replica | 1 + 1 per call, and 1 or 2 | None |
| SQL statements and `stat` calls per accept | 13 | 9 |
| A new dialogue's watches, at 86 nodes | Up to 10 calls and 10 hops | At most 12 calls per node and second, and no hop if the head is cached |

The benchmark is the same, now with a node's GIL switch interval. The builds alternated on two CPUs of a busy machine. The changes were not timed one by one.

| Per turn | 8a7cc97, three replicas | First version | Second |
| --- | --- | --- | --- |
| **Event loops, ms** | 3.9, 4.6, 5.4 | 5.1, 5.8, 5.6 | **3.8, 4.7, 4.0** |
| CPU, ms | 8.5, 9.8, 12.0 | 12.7, 12.7, 13.2 | 8.9, 10.3, 8.8 |
| Batches | 7.1-7.3 | 5.7 | 3.6-3.8 |
| Frames, with gossip and repair | 15-16 | 20-21 | 15-17 |
| Thread wakeups | 135-177 | 170-273 | 93-114 |
| Confirmation; commit, median ms | 3.8-5.6; 6.6-9.5 | 2.1-2.4; 13-16 | 1.2-1.4; 10-12 |
| The same with 2 ms of other work per iteration, one run | 44; 54 | 25; 59 | 9; 32 |
| A new dialogue with its watches, one run: event loops, ms | 5.8 | 9.1 | 5.5 |
| - frames; batches | 19; 8.6 | 33; 14.6 | 23; 9.4 |

Twelve nodes share more frames and batches than 86 do, and the rotation of watches has no effect among twelve. On 43 sites at 145 per core, the median save then took 63 ms.
That set had faster machines and many other changes, so it does not show this one's share.

**What it costs.** A save waits for three particular replicas. If one stalls, the others are asked after 150 ms, of the second that the SLO allows for `complete`.
The protocol is unchanged: a late one-way accept is a delayed request whose response is lost, which the simulation already has. So there is no new rule to remove there.

**Why a history load took 50% longer.** It has only new dialogues. Each needs a prepare and an accept at every replica, and watches there for its home and its mirror, so its whole
cost grew with the replicas: 9.1 against 5.8 ms, or 56%. That matches, but the load on 43 sites was not traced.

**Why a turn takes 2.1 times the disk per replica.** That is format 3's page size, not the replicas. A turn has pages of its own, so that a deletion can zero it, and a page now has
4 KiB instead of 1: [4,704 against 2,210 bytes](turn-log-recovery.md#page-size) for a turn of 1,500.

### After expiry

Digests on disk seemed to have raised the event loops' time to 6.1 ms against 4.3. But on a shared machine one build's time varied threefold within minutes, since wakeups across CPUs and the background work of a slower run count too.
So the two builds now ran at the same time, three times each. The home lookup had meanwhile become one broadcast, which was not timed alone.

| Event loops, ms per turn | 8a7cc97, three replicas | Five replicas |
| --- | --- | --- |
| A later turn, one CPU each, as on a one-core node | 2.46, 2.34, 2.08 | 1.77, 2.16, 1.30 |
| - both builds on the same two CPUs | 3.96, 5.06, 5.86 | 4.04, 4.82, 4.86 |
| A first turn with its watches, one CPU each | 3.84, 5.74, 5.08 | 5.02, 4.58, 3.62 |
| - both builds on the same two CPUs | 7.66, 6.28 | 11.04, 7.98 |

With one CPU each, a later turn takes 3.0-4.6 ms of CPU time in all against 3.7-4.8, and 13.6-14.2 frames against 13.7-14.1. **A first turn on two CPUs is still 27-44% slower:** it has 23-31 frames against 17-22, and up to five times the wakeups.
One-way prepares for the two spare replicas would save two frames and two batches of those. They were not built: the first token would wait for three particular fsyncs.

### Rejected or failed

- **Leaving the two spare replicas to repair,** which needs no frame. A repair pass lists whole buckets, 150 heads per differing key at 10 million dialogues. Any delay of over
  a tick has that cost too, and at 172 nodes a batch per peer needs seconds.
- **A prepare at only the nearest quorum.** The first token of every OpenAI request waits for it, and it writes the home hint.
- **A tombstone's accept at only the nearest quorum.** Its purge follows at once, so a late accept is useless.
- **Skipping the query for a key that the hashes in memory lack.** The audit opens a file without them, and reported thousands of turns as not durable.

### What stands in the way

Fourteen frames are the least for a lookup, a linearizable confirmation and a quorum of three, and a frame costs about 0.3 ms on the two loops of virtual machines.
The rest is the GIL. `sqlite3` releases it several times per statement, and each release wakes a waiting loop: with two threads on separate CPUs, a turn has about 100 wakeups.
A process for the store would remove those. Its jobs are closures, so that is a redesign.
