# What grows with the log's age, and healing

## Start, memory and appends

`python -m benchmarks.turn_log_growth`: one replica's file of tombstones, on CPUs that other programs shared. "Before" is one run per size, and "after" three starts after a crash.

| Keys | Start after a crash, CPU s: before | after | Memory, MiB: before | after | Append with its fsync, median ms: before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 100,000 | 0.9 | 0.14-0.21 | 21-35 | 16 | 1.3-1.7, while the CPUs were busiest | 0.44-0.54 |
| 1,000,000 | 12 | 0.18-0.23 | 39-51 | 19 | 0.4 | 0.44-0.46 |
| 10,000,000 | 133 | 0.38-0.67 | 144-153 | 19 | 0.3-0.4 | 0.71-0.73 |

The last row's append looks 60% slower, but the sizes were measured minutes apart. The benchmark now alternates them at every append, and counts the first write as part of the start. Three runs, on a busier machine:

| Keys | Start after a crash, s | Memory, MiB | Append, median ms | p99 ms |
| --- | --- | --- | --- | --- |
| 100,000 | 0.26, 0.28, 0.30 | 16-17 | 1.51, 1.23, 1.16 | 13.4, 4.3, 13.6 |
| 1,000,000 | 0.31, 0.33, 0.31 | 19 | 1.51, 1.26, 1.16 | 16.0, 4.6, 15.2 |
| 10,000,000 | 0.57, 0.53, 0.50 | 19 | 1.52, 1.26, 1.19 | 17.2, 5.5, 13.9 |

An append makes 8, 9 and 12 reads and 23, 24 and 25 writes. The files were in the page cache.

Memory held a hash of each key, which proves that a damaged index hides none, and a digest per 64 keys, which keeps catch-up short. A clean stop saved them in a cache, and a crash lost them.
At 1,730 new keys per second on 172 nodes, a node gains 130 million keys in 30 days. Both are now tables, and the start cache is gone.

| Option | Result |
| --- | --- |
| Load a bucket on first use, and evict it | Not built. Keys are spread evenly, so each turn would load one: 5,000 rows at 10 million keys. |
| Store the range digests, and prove an absence by reading the range | Not built. Each new key reads about 128 rows, and every OpenAI request is a new key. |
| Store the range digests and a second index of key hashes | Chosen. It was first put off, because it adds two statements to a write, and [statements are what the event loop pays for](turn-log-five-replicas.md). A trigger on a temporary view makes them one statement. |

It costs pages. In a file of 6,000 dialogues, with one commit per write, an append wrote 47 KB instead of 37 and a new key 49 instead of 28. The storage thread's CPU time rose by 15-30%, about 0.1 ms (two runs each).
`benchmarks.turn_log_turns` with a WAL of 16 MiB gave 5.8-6.8 ms of event loop time per turn over seven nodes, against 5.0-7.0 (three runs each, on busy CPUs). With a new log's WAL of 1 MiB, whose
checkpoints are now more frequent, it gave 6.0-6.2 against 3.9-4.7 (two runs each).

A start no longer verifies a log of over 10,000 keys before it votes. Reads verify what they use, and the first scan the rest, as after a clean stop before.

[Tombstones expire](tombstone-expiry.md) too.

## The rate of catch-up

A wiped node merged a page from each of its peers in one batch, ahead of its votes. `JobPacer` is a token bucket of the storage thread's CPU time, so the limit needs no tuning per machine.

`python -m benchmarks.turn_log catch-up --turns 30000`, with all three nodes in one process, and three runs each. The first of each had the busiest CPUs.

| | Catch-up, s | A vote meanwhile, p50 ms | p99 ms |
| --- | --- | --- | --- |
| No limit | 11.3, 4.9, 4.9 | 3.5, 1.6, 1.2 | 87, 32, 31 |
| A fifth of a core | 16.5, 8.1, 7.2 | 1.3, 0.8, 0.5 | 74, 41, 32 |

The first version charged only the merge, and changed nothing measurable with two peers (13.5-15.9 s against 12.9-14.6): the commit costs as much. A vote still waits for one page, which sets the p99.
Smaller pages would multiply the fsyncs of a slow disk. The limit does not count the sources' reads or the transport, which scale with it.

### Under load

`python -m benchmarks.turn_log_catch_up`: `one-metro.toml` on seven cores, with the standard workload. One node restarts, with its log as the control, and then without. Each row is one pair of runs on a shared machine.

| Dialogues per core | Stored dialogues | Window, s | Catch-up, s | Good turns: control | wiped | Median first token, ms: control | wiped |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30 | 230,000 | 85 | 72 | 136 of 143 | 141 of 143 | 147 | 124 |
| 30 | 230,000 | 85 | 93 | 128 of 133 | 131 of 133 | 141 | 132 |
| 45 | 150,000 | 45 | 74 | 106 of 118 | 105 of 118 | 156 | 178 |
| 45 | 150,000 | 45 | 73 | 110 of 119 | 106 of 119 | 148 | 169 |

The window begins 20-25 s into the catch-up, which therefore covers 60-85% of it in the first two rows. They meet the SLO. In the others the control misses it too, and a catch-up costs 1-3 points more.
No turn failed, and all but two misses were late first tokens. The control is not idle: a restarted node scans its file, and in each cluster's first control so do all the others.

## Healing

A node that stays down left its shards one replica short until an operator ran `rebalance --lost`. That command's steps are safe under any goal, so healing only adds a trigger.

| Question | Choice | Rejected |
| --- | --- | --- |
| Which nodes may get shards? | The map stores the operator's last targets. | The configuration: it still names a retired site, and the healer would undo a running retirement. |
| How is ten minutes measured? | In polls, so that a paused healer does not find every node overdue. | The clock. |
| What counts as unwritable? | A write error, gossiped as one more bit among the abstentions. | Abstaining on every shard: a long start or catch-up would lose its shards. |
| And a full disk? | It is emptied like a retiring node, if every other disk has room for 1.5 times its part. It returns with room for 1.5 times its share. | Replacing it regardless: its shards would fill the next one, and its freed pages would bring them back. |
| A shard without a quorum? | It gets no learner, and the others heal. | Refusing the whole goal, as `rebalance` does. |
| One site at a time? | No. Each shard already replaces one member at a time. | |

Seven node processes ran under the audit's 12 clients, with `replace_after_s = 20` and 64 shards. Two sites were wiped, and their shards were replaced 29 s later. Two more were wiped, turns continued,
and all four then returned on empty disks and got shards again by themselves. The audit's checker found no violation in 4,972 requests and 1,520 turns. That is one run, by the author, with a small log.

The random schedules found an older fault. A coordinator whose first map arrived during its read planned from the unknown map, and reported a complete rebalance.

## The operator's procedures

`python -m benchmarks.audit.procedures`, with seven sites and 6 or 8 clients on two CPUs, run by the author. No run below had a violation.

| Procedure | Turns in each run | Attempts that got 503 or no response |
| --- | --- | --- |
| `healing` | 1,103, 1,040 | 18, 12, with four sites killed |
| `backup` | 379 | 0 |
| `site` | 2,730 | 0 |
| `node` | 1,929, 3,295, and 1,820 on `one-metro.toml` | 0 |
| `expiry` | 814 | 0. An earlier run had 2, from a [fault](tombstone-expiry.md) that is fixed. |

These logs are small. A topology in which some experts have one copy was not tried: a restart of their site should still give 503.
