# A damaged head kept deleted text, and its salvage blocked the replica

**Found.** The journal listed these as not done, and a tester of the operator's tools showed two.
With an unrelated site down, deleted text stayed under a damaged head, and a restarted peer could
not catch up. The finder and the fix's author are models, so this account is model-labelled.

**Cause.** A salvage made every shard catch up, so it waited for every peer. It ran in one step. One
damaged shard ended a peer's whole pass. Scans read the page cache.

**Fix.** Only shards whose digest changed take a new generation, so a salvage waits only for their
replicas. It runs in time slices: checkpoints are suspended while it reads, and the writes made
meanwhile are copied afterwards. A pass copies a peer's damaged shards last. Rescans evict the
file's cached pages first. Damage counts as residue.

**Failed attempt.** Relaxing the wait alone. An aged log's salvage would then have taken the replica
out for minutes during the other site's outage.

**Check.** 1,200 simulated schedules with damage had 303 salvages and no violation. A one-off run
damaged 40 tree pages of running nodes under writes and deletions, and all were repaired. The
eviction was not tested on a faulty medium.

**Still open.** Text that is deleted during a salvage, or that is in an entry with damaged page
pointers, stays until the file is replaced. On a large log that exceeds 30 s. Erasing it earlier
would move the pages that are being read. A damaged WAL still needs the salvage in one step.

**Cost.** A salvage takes about four times as long, and the WAL grows meanwhile. Reads are cold
after each rescan begins.

**Test.** `tests/turn_log/test_running_salvage.py`, a race in the simulation, and the expected
failure `tests/turn_log/test_salvage.py::test_deletion_during_a_salvage_erases_its_text`.
