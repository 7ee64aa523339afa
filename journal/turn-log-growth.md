# What grows with the log's age, and healing

## Start, memory and appends

`python -m benchmarks.turn_log_growth`: one replica's file of tombstones, one run per size, on two CPUs that other programs shared. Starts are CPU time.

| Keys | Clean start, s | Start after a crash, s | Memory, MiB | Append with its fsync, median ms |
| --- | --- | --- | --- | --- |
| 100,000 | 0.17 | 0.9 | 21-35 | 1.3-1.7, while the CPUs were busiest |
| 1,000,000 | 0.37 | 12 | 39-51 | 0.4 |
| 10,000,000 | 0.53 | 133 | 144-153 | 0.3-0.4 |

A clean start is nearly flat, since the start cache holds each bucket's ranges as two lists. It used to insert them one by one. Appends are flat.
**Memory and the start after a crash are not:** 10 to 13 bytes and 13 µs per key. At 1,730 new keys per second on 172 nodes, a node gains 130 million keys in 30 days.

The memory holds a hash of each key, which proves that a damaged index hides none, and a digest per 64 keys, which keeps catch-up short.

| Option | Why it was not built |
| --- | --- |
| Load a bucket on first use, and evict it | Keys are spread evenly, so each turn would load one: 5,000 rows at 10 million keys. |
| Store the range digests, and prove an absence by reading the range | Each new key reads about 128 rows. Every OpenAI request is a new key. |
| Store the range digests and a second index of key hashes | This is flat in both. It adds two statements and two pages to a write, and [statements are what the event loop pays for](turn-log-five-replicas.md). It is the next step, once the store has a process of its own. |

## Tombstone expiry: the planned rule is not enough

The plan was that each replica drops a tombstone after `tombstone_days`, and that a sync rejects a copy older than the newest dropped one. **It is not built.** By argument, not by simulation, it has three gaps:

1. **It loses saved turns.** Replicas drop a tombstone at different times. A client reuses the id at three that have dropped it, and the next sync with a fourth purges the new dialogue. So does a delayed purge.
2. **A home that missed the deletion restores the dialogue.** Its old ballot exceeds the empty head's, the replicas look as if they lagged, and it resends every entry.
3. A proposer with a slow clock writes a tombstone that has already expired.

A version without those gaps decides the expiry in the shard map, and compares no clocks for safety:

- The map has a *floor* and a *horizon*. A replica stores no deletion time below the floor, and a merge takes the earlier time.
- The horizon rises to the floor only after every holder has merged every other one under that floor, and has stored that it did. All then have the same tombstones below it. A file without that record is stale.
- The rise starts a new epoch of every shard. Requests name the horizon, and a proposer drops its ballot when it changes.
- A tombstone below the horizon reads as an empty head, also for watches, quarantined files and `recover`.

Two problems remain. Digests must leave expired tombstones out, or replicas list each other's buckets for as long as they erase. And an end user's index entries must expire with the tombstones.
A mistake here would first show after 30 days, as lost turns, so it needs the random schedules and a second reader before it is on by default.

## Healing

A node that stays down left its shards one replica short until an operator ran `rebalance --lost`. That command's steps are safe under any goal, so healing only adds a trigger.

| Question | Choice | Rejected |
| --- | --- | --- |
| Which nodes may get shards? | The map stores the operator's last targets. | The configuration: it still names a retired site, and the healer would undo a running retirement. |
| How is ten minutes measured? | In polls, so that a paused healer does not find every node overdue. | The clock. |
| What counts as unwritable? | A write error, gossiped as one more bit among the abstentions. | Abstaining on every shard: a long start or catch-up would lose its shards. A full disk: its shards would fill the next one. |
| One site at a time? | No. Each shard already replaces one member at a time. | |

Seven node processes ran under the audit's 12 clients, with `replace_after_s = 20` and 64 shards. Two sites were wiped, and their shards were replaced 29 s later. Two more were wiped, turns continued,
and all four then returned on empty disks and got shards again by themselves. The audit's checker found no violation in 4,972 requests and 1,520 turns. That is one run, by the author, with a small log.
Copies have no rate limit, so their effect on the SLO is unknown.

The random schedules found an older fault. A coordinator whose first map arrived during its read planned from the unknown map, and reported a complete rebalance.
