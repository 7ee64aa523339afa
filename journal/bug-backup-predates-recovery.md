# A backup from before `--accept-data-loss` replaced later turns

**Found by** a model that tested the operator's tools. The fix and its labels are a model's too.

**How it showed.** A recovery truncated five dialogues, and clients continued them. The survivor was then restored from
an earlier backup. All five new turns were replaced by the abandoned ones.

**Cause.** A survivor keeps its data when it installs the recovery's map, and so did its backup. The longer history won.

**Fix.** A voter of the recovery epoch proves that every source has stored that map and has been merged. The next map
records this. A disk that reaches such a map from before the recovery erases the shard, and catches up.

**Rejected.** Naming the survivors' processes in the recovery's map: one that restarted before it had installed the map
would erase the only copy.

**Cost.** One more map version. A restore is protected only after that version, so an interrupted recovery, or one of an
earlier release, needs another `rebalance` first.

**Test.** The race `restore_survivor_from_before_data_loss` in `tests/turn_log/test_simulation.py`.
`tests/turn_log/test_open_bugs.py::test_backup_replaces_no_turn_after_an_interrupted_recovery` is expected to fail.
