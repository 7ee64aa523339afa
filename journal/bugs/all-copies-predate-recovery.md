# Three backups from before `--accept-data-loss` were all erased

**Found by** a model that read the code. The reproduction, the fix and the labels are a model's too.

**How it showed.** Four sites were backed up, and finished `rebalance --accept-data-loss`. Three of them were then restored from
those backups. The dialogues of the shards that only they held answered 404 at once, and stayed empty after a confirmation.
Without the recovery, the same restore kept every dialogue.

**Cause.** The fourth site's map recorded that the recovery had merged its survivors. A disk that reached such a map
[erased its copy](backup-predates-recovery.md), whether or not a later copy still existed.

**Fix.** The node withholds such a copy, and erases it only when a source reports a later
`caught_up_epoch`. If no source does, and the map records the merge, all copies are backups. The shard then asks for the
confirmation, whose new recovery epoch merges them. A withheld copy keeps its own epoch through that recovery, so that a
source with later data still erases it.

A model that attacked this fix found two remaining erasures by the map alone: at a fenced process, which gets no reports, and
beside a peer of 21ed652, which reports no epoch. Restored nodes lost 12 and 19 of 80 dialogues. Both now erase a backup only
if the map records the merge and a peer serves keys of that shard. That caused a regression: an emptied replica stores purges before
it has caught up, and 15 of 80 dialogues were erased beside one. A peer now names the shards on which its disk has not voted since
the recovery, and their keys do not count.

**Rejected.** Merging the backups without the operator: the directories with the later turns may still exist, and the backups'
tombstones would erase those. Counting a source's earlier epoch without the map's record: a copy from an abandoned
recovery would erase the survivors of a running one.

**Cost.** Such shards answer 503 until the confirmation. An obsolete copy stays on disk until one source answers.
A node of 21ed652 still erases its own backup, and any of its keys count. Beside two such peers in new directories, a shard without keys needs the confirmation.

**Test.** The races from `recover_again_while_backup_is_withheld` to `restore_abandoned_recovery_during_recovery`, in
`tests/turn_log/test_simulation.py`. Of 120 random sequences of recoveries, moves and restores, 32 failed before; of 600, none does now.
