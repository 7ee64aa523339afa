# Catch-up took minutes under overload

**Found by** a model that ran the audit's `shedding` plan. The fix is a model's too, and the labels are model-labelled.

**How it showed.** In one run, a killed node needed 291 s to catch up, and logged that its queue of 4,096 requests was full.
On three real nodes under 1,300 requests/s, one whose `fsync` took 150 ms needed 45 s.

**Cause.** No proposer waits for a replica that is catching up, so nothing slows the votes that it gets. Each of a
pass's more than 100 steps waited behind that whole queue, and a refused one ended its pass.

**Fix.** The queue's limit applies only to requests, not to the node's own background steps. During a catch-up, those steps
go first. The same run takes 15 s.

That fix assumed that a source has no backlog. A tester disproved it with a source at 500 ms per `fsync`: 605 of 1,024 shards
remained after 120 s. A source now serves first the steps of a peer that gossips [abstentions](health-counts-nonvoters.md).
That run takes 40 to 50 s.

The copy itself is no faster. In the `shedding` plan, before the source's part of the fix, a wiped node took about 200 s in a cluster with 85,000 turns.

At b6744f6 it again took about 200 s, and samples every 5 s showed proportional work, not starvation. The file grew in every interval, by 1.2 MiB/s on average,
until it had its peers' 265 MiB. No failed pass was logged. The storage thread was busy for 45% of the time, while the node also served clients.
`catching_up_shards` stayed at 512 for the first 135 s, because a shard counts until both of its sources are merged. `file_bytes` shows the progress.

**Rejected at first.** Priority at all times: periodic repair would then take storage time from
the votes of an overloaded voter. It was [adopted](slow-disk-keeps-text.md) once repair had a CPU limit.

**Cost.** During a catch-up, votes at both ends can wait for one step per peer in each batch.

**Test.** In `tests/turn_log/test_open_limits.py`, `test_sync_step_is_not_refused_behind_a_full_queue_of_votes`,
`test_source_serves_only_a_catch_up_before_its_queued_votes` and
`test_sync_step_precedes_queued_votes`.
