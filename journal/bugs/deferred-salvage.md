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

**Second bug.** With checkpoints suspended, text that was deleted during a salvage stayed in the file,
its WAL and the copy. A deletion now checkpoints as usual, and reaches the copy after the next step.
The salvage first keeps the old version of each changed leaf in memory, so its rows do not move. Text
is on overflow pages, which change only when their row is deleted. Zeroing those pages in place was
rejected: it would break the checksums of the WAL.

**Limit.** Text under a damaged head, or in an entry with damaged page pointers, stays until the file
is replaced, because nothing proves which pages are its own. A damaged WAL needs the salvage in one step.

**Cost.** A salvage takes about four times as long, and 1 KiB of memory per leaf that changes
meanwhile. The WAL grows between deletions. Reads are cold after each rescan begins.

**Test.** `tests/turn_log/test_running_salvage.py`, a race in the simulation,
`tests/turn_log/test_salvage.py::test_deletion_during_a_salvage_erases_its_text`, and
`tests/turn_log/test_erasure_during_repairs.py`.
