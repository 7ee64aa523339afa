# After a rollback of all nodes, one node's newer copy replaced saved turns (partly open)

**Found by** a model that tested the operator's tools. Other models wrote the test and the fix; the labels are model-labelled.

**How it showed.** Every node was restored from an old copy, and the cluster saved new turns. One node was then
restored from a copy taken between the old one and the rollback. Its turns replaced the new ones at every site.

**Cause.** The rollback forks the history: all three replicas forget decided slots, and decide them again. Both
branches have the same `cluster_id`, and a merge prefers the longer log.

**Failed attempt.** Each shard counted its starts in three [new directories](two-replaced-nodes.md). A copy with a
lower count was erased instead of merged. That passed the test below. Four scripted runs in the simulation then gave:

| Run | Unchanged | With the count |
| --- | --- | --- |
| The rollback above | Lost | Kept |
| The same, with files restored into the existing directories | Lost | Lost |
| The same, with a move of the cluster in the abandoned branch | Lost | Lost |
| All nodes start on a wrong, older backup, and then get the right one, one at a time | Kept | **Every later turn is erased** |

The first and the last run have the same steps, and differ only in which history the operator wants. So no rule can
discard either safely; the count was not kept.

**Fix.** `rebalance --accept-data-loss` now [ends the earlier history of every shard](unblocked-shards-skip-recovery.md),
which is the operator's choice. Without that step, a sync refuses two logs that one history cannot produce, and changes
neither. In one history, a shorter log differs from a longer one only in its last entry, whose ballot is then the lower.
Ballots follow the clock, so a turn saved after the rollback has the higher one. Both sides check, so the copy neither spreads
nor votes. This needs no stored state, so it also covers restores in place, snapshots of one process and earlier releases'
copies. A wrong clock can only hide a conflict. The last run above has no conflict, and still merges.

**Rejected.** A new `cluster_id` whenever all nodes start on copies: it refuses harmless older copies, and misses a restore in
place. A history of each peer's incarnations: it misses two snapshots of one process. Comparing hash chains alone: a last
entry may legitimately differ.

**Cost.** Until the copy is removed, its node counts as down for the shards that it has not merged. If nodes had moved in
the abandoned history, or after a reset, the copy's [claims](former-directory.md) can fence its peers and outdate their
directories. The shards then wait for `--accept-data-loss`.

**Still open,** if the operator omits the command. The copy's tombstones erase dialogues that were continued after the rollback;
those deletions had been confirmed. Peers also adopt the copy's later shard map, and its turns in dialogues that nobody
continued; a turn that is saved during that merge can be replaced.

**Failed attempts for tombstones.** Both ran as patches of the core in the simulation.

- *Ballots.* A purged head keeps its tombstone's ballot, and a sync refuses a turn with a higher one.
- *Witnesses.* A voter takes no tombstone from a replica that is catching up. That replica refuses its own copy if both other voters
  lack one of its tombstones.

| Run | Unchanged | Ballots | Witnesses |
| --- | --- | --- | --- |
| The copy starts beside running peers | Lost | Kept | Kept |
| All nodes restart with it | Lost | Kept | **Lost** |
| An existing release wrote the tombstone | Lost | **Lost** | Kept |
| The node had missed the tombstone's accept, and got only the purge | Lost | **Lost** | Kept |
| No rollback: B misses a deletion, C fails, and A restarts | Erased | Erased | **B keeps the deleted text** |
| No rollback: one node runs 21ed652 | Equal digests | **The digests never agree** | Equal digests |

A ballot in the purge itself would repair the fourth row, but not the third or the last. Witnesses break the promise of deletion
under ordinary faults. Neither was kept.

No rule covers existing tombstones when all nodes restart. Let B alone accept a turn, and let A and C then decide a deletion. C is
restored from a backup, and copies B's log before it reaches A. A now has a tombstone, and B and C have the same later turn, as
after the rollback. Only one disk has lost writes, so the tombstone must win. The simulation reaches this state. The same
run defeats a refusal of the whole copy: if the deletion is the only difference, there is no evidence of divergence.

**Failed attempt for site changes.** A former holder kept a moved shard until two of its new members voted. The turn then stayed
on B and C while the shard waited. But they had stored the later map, in which they are no sources, so the confirmation
continued without the turn, and they erased it. Refusing that map is no option: a node that was restored from a backup, or that missed a
`rebalance`, receives its map in the same way.

**Test.** `tests/turn_log/test_rolled_back_cluster.py`, and the race `restore_snapshot_of_abandoned_history`. Every random
schedule fails if a sync is refused. `test_abandoned_deletion_erases_no_turn_saved_after_a_rollback` and
`tests/turn_log/test_open_bugs.py::test_abandoned_site_change_loses_no_turn_saved_after_a_rollback` are expected to fail.

**Since then** [five replicas, marks and the address check](../turn-log-marks.md) have replaced the mechanisms above. The expected
failure became `restore_abandoned_deletion` and `restore_abandoned_map_at_member` in the simulation.
