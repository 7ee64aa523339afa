# A full replica with many missing keys abstained on their whole shard

**Found by** the model that bounded the list of missing heads. Another model fixed it; the labels are model-labelled.

**How it showed.** A node restarted on a full disk with over 512 missing keys in a shard. With one more replica
stopped, dialogues that it did have were unreadable.

**Cause.** To bound its memory, the replica discarded the sync instead of the heads.

**Fix.** Further keys go into a Bloom filter of 64 KiB, and the replica abstains on the keys that it may contain. It
drops the filter after a sync from the same source that needs none.

Reading that code showed a second fault. If the only holder of a missing head was lost, the replica never became a full
voter, and even `rebalance --lost --accept-data-loss` never ended. That command now recovers such shards.

**Failed attempt.** With the simulation's limit of 0 heads, a replica with only a filter counted as caught up, and 4 of
6,000 random schedules lost a turn. The real limit of 512 could not reach that state.

**Cost.** With 5,000 missing keys in a shard, the replica also abstains on 1% of the others.

**Test.** `tests/turn_log/test_full_disk_reads.py::test_restarted_full_replica_votes_on_the_dialogues_that_it_has`, and
the races `restore_old_disk_with_too_many_missing_keys` and `lose_only_holder_of_missing_key`.
