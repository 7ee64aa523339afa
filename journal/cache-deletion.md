# Deleting a dialogue's caches

## Finding the holders

**Problem.** The deleting node sent purges to the nodes named in the turn records and to the standby
nodes, and retried from a queue in memory. After a drain whose target saved no turn, and after a
restart of the deleting node, 14 of 24 deleted dialogues still had token ids on disk 40 s later. Each
way to move a cache had its own patch for this: a timer after a drain's copy, and a log read after a
standby copy. Free migration would have needed another.

The costs below are estimates for 55,000 caches per node.

| Option | Status | Reason |
| --- | --- | --- |
| Record each holder in the log | Not built | An fsync before every copy, a new format, and somebody must still retry the purge. |
| A quorum read per cache every 30 s | Not built | 1,800 reads a second per node, against 10 turns. |
| Send all keys to two replicas every 15 s, in batches | Not built | 7,000 lookups a second on each storage thread, while nothing changes. |
| Poll a feed of deletions at each replica | Not built | Every node calls every other, and receives every deletion of the cluster. |
| Flood deletions by gossip | Not built | The same volume, and a node that was down needs a second mechanism. |
| The holder registers a watch at the three replicas | Chosen | Work is proportional to new caches and deletions. `CacheIndex` reports every key that it adds, so a new way to move caches needs no code. |

The rules of a watch, each with the case that needs it:

| Rule | Case |
| --- | --- |
| The replica inserts the watch, and then looks up the head | A copy arrives after the deletion |
| The store reports every purged head, not only the `Purge` request | The holder reaches only the replica that learns by repair |
| An update is a compare-and-swap on a random version, and a mismatch replaces all watches | A lost response, a delayed request, a restart of either side |
| A replica gossips a random id per process | It restarts while the holder has nothing to send |
| A replica tells a node that its watches were replaced | A replaced process returns, and overwrites its successor's watches |

The last rule was missing from the first version, which assumed one process per name.

`python -m benchmarks.deletion_watches`, on 32 cores with a load average of 45:

| Measure | Result |
| --- | --- |
| From the end of a deletion to its notification | At most 0.3 ms of 200; it usually arrives first |
| A new cache, on the event loop | 4 us, and a share of three calls in the next second |
| Idle CPU time, 172 and 1,000 nodes (stub peers) | 0.07% and 0.2% of a core, and no message |
| Matching a batch of purges, 172 and 1,000 nodes (stub peers) | 30-60 and 345 us |
| Memory per node, both roles | 32 MiB |
| A restarted node registers 55,000 keys at three replicas, all in one process | 4-5 s |

That registration first took 21-26 s, with one SQLite query per key. A page of 64 keys is now one query,
which also skips the scan of a bucket that a lookup of an unknown key makes.

## Caches that no deletion reaches

A cancelled branch kept a copy of its parent's KV under an id that had no saved turn, and that its
client may never have seen. It is now dropped with the turn; a retry copies it again. Any other unsaved
first turn keeps its cache for 20 s, because a client that times out on a long prompt gets
further with each retry only if the cache stays.

A leased cache kept its files until its release, which a copy over a thin link delays by minutes.
The files now go at once, and the copy stops at its next chunk.

## Foreign bytes in spill files

**Problem.** Blocks were written straight from the pool. The end of a last block held its previous
owner's KV: 95% of a deleted dialogue was found in another tenant's files. A block that a turn took
during its write also reached the disk, until the manifest cut it off.

| Option | Status | Reason |
| --- | --- | --- |
| Zero a block when it is freed or leased | Not built | It costs every turn, and misses rejected drafts and a parent's later tokens. |
| Copy and mask only the last block | Not built | A block that is reused during its write still reaches the disk, and stays there after a crash. |
| Pin blocks during their write | Not built | A slow disk would refuse turns. |
| Copy 8 MiB at a time, check that the blocks are still the cache's, mask and write | Chosen | No foreign byte is ever written. The copy runs on the writer's thread. |

`python -m benchmarks.kv_cache_spill`, three alternating runs on a shared machine, in milliseconds:

| Write | Wall before | After | CPU before | After |
| --- | --- | --- | --- | --- |
| `synthetic-small`, one turn of 5,600 tokens | 4.0-6.4 | 4.9-7.2 | 2.8-4.4 | 3.7-5.0 |
| `synthetic-small`, all 5,600 tokens | 10-15 | 14-16 | 5.7-7.2 | 9.0-10.4 |
| `synthetic-large`, one turn of 32,000 tokens | 14-26 | 36-51 | 5.5-10 | 18-28 |
| `synthetic-large`, all 32,000 tokens | 740-860 | 1,380-1,730 | 130-260 | 630-840 |

A buffer of 1 MiB, meant to stay in the CPU's cache, saved no CPU time beyond the noise, and took 66-84 ms
instead of 46-52 for 32,000 tokens of `synthetic-small`. The format version rose, so a node deletes
the unmasked files of earlier releases when it starts.
