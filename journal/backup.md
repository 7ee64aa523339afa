# Backup and restore

**Problem.** The only backup was a copy of every stopped node. It fitted one topology, and needed `recover`.

## Design

The commands drive five idempotent admin calls, so any node can take over from a failed one, and no node keeps a job's state.
A backup lists a shard page by page from a quorum, and reads each key linearizably. A restore appends each turn through Paxos.

| Question | Chosen | Rejected, by argument and not by measurement |
| --- | --- | --- |
| How to load | Ordinary appends, and one marker record that names the file's checksum | The design's frozen nodes and `recover`. That would write whole dialogues per fsync, but needs a new step in the protocol. |
| The index of end users | Rebuilt from the restored turns | Copying the buckets. A bucket that was read before its dialogue was created hides that dialogue from erasure. Erased counts also depend on the timeline. |
| The listing | A read of an unused key selects the quorum, and those nodes are listed | `list_shard_keys`: it omits tombstones, holds a whole shard, checks no fence, and waits for a paused member in every shard. |
| Turns over 4 MiB | The batch is sent in fragments | A higher body limit for one route. |
| A second restore of a finished backup | Refused, like any cluster that is not empty | Success: it would hide that deleted dialogues did not return. |

## Wrong guesses

- "No index record is needed once the released idempotency keys are converted." On the data of 4ef07f7, a keyed retry got 404 after the
  restore: `ReleasedTurnLocator` still reads that release's history records. The backup now reads every index record, and keeps those.
  The data of 5d0fafb and 8a7cc97 passed without them.
- "A dialogue that is deleted in the target was deleted by a client." Retention would delete a partly restored dialogue, whose last stored turn is
  old, and the repeated restore would skip it silently. The sweeper now deletes nothing during an unfinished restore.
- "A replay starts no generation." A home may start one before it has read the log. The test checks the key with a conflicting request instead.

## Measurements

`python -m benchmarks.backup`: three nodes, three replicas, 1,024 shards, 0.2 ms links, `synthetic-small`, and 12 turns of 760 bytes per dialogue.
**The nodes and the command shared two CPUs, on a machine with a load average of 30. Each time is from one run.**

| Log | Restore | Backup without a rate limit | Peak memory of the commands |
| --- | --- | --- | --- |
| 100 dialogues, 0.9 MB | 4.0 s | 2.9 s | 63 and 60 MiB |
| 10,000 dialogues, 92 MB | 56.2 s (95 CPU s at the nodes) | 10.6 s (16 CPU s) | 65 and 61 MiB |

Both were limited by CPU time. A restore took 0.8 ms of it per turn, over all replicas. The small log's time is the start of the command and 1,024 listings.
The large backup counts as 17,600 dialogues for `--rate`, at 0.9 ms each, so the default of 50 should take about 4.5% of a core per node, and
two minutes for that log. At 32 nodes or more, 10 million such dialogues would take about 2.7 hours (extrapolated).

Token gaps of three streams, in alternating windows of 10 s, at the default rate:

| Round | Without a backup: p50, p99, maximum (ms) | With a backup |
| --- | --- | --- |
| 1 | 8.1, 17.0, 96 | 5.9, 17.6, 214 |
| 2 | 5.6, 14.1, 31 | 6.1, 16.9, 207 |
| 3 | 6.2, 16.4, 23 | 5.6, 14.7, 94 |

The longest gap was higher in every round with a backup, though far below the SLO's 1 s. The command's own start on the same two CPUs may
explain that, which was not checked. No backup has run at SLO capacity, or over wide-area links.

On four node processes with 1,500 dialogues, a restore was killed with SIGKILL and repeated. Backups with one site paused (31.8 s, of which 30
are one silence timeout) and with it killed (1.6 s) then equalled the file.

## Next steps

- Accept all of a dialogue's entries in one request. `Accept` already carries several, but only decided ones may precede its last.
- Store each tombstone's time of deletion, once tombstones expire. A restore now dates them anew, which only keeps an id unusable for longer.
- Refuse clients during an unfinished restore.
