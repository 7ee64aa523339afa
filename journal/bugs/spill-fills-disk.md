# Spill files kept a disk full

**Found.** A tester gave three nodes disks smaller than `kv_disk_mib`. After about 1,000 turns,
every turn got 503. The finder and the fix's author are models, so this account is model-labelled.

**Cause.** A write error lowered the limit, but only a later write deleted files. A full turn log
did not lower it at all.

**Fix.** Lowering the limit deletes files at once. While the log reports a full disk, the limit
drops by a tenth every 2 s.

**Rejected.** Lowering the limit at every write error. Each deletion made room for another failing
write, so a broken disk would have lost every cache at once. A second error now pauses writes until
the limit is restored.

**Cost.** A write error costs a tenth of the spilled caches.

**Tests.** `tests/kv_cache/test_spill_faults.py`.
