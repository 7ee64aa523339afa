# Expiry of tombstones

Every deletion left a row for ever. With retention on, the target's 1,730 new keys per second add 130 million tombstones to a node in 30 days, about 25 GB.
A mistake in their expiry would first show a month after a release, as lost turns. All reasoning and checks here are a model's.

## Designs that fail

| Design | Counterexample |
| --- | --- |
| Each replica drops a tombstone after `tombstone_days`, and a sync rejects an older copy. | A client reuses the id at three replicas that have dropped it, and a sync with the fourth purges the new dialogue. So does a delayed purge. A home that missed the deletion resends every entry. A slow clock writes a tombstone that has already expired. |
| The map has a horizon, which rises once every holder has recorded that it merged all others. | The record is per file. A node that is wiped between its report and the decision has none, so three successive replacements make a whole shard stale. An inherited record can be wrong: the source may not have finished its own merge. |
| The deletion time is part of the decided value, so that it is unique. | An undecided tombstone can be decided after its time has passed the horizon. It then expires at some replicas while others have the entries. |
| Heads name the history to which they belong, and a later one wins. | A reader that finishes slot 0 may give one history a second name. It also enlarges every head and vote. |

These were refuted by argument, and not built.

## The design

The map numbers *periods*. A tombstone names the period of its purge, and the map says which have expired. No replica reads a clock.

- **The map stores the digest of all expired tombstones of each shard.** A file checks itself against that when it installs the map. So every file that serves under
  a map had exactly those tombstones, whatever happened to it since its report, and no record or inheritance is needed.
- **Requests name the period,** and its end starts a new epoch, which aborts syncs and makes proposers fetch the map.
- **A proposer knows the earliest period that its history's tombstone can have:** that of its last successful attempt. So an active home keeps its ballot.
  The first plan dropped every ballot, which would have cost each of 200,000 dialogues a prepare per period.
- **A merge takes the earlier period.** With the later one, a purge that is repeated at a wiped replica would change the set of all others after their reports.
- Digests in memory omit a period at once, since the file has a digest per period and bucket. Replicas therefore agree while they erase the rows at different speeds.
  Only the digests of key ranges include those rows, so a bucket that really differs is listed more widely for that time.

## What the checks found

`expiry_races.py` has a race for each of eleven mutations, with three and five replicas. Random schedules with periods of tens of milliseconds (`--expiry`) found no violation, and needed no recovery:
1,300 with three replicas, 600 more with damaged entries, and 500 with five replicas. Together they expired 5,100 tombstones.

- A replaced node that returned was quarantined for shards that it no longer held.
- With that fixed, its moved shards counted as current in a recovery, which restored a deleted dialogue. Found by reading, and then scripted.
- Under the audit's load, with a period of a second, 2 of 2,300 requests got 503: a period ended during a read of a tombstone, whose result was then discarded. The view now reads again.
- A wrong guess: that the tombstones of old shard maps must be permanent. A stale coordinator's append fails by the rule for any other history.

## Above the log

| State | Rule |
| --- | --- |
| An end user's list has a mark, "these ids are erased". | It holds only until the next expiry, like after a recovery. A quorum read of the map confirms that, since the reused id's shard may be one period ahead. Adding a reused id to the list again would race with the mark. |
| KV caches rely on a watch, which finds no expired tombstone. | A node whose new map has expired its last known period drops all caches. |
| A quarantined file may hold a deleted dialogue that no peer remembers. | Its keys are erased once its last period has expired, if it is of the [same history](#a-rollback-is-not-a-deletion). The first version compared only periods, and an independent check made it erase a minute-old turn of another cluster. |

## A rollback is not a deletion

A cluster that is rolled back keeps its cluster id and timeline. So a newer file's turns looked like deleted ones `tombstone_days` later, and their only copy was erased. A recovery deleted such a file too.

| Option | Result |
| --- | --- |
| Never erase by age | Every node that returns late on an old disk keeps deleted text. |
| Flag the keys that the voters lack while the tombstones still exist | It misses a file that returns later. |
| Peers keep each node's chain of marks, which proves that a file is an ancestor | Exact, but it grows with the restarts, and a replaced peer breaks the chain. Not built. |
| Record *cold starts* | Chosen. |

A replica that catches up from a quorum of voters gets every saved turn. So a rollback needs a replica that begins to vote without one. That replica stores a new number, which spreads with the marks, and each period's end
puts the highest in the map. No tombstone expires without such an end. A file whose map has the current number therefore holds only turns that the voters have or have deleted. Any other file stays, and `status` names it.

Four races, each with three and five replicas, fail without one part: the record, its spreading to new disks, the recovery's rule, and the exemption of rolling restarts.

A power failure of a whole quorum cannot be told from a rollback. So an old disk from before one, or from the same period, keeps deleted text until the operator deletes it, if it returns after the tombstones have expired.

## Ids without a turn

A first turn that is never saved leaves a promise, and perhaps revocations. Forgetting a promise is unsafe even if proposers drop old ballots: a reader repeats a half-accepted entry under its original ballot, so two such
entries could both be decided. Retention therefore deletes such an id like an idle dialogue, once its last ballot is older than both `retention_days` and `tombstone_days`.

## What remains

- A file that marks do not expose as old, and that returns between the reports and the decision with a tombstone that no other replica has, spreads that tombstone.
  The replicas that merge it are then stale, and a quorum of them needs `recover`. Nothing is erased.
- Lists of end users do not expire. A bucket cannot be deleted in place: once its tombstone expires it reads as empty, and hides its descendants from an erasure.
  A trie per month, whose survivors move forward, would work. It costs a quorum read per listed dialogue, and changes cursors, backups and the rebuild. Not built.

## Second review of cold starts

**Verdict: the record of cold starts holds, but an exemption from it lost turns, and was removed.** The exemption let a file that begins a timeline record nothing, so that an old copy from the first period was erased by its age.
But a rollback to those files looks like the first start. Both histories then had `cold_start_number` 0.

| Case | With the exemption | Without it |
| --- | --- | --- |
| Every node returns to its file from before its first mark, and then a later disk returns. Simulated with 3 and 5 replicas; now a race. | The only copy of a saved turn is erased. | Kept. |
| A quorum returns to those files, and the others to empty disks. Simulated once. | Erased in some schedules with 5 replicas, and in none of 20 with 3. | Kept. |
| The same rollback after a recovery. Only read: its files begin with the same marks. | As the first case. | Kept. |
| Every node is wiped, and one old disk returns. Only read. | Kept if the new log has another cluster id or timeline, and otherwise as the first case. | Kept. |

The cost: an old copy from the first period of a timeline keeps deleted text until the operator deletes it, like one from the period of any other cold start.
`test_old_copy_is_erased_although_the_tombstone_has_expired` required the erasure of such a copy, and now takes its copy one period later.

Comparing the number in the file's marks, instead of its map, would shorten that time. But an abandoned file can learn the current number from a wiped peer before another peer finds it stale. Not built.
