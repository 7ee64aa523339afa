# The old processes of two replaced nodes lose turns (open)

**Found by** a model that checked a record of clients' requests. The analysis is a model's too.

**How it showed.** Two sites were cut off together, and both were replaced from snapshots. Both sides completed index 1
of 20 dialogues, and the old side's 20 turns were lost.

**Cause.** Each successor registers at the other successor and at the third replica. Neither old process learns of a
fence, so they remain a quorum.

**Why no rule fixes it.** Take replicas A, B and C. In run 1, C is down; A and B must save turns. In run 2, A and B lose
power and restart on their disks; with C, they must save turns. In run 3, A and B are cut off, and exact copies of their
machines start beside C. The old side sees run 1 and the new side sees run 2, so both save. Only an outside fact, that
the old machines are off, separates runs 2 and 3.

**Considered, not built.** Leases do not help, since A and B renew each other's. Recording the file's inode or the
machine's id would recognize a copied directory, and two such replicas could wait for an operator's confirmation. That
misses cloned volumes and machines, which are how one gets a current copy of an unreachable site. It also needs a new
command, and stops a cluster whose directories were merely moved.

**Test.** `tests/turn_log/test_open_bugs.py::test_old_processes_of_two_replaced_nodes_save_no_second_turn` is expected
to fail. The random schedules duplicate several nodes, each once the last successor has caught up.
