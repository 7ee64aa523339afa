# Damage in the turn log

## Problem

An [audit](audit.md#a-run-that-stopped-on-two-overlapping-faults) stalled for 180 s when old damage in
one replica surfaced during another site's outage. There were two causes:

1. The scan read four dialogues a second, which is seven hours for a million turns in 100,000 dialogues.
2. Any damage replaced the whole file and began a new incarnation, which needs both other replicas.
   One bad byte made every shard shared with the failed site unavailable.

## What is lost

A head holds all the Paxos state of a key, and its digest identifies the entries. So damaged entries
under an intact head lose no promise or accept. Any one peer can supply them, the hash chain proves
them, and no fencing is needed. A lagging peer's prefix is joined to the intact local suffix, which
covers a last turn that was saved on the damaged and the failed replica.

A damaged head, or a damaged entry that no peer has, is a lost write. The vote for it may still be
counted, so that needs the new incarnation. But nothing requires it at once: the replica can fail the
requests that read the damage and answer the rest, until every peer responds. That is safe only if a
damaged index cannot hide a key, so a failed lookup and each listing check their bucket against the
digest in memory.

| Option, rejected by argument | Why not |
| --- | --- |
| Only scan faster | Narrows the window. Damage that occurs during an outage still takes the second replica out. |
| Verify the whole file before voting | Adds about 15 s per million turns to every restart, and reads are verified anyway. |
| Overwrite the damaged rows | SQLite follows their overflow pointers to free them. With a bad pointer it fails, or frees another row's page. The key moves to a new range of rows instead. |
| Leave the old rows in the file | DELETE could never purge their text. Hence the background copy. |
| Copy the file in one step | The replica is silent meanwhile. Copying the buckets whose digests differ needs no change log, and ends with a proof of equality. |
| An incarnation per shard or key | Would shorten the remaining salvage, but changes every vote and registration. |

## Measurements

Three shared cores, 2,000-byte turns, ten per dialogue, file in the page cache.

`python -m benchmarks.turn_log repair --turns 50000`, three alternating runs, all peers up:

| | Before | After |
| --- | --- | --- |
| Damaged dialogue restored | 3.31, 2.76, 2.59 s | 0.063, 0.051, 0.054 s |
| Longest wait for a vote on another key | 3,268 and 2,564 ms | 103, 110, 139 ms |
| File replaced | With the dialogue | 13.9, 13.3, 15.8 s; p99 vote 28-31 ms meanwhile |

In the second old run the sampler stopped after one request, so it has no wait. With a peer down, the
old wait lasted until its return; `tests/turn_log/test_damage.py` covers that case.

`python -m benchmarks.turn_log scan --turns 1000000`, one run: the start took 3.1 s, 2 s of it waiting
for the scan, which ended 64 s later. Requests meanwhile took 1.0 ms (p99 6.5, maximum 14). At the 1%
of later scans, the same work takes about 28 minutes; that figure is computed.

`python -m tests.turn_log.simulation --damage --schedules 3000`: 31,559 damaged entries, 386 salvages
and 120,752 crashes, no violation. Schedules without `--damage` are unchanged. Removing the digest check
from the repair fails a scripted race, in which the peer holds a superseded entry.

A one-off fuzz overwrote 1 or 16 single bytes, or 4 KiB, of a file with 260 turns, 2,500 times. 2,119
were repaired without a salvage, 258 were harmless and 112 were salvaged on opening. In 9 the repair's own
write hit damage, which leads to a salvage, and in 2 the copy found further damage. None went undetected.

## A copy that never ended

`copy_store` ended only once fewer than 16 buckets differed. Where more than that changed during each
of its pauses, it ran for ever, and deleted text stayed in the old file. A test of writes during the copy
hung on a fast disk. Its steps now double while a pass fails to halve the difference, so the last step
may block votes for longer. The unchanged test then passed 9 times of 9.

## Not done

- The scan reads through the page cache, so it sees damage on the medium only after eviction or a reboot.
- A salvage still blocks the replica for the whole file, and a site that fails during it leaves one voter.
- While a salvage is deferred, a peer that restarts cannot catch up on the damaged records.

## The copy on a busy node

The audit's `log-repairs` plan exceeded its 120 s limit once, after chat turns came to store 1.4 times the keys.
The first guess was the fsync of each step. Slices were then timed inside that audit, at a load average of 50 on 32 cores:

| Fourth round's copy | Slices | Duration, s | In slices, s | Their CPU time, s |
| --- | --- | --- | --- | --- |
| As it was | 337 | 65.1 | 12.7 | 3.3 |
| Without fsync until the rename | 309 | 59.1 | 11.6 | 3.0 |

So the fsync is not the cause, and on an idle node removing it gained nothing (10.1 and 10.2 s). A slice spent three
quarters of its time waiting for the GIL or a CPU, and the pause after it was three times that total. Slices and pauses
of a copy are now measured in the thread's CPU time.
