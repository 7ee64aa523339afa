# The old processes of two replaced nodes lose turns (open for clones)

**Found by** a model that checked a record of clients' requests. The analysis and the fix are models' too.

**How it showed.** Two sites were cut off together, and both were replaced from snapshots. Both sides completed index 1
of 20 dialogues, and the old side's 20 turns were lost.

**Cause.** Each successor registers at the other successor and at the third replica. Neither old process learns of a
fence, so they remain a quorum.

**Fix.** Each shard stores the birth time of the data directory in which it caught up. The lock on the log file proves
that no earlier process runs there. An empty or copied directory has no such proof, so two replicas in new directories
do not catch up from each other. They wait until one starts in its original directory, which loses nothing, or until
`rebalance --accept-data-loss`, which merges all three running disks. Two wiped disks, which had silently lost their
common turns, now wait too.

If all three directories are new, the cluster was created, moved or upgraded, and starts. A replica stores that finding
before the others may count it; otherwise a restart after the first catch-up would leave two new directories beside an
established one. A recovery epoch makes all directories new, so the confirmation needs no rule of its own.

**Rejected.** The file's inode: a salvage changes it, and a restore often reuses it. Device numbers and machine ids can
change at a reboot, and two rebooted sites would then wait for an operator.

**Failed attempt.** One of 9,000 random schedules never caught up. A replica had begun to vote although its failed disk
could not store its directory, and later counted as new beside another. It now votes only after that write.
CI then showed that a new cluster's last node could finish its start before two others had caught up from each other.
It now waits for them too.

**Cost.** Two sites that are moved or restored together need the confirmation. A new cluster takes one more sync pass.

**Why no rule fixes clones.** A block-level clone keeps the birth time. Nor is a replacement detected if all three
replicas are replaced, or if it is a copy between file systems that record no birth time.
Take replicas A, B and C. In run 1, C is down; A and B must save turns. In run 2, A and B lose
power and restart on their disks; with C, they must save turns. In run 3, A and B are cut off, and exact copies of their
machines start beside C. The old side sees run 1 and the new side sees run 2, so both save. Only an outside fact, that
the old machines are off, separates runs 2 and 3.

The argument holds for any protocol whose nodes see only their disks, clocks and messages. Runs 1 and 2 each end with a
saved turn after a finite time, and run 3 delays all messages between the sides for longer. Leases do not help: run 1 makes A
and B renew them without C. Machine ids and hardware keys would be such an outside fact, but a cloned machine can keep them.
With three replaced nodes, run 2 is a move of the cluster, and the same argument applies unless every move needs a confirmation.

**Test.** `tests/turn_log/test_replaced_directories.py`, and the races from `replace_two_nodes_on_empty_disks` on.
`tests/turn_log/test_open_bugs.py::test_old_processes_of_two_replaced_nodes_save_no_second_turn` uses clones, and is
expected to fail. The random schedules duplicate several nodes, each once the last successor has caught up. Those that
compare uptimes have no other limit on duplicates. The others keep one, because without clocks an old process that
is catching up equals a later restart on an old disk.

**Since then** [five replicas, marks and the address check](../turn-log-marks.md) have replaced the mechanisms above. The expected
failure became `clone_two_nodes_beside_their_old_processes` in the simulation.
