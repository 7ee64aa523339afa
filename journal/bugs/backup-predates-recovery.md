# A backup from before `--accept-data-loss` replaced later turns (partly open)

**Found by** a model that tested the operator's tools. The fix and its labels are a model's too.

**How it showed.** A recovery truncated five dialogues, and clients continued them. The survivor was then restored from
an earlier backup. All five new turns were replaced by the abandoned ones.

**Cause.** A survivor keeps its data when it installs the recovery's map, and so did its backup. The longer history won.

**Fix.** A disk that installs a recovery's map marks its copy as withheld, before it stores the map. It neither serves nor
extends that copy until it has asked the sources. If one has caught up in the recovery epoch, it has already merged this node's
surviving disk, so the copy is a backup, and is erased. Otherwise the copy is a survivor's, and is merged. `rebalance` also
records in the map that the epoch has had a voter; [no copy is a survivor's](all-copies-predate-recovery.md) after that.

The first evidence of a catch-up was an [established](two-replaced-nodes.md) directory. A move of all nodes lost it, and
the backup's tombstone erased a later turn on real processes. Each replica now also stores and reports `caught_up_epoch`,
which survives copying. On a disk of 21ed652, the stored level of any directory gives it.

**Rejected.** Naming the survivors' processes in the recovery's map: one that restarted before it had installed the map
would erase the only copy. Letting the nodes write the record themselves: turns could be saved before it, and the restored
node could get the earlier map from a node that lags.

**Cost.** One more map version, and one more registration per source in a recovery. After a recovery, each shard stores one more
item among its fences, which 21ed652 ignores.

**Still open** if 29e2305 or an earlier release ran the recovery, and the backup is restored before any replica has caught up
under a later one. Its conflicting turns are [refused](copy-from-abandoned-history.md), but its tombstones erase later turns.
Those releases stored nothing that shows the merge.

**Failed attempt** for that case. The copy was erased if a source's fence showed a process that the disk did not know. In the
simulation this kept the later turn. It erased the only copy in another run: a replacement on an empty disk had registered
during an unfinished recovery, and the survivor's disk then returned.
`tests/turn_log/test_open_bugs.py::test_backup_in_an_upgraded_cluster_erases_no_turn_after_a_recovery_by_an_earlier_release`
is expected to fail.

**Test.** The races from `restore_survivor_from_before_data_loss` to `restart_restored_survivor_that_has_only_the_map`,
in `tests/turn_log/test_simulation.py`.

**Since then** [five replicas, marks and the address check](../turn-log-marks.md) have replaced the mechanisms above. The expected
failure became `restore_backups_from_before_recovery` in the simulation.
