# Two sites that are restored into their directories do not wait (open)

**Found by** a model that tested the operator's tools. The analysis is a model's too.

**How it showed.** C was down while A and B saved ten turns. The files of A and B were then restored into their existing
directories. All three started, `status` exited with 0, and the turns were gone.

**Cause.** The directory keeps its birth time, so it stays [established](two-replaced-nodes.md). The restore itself
destroys the turns; only the request for a confirmation is missing.

**Why no rule covers it.** Let C stop at the time of the backups. After the restore, all three directories are exactly as
after a power failure at that time, from which the cluster must start by itself.

**Considered, not built.** Each covers only some restores. The log file's birth time misses `cp` and reverted snapshots, and a
salvage changes it. Its change time is also changed by `chown`, after which an ordinary restart would wait. A higher fence at C
shows a backup that predates a restart, but a waiting replacement raises that fence too.

**Expected to fail:** `tests/turn_log/test_open_bugs.py::test_two_nodes_that_are_restored_into_their_directories_wait`.

**Since then** [five replicas, marks and the address check](../turn-log-marks.md) have replaced the mechanisms above. The expected
failure became `restore_two_nodes_in_place` and `revert_quorum_to_snapshots_of_the_same_processes` in the simulation.
