# Shards that had lost all three disks got no recovery epoch

**Found by** a model that tested the operator's tools. The fix is a model's too.

**How it showed.** Three of four sites started empty, and `--accept-data-loss` finished. One older backup then fenced healthy
nodes, and replaced 13 of 13 new turns. And after all nodes were restored from backups of different ages, 10 of 29 dialogues
escaped their end user's erasure, and no command repaired the indexes.

**Cause.** The command recovered only blocked shards. A shard whose disks are all empty or restored starts by itself, so it
kept its epoch: no index was rebuilt, and no copy counted as older. Even an erased copy kept its fences, which can exceed
those of a history that began again.

**Fix.** Without `--lost`, the command recovers every shard, once. All sources take part, so it erases nothing that a running
node holds. A replica that enters a recovery epoch discards its peers' fences; votes and syncs count only within an epoch.

**Rejected.** Starting the epoch without the operator, when all directories are new: a restore in place has none, and a start
on a wrong backup would make the right one obsolete.

**Cost.** A needless or repeated command is no longer without effect: running turns fail, the shards catch up, and the indexes
are rebuilt. It waits for a node whose disk has failed.

**Failed attempt.** The epoch first was the restored version plus 100,000. A tester rolled back past an earlier recovery, whose
copy then had the higher epoch, and erased every shard. The version is now at least the clock's time in microseconds. The same
tester saw a lost node rejoin with its former replica's fences, and fence two wiped peers; a new replica now discards them.

**Test.** The races from `restore_copy_after_recovery_of_all_shards` to `add_lost_node_whose_peers_were_wiped`,
and the recovery under load in `tests/faults/test_site_changes.py`.
