# A restart during another site's outage stops their shards (open)

**Found by** a model that tested faults. The analysis is a model's too.

**How it showed.** With one of seven sites down, clean restarts of two others left every dialogue unavailable.

**Cause.** A starting replica may have an old disk, so it catches up from both other replicas before it votes.

**Why no rule fixes it.** Suppose that A restarts while C is down, and votes with B.

- After a crash: A and C save a turn that B misses, C fails, and A returns from an earlier snapshot. A and B see an
  ordinary restart, and lose the turn.

- After a clean stop: A could write a stop record, and B could confirm that no later process of A has registered. That
  excludes the first case, and looked safe. But let B be cut off and replaced while A is stopped. A, the new B and C
  catch up and save a turn. Later A is restored from a backup of its stopped disk, and reaches the old B. Both have
  exactly their states of the ordinary restart, so they form a quorum without the turn.

In both runs, at most one replica at a time has lost writes. So any such rule gives up either old disks or replaced
processes, and a saved turn outranks availability.

**Test.** `tests/turn_log/test_open_bugs.py::test_shard_is_available_after_a_restart_while_another_replica_is_down` is
expected to fail. The race `restore_backup_beside_replaced_process` loses a turn under the mutation
`trust_disk_that_one_voter_confirms`.

**Since then** [five replicas, marks and the address check](../turn-log-marks.md) have replaced the mechanisms above. The expected
failure became `restart_each_node_during_outage` in the simulation.
