# A backup from before `--accept-data-loss` replaced later turns (partly open)

**Found by** a model that tested the operator's tools. The fix and its labels are a model's too.

**How it showed.** A recovery truncated five dialogues, and clients continued them. The survivor was then restored from
an earlier backup. All five new turns were replaced by the abandoned ones.

**Cause.** A survivor keeps its data when it installs the recovery's map, and so did its backup. The longer history won.

**Fix.** A voter of the recovery epoch proves that every source has stored that map and has been merged. The next map
records this. A disk that reaches such a map from before the recovery erases the shard, and catches up.

An interrupted command, or one of an earlier release, writes no such record. So a disk that installs a recovery's map
also marks its copy as withheld, before it stores the map. It neither serves nor extends that copy until it has asked
the sources. If none is [established](bug-two-replaced-nodes.md) in the recovery epoch, the copy is a survivor's, and is
merged. If one is, that source has already merged this node's surviving disk, so the copy is a backup, and is erased.

**Rejected.** Naming the survivors' processes in the recovery's map: one that restarted before it had installed the map
would erase the only copy. Letting the nodes write the record themselves: turns could be saved before it, and the restored
node could get the earlier map from a node that lags.

**Cost.** One more map version, and one more registration per source in a recovery.

**Still open.** Without the record, a backup is not recognized if no replica is established: all directories are new, or this is
the first start after 29e2305. Its conflicting turns are [refused](bug-copy-from-abandoned-history.md), but its tombstones erase
later turns. 29e2305 stored nothing that shows the merge. For a move, a mark that survives copying could; it was not tried.
`tests/turn_log/test_open_bugs.py::test_backup_in_a_moved_cluster_erases_no_turn_after_an_interrupted_recovery` is expected to fail.

**Test.** The races from `restore_survivor_from_before_data_loss` to `restart_restored_survivor_that_has_only_the_map`,
in `tests/turn_log/test_simulation.py`.
