# After a rollback of all nodes, one node's newer copy replaces saved turns (open)

**Found by** a model that tested the operator's tools. Another model wrote the test; the labels are model-labelled.

**How it showed.** Every node was restored from an old copy, and the cluster saved new turns. One node was then
restored from a copy taken between the old one and the rollback. Its turns replaced the new ones at every site.

**Cause.** The rollback forks the history: all three replicas forget decided slots, and decide them again. Both
branches have the same `cluster_id`, and a merge prefers the longer log.

**Fix.** None was built. These were considered:

- A new `cluster_id` whenever all nodes start on copies. All nodes must change it together, every older copy would then
  be refused although it is harmless, and a restore in place or from a snapshot is not recognized as a copy.
- Refusing a merge whose hash chain differs from the local decided entries. Tombstones have no chain, and a last
  entry may legitimately differ, so most of the loss would remain.
- Each node remembers all incarnations of its peers, and refuses a log whose last one it never saw. This is the most
  promising, but needs stored history that survives empty disks and site changes, and misses a copy of the same process.

After a rollback, discard every copy that is newer than the restored ones.

**Expected to fail:** `tests/turn_log/test_rolled_back_cluster.py::test_one_copy_replaces_no_turn_saved_after_a_rollback[abandoned]`.
