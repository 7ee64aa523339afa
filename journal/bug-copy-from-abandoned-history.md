# After a rollback of all nodes, one node's newer copy replaces saved turns (open)

**Found by** a model that tested the operator's tools. Another model wrote the test; the labels are model-labelled.

**How it showed.** Every node was restored from an old copy, and the cluster saved new turns. One node was then
restored from a copy taken between the old one and the rollback. Its turns replaced the new ones at every site.

**Cause.** The rollback forks the history: all three replicas forget decided slots, and decide them again. Both
branches have the same `cluster_id`, and a merge prefers the longer log.

**Failed attempt.** Each shard counted its starts in three [new directories](bug-two-replaced-nodes.md). A copy with a
lower count was erased instead of merged. That passed the test below. Four scripted runs in the simulation then gave:

| Run | Unchanged | With the count |
| --- | --- | --- |
| The rollback above | Lost | Kept |
| The same, with files restored into the existing directories | Lost | Lost |
| The same, with a move of the cluster in the abandoned branch | Lost | Lost |
| All nodes start on a wrong, older backup, and then get the right one, one at a time | Kept | **Every later turn is erased** |

The first and the last run have the same steps, and differ only in which history the operator wants. So no rule can
discard either safely; the count was not kept. A fix would have to refuse the copy, which needs the last option below.

These were considered, and not built:

- A new `cluster_id` whenever all nodes start on copies. All nodes must change it together, every older copy would then
  be refused although it is harmless, and a restore in place or from a snapshot is not recognized as a copy.
- Refusing a merge whose hash chain differs from the local decided entries. Tombstones have no chain, and a last
  entry may legitimately differ, so most of the loss would remain.
- Each node remembers all incarnations of its peers, and refuses a log whose last one it never saw. This is the most
  promising, but needs stored history that survives empty disks and site changes, and misses a copy of the same process.

After a rollback, discard every copy that is newer than the restored ones.

**Expected to fail:** `tests/turn_log/test_rolled_back_cluster.py::test_one_copy_replaces_no_turn_saved_after_a_rollback[abandoned]`.
