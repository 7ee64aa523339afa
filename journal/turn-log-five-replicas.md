# What five replicas cost

**Problem.** The event loop saturates at scale, so the log's time on it per turn should not grow with five replicas. Sending each
request to all five about doubled it. **That target is missed: it is now a third higher than with three replicas before.**

**Method.** `python -m benchmarks.turn_log turns`: twelve nodes in one process, with real TLS and fsync, no link delay, and two turns at a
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

## Not built

- **Batches per peer.** The messages of one loop iteration already share a frame. At 50 turns per second over 28 peers, a node sends each peer
  about nine accepts per second, so a larger batch needs a delay of over 100 ms.
- **Sending the two spare accepts late and without a response** would save at most two frames and two wake-ups of the storage thread. But a commit would then wait for three
  particular replicas, where machines stall for tens of milliseconds.

What remains is the fixed cost of a call. In a profile, frames and TLS took about a third of the loops' time, and the hand-off to the storage thread a sixth.
