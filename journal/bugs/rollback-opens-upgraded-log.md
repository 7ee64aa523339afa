# An earlier release opened an upgraded log

**Found.** A tester of upgrades rolled back to 4ef07f7, replaced a disk and upgraded again. With one
site down, 27 and 56 of 100 reads got 503. The finder and the fix's author are models, so this
account is model-labelled.

**Cause.** Epochs were added without a new format version. The old release passed the map on without
them, so equal versions had different epochs.

**Fix.** The first start raises the format version to 2, in the transaction that binds the log to
its cluster. Both earlier releases refuse that file and keep it.

**Cost.** There is no rollback.

**Test.**
`tests/turn_log/test_cluster_identity.py::test_upgraded_log_is_refused_by_the_previous_format`.
