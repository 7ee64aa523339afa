# Second reading of the changed fault tests

A model that wrote none of these changes read `git diff -M 1cf85eb` of `tests/faults`, `tests/upgrade`
and `benchmarks/audit`, and the changed fault tests named below. The verdicts are model-labelled, and
come from reading: no test was run against a deliberately broken build.

## Weaker by accident, and restored

| Test | What was lost | Now |
| --- | --- | --- |
| The audits, `test_quorum`, `test_site_changes`, `test_first_start` | The test topology's default fell from 1,024 log shards to 16, which shortens every catch-up and rebalance step that a fault can hit | They name 1,024 |
| `test_superseded_process_stays_up…` | Its replacement fences a process that has no caches, so nothing checked that a fenced process drops them | `test_a_fenced_process_drops_its_caches` |
| `test_claim_checker.py` | Its cases of a rival request that excuses no 409, because it began later or was never sent | In `test_conversation_checker.py` |
| `test_recovery`: deleted text after a disk fault | It could remain for 30 s after the catch-up, for every fault | Only an old disk waits for its quarantine |
| Random schedules with five replicas | They could need a recovery after a minority had lost writes | They assert that none ran |

## Weaker because the promise changed

| Test | Before | Now |
| --- | --- | --- |
| The audit's check of an `Idempotency-Key` | Only a refused rival excused a 409 | Any overlapping rival does, until the turn is saved. Two saved requests under one key are still a finding |
| `tests/upgrade`, keyed retries of 4ef07f7 | The saved reply, or 404 after a deletion | 409 |
| `test_replaced_directories`: a moved cluster, a returned original directory | Caught up without an operator | Need `recover`, the latter with `--accept-data-loss` although no turn is lost. The turns are still compared |
| `test_bootstrap`: two empty disks beside one map | Caught up without an operator | The same |
| `test_old_process_does_not_fence_a_successor…` | The old process was fenced while its successor was silent | Only after the successor answers. The successor is still never fenced |
| A restart during an outage, two clones, two in-place restores | Expected failures with three replicas | Pass with five. With three they are stated limits, and only the last has a test |
| `test_log_of_another_model_is_refused…` | The log refused another model | Deleted. `init`, `up` and the fingerprint in `node.json` refuse it |

## Limits of the checks

Half of all schedules run with marks ignored, which is not the product's behaviour.

The searches for deleted text inflate each zlib stream that they find. They cannot see the part of a
stream on an overflow page, or one whose first bytes were overwritten.

## As strict or stricter

- `test_log_confirmer.py` to `test_upgrade.py`: foreign, cloned and swapped logs harm no turn. An
  operator now chooses where nodes voted.
- `test_rolled_back_cluster.py`: three expected failures pass, on in-place restores.
- The simulation's checker covers every quorum of five replicas. It skips a replica that refuses
  to vote. Scripted races with five replicas run 8 seeds, and those with three still 20.
- The audit no longer excuses a 409 in mid-stream, and checks that both `rebalance` and `recover`
  refuse to lose data.
- The placement tests' last-copy check excuses only experts that were withdrawn before their other
  holder stopped.
- `test_spill_faults.py`, `test_delayed_sites.py` and `test_data_loss.py` follow their mechanisms.
- The deleted fixtures of 29e2305 and 21ed652 were not of releases. 8a7cc97 has their log format.

## Not read

Of the deleted files of `tests/api/openai` and the replaced admission tests, only the tests' names.
Nothing of the bodies of `history_races.py` and `recovery_races.py`.

# Second reading, from 7a02cf0 to c884988

Another model, which wrote none of these changes, read the diffs of `benchmarks/audit`, `tests/turn_log`, `tests/upgrade`, `tests/dialogues`, the spill tests,
`test_slow_node.py`, `test_starvation.py` and `test_link_emulator.py`. No test file was deleted, and `tests/faults` is unchanged. The verdicts are model-labelled.
"Run here" marks a variant that the reader ran once, and that is not in the suite.

## Weaker

| Test | Before | Now | Justified |
| --- | --- | --- | --- |
| `test_slow_node.py`, the audit's `shedding`, `test_starvation.py` | A node that runs 1 ms in 10 sheds its dialogues | It only fails `/health`. Shedding needs stalls of 450 ms | The promise is weaker, and `docs/guarantees.md` has said so since 6f40380. That was written after the tests had changed. Under the old throttle, only the audit continues a dialogue whose home is the starved node: the test sends a new one |
| `test_link_emulator.py`, shared bandwidth | No frame lets a site's nodes exceed its bandwidth together | A long burst gets the node's share, and independent traffic waits as in one queue | **Not by the contract,** which shares the bandwidth. Run here: two nodes that each send 1 MB at once get 2.0 times the limit, with 10 MB 1.17 times, and with 100 MB 1.01 times. [The emulator's entry](link-emulator.md) admits it. Results need a control on the same emulator |
| The audit's `tenants` | No `cached_tokens` in a first request | Up to its system prompt | Within a tenant, by the contract. The audit can no longer see a prefix that is shared between tenants. `test_shared_prefixes.py` and the [independent check](independent-check.md) do |
| `test_a_stalled_write_blocks_neither_leases_nor_the_shutdown` | A thread is blocked in a system call | The job was withheld, so no thread was blocked at the shutdown | No. Restored: the thread now blocks on a FIFO |
| `test_active_stream_outlives_the_silence_timeout` | The product's intervals | Both are patched, so nothing here checks that the product's keep-alive precedes its timeout | By the test's duration only |
| `LogNode.append_payloads` | Returned as the product does | First sends the accepts of the other replicas, so its callers never fail a node while only a quorum has been sent the turn | The simulation's races save on a bare quorum |
| `interrupt_commit_after_one_node` | One node misses the commit | All but one do | It now matches its name, and still fails without its rule. It is another case, not a stricter one |
| `test_append_waits_for_one_round_of_many_reads` | One round | Two | No promise is involved. Its name is outdated |

## As strict or stricter

- The other spill tests have the same assertions, with real errors. A full disk in the middle of a file is now `EFBIG` instead of `ENOSPC`.
- A damaged spill file leaves 256 cached tokens instead of 0, and the reply is still compared with the reference.
- `test_mirrors.py` allows a mirror's unconfirmed prefill, and adds that it streams nothing before the log read, and gives up a wrong history.
- `test_reply_backups.py`, `test_confirmations.py`, `test_recover_command.py` and `tests/upgrade` gained cases or lost an exemption.
- The remaining changes follow renamed modules.

Of `tests/api`, `test_transfer.py` and `tests/experts`, mostly the removed lines were read. Admission, prefill, kernel and page tests were not.

## The six "Lost turns" rows of 8a7cc97

Each has a passing test at c884988, and all of them were run. Rows 1 and 2 are as strict only with five replicas.

| Row | Today | Compared with its expected failure |
| --- | --- | --- |
| 1. Clones beside their old processes | The race `clone_two_nodes_beside_their_old_processes` | It reads through the old processes, where the original appended. Run here with appends: all are refused. **The original's three replicas, and a cloned quorum, still lose turns,** as a stated limit |
| 2. Two sites restored in place | The race `restore_two_nodes_in_place`, and `test_two_nodes_that_are_restored_into_their_directories_wait` | The race has five replicas. The test has three, but its survivor has the turn and has seen a later start of both nodes. **The original, where the survivor knew nothing, is a stated limit** |
| 3. A copy of an abandoned history | `test_copy_from_before_a_reset_replaces_no_turn`, `test_abandoned_deletion_erases_no_turn_saved_after_a_rollback`, the race `restore_abandoned_map_at_member` | As strict. The first no longer has a reset by an earlier release, whose logs are now upgraded first |
| 4. A backup from before an earlier recovery | `test_backup_from_before_an_earlier_recovery_erases_no_turn` | An operator must exclude the backup. It used only format 2, and the row concerned format 1. It now runs with both |
| 5. Another cluster's log | `test_operator_chooses_between_logs_of_format_1`, `test_cluster_without_dialogues_adopts_no_foreign_log`, `test_log_of_a_cloned_cluster_replaces_no_turn` | `recover` refuses until an operator chooses. The last used only format 2, and now runs with both |
| 6. Swapped logs after a rebalance | `test_swapped_logs_are_copied_to_their_members` | Its map had version 0, the case that already passed. It now also runs with version 1 |

# Second reading, from 3673ff9 to 96cbefb

A model that wrote none of the changes read the diffs of `tests/faults`, `tests/upgrade`, `tests/turn_log`, `tests/transport`, `benchmarks/audit`, and the files named below.
The verdicts are model-labelled, and come from reading unless they say "Run here".

## Weaker

| Test | Before | Now | Justified |
| --- | --- | --- | --- |
| `test_link_emulator.py`, since 2c55361 | Until 08b9432, every frame waited for its node's share | Exact again after a burst's first 4 ms, which may be 1 ms early per sibling | Stricter than 3673ff9, but **only partly restored.** Run here: simultaneous bursts of up to 100 KB per node get 2 and 4 times the limit of 1 Gbps with two and four nodes, 400 KB 1.2 and 1.3 times, and 1 MB exactly the limit. It is a known issue |
| The same file, delays against one shared queue | 0.95 to 1.1, 1.2 and 2 times | 1 to 1.2, 1.5 and 2.3 times for the mean, and to 1.6, 2.6 and 3.5 for p99 | The bound that could flatter a result is tighter. The other is looser: a busy emulated link is slower than a real one |
| `test_keys_with_equal_hashes_are_distinct` | Erased a key whose hash equals another's, and still detected the hidden one | Erases none | The property is gone: the two keys share one row of `key_hashes`, which an erasure deletes, until the scan restores it. Acceptable, since it takes a collision of 63 bits and damage together |
| `test_cache_moves.py`, a home's crash | The turn resumes at the home's site | At any site, with the same `cached_tokens` and reference check | Yes: the mirror is at another site |
| `test_mirrors.py`, moves from a slow node | Two caches at other sites, and a home at another site | Neither slow node runs the turn | Yes for the site. It no longer waits for the moved dialogue's new mirror |
| The simulation's `schedule.py` | A retired disk has no rows | It may have expired tombstones | Yes. Without expiry it is the same check |

## As strict or stricter

| File | Verdict |
| --- | --- |
| `tests/faults/test_site_changes.py`, `test_aged_log.py` otherwise, `test_deleted_text.py`, `test_healing.py`, `test_simulation.py`, `test_full_disks.py` | Only additions |
| `test_open_limits.py` | Two expected failures now pass. `test_sync_step_precedes_queued_votes` asserts the new rule in both cases; before, one case asserted that the step waits, which was the bug. The test of a late successor keeps its waits, and gains two assertions |
| `test_stalled_start.py`, `test_bulk.py`, `test_restart.py`, `history_races.py`, `mutations.py`, `memory_store.py`, `process.py`, `search.py`, `quorum_races.py` | Follow signatures and constants, and add cases |
| The simulation's `checker.py` | Unchanged without expiry. With it, there is one checker per history of a key |
| `test_start_cache.py`, a test in `test_dialogue_listing.py` | Deleted with their code. `test_start_after_a_crash_reads_no_head` covers more |
| `test_cache_copies.py` | Also waits for a mirror's length. A long conversation outlives its site with either kind of mirror |
| `test_cache_epochs.py`, `test_paused_replies.py`, `test_shared_prefix.py`, `test_renaming.py` | The same assertions for a site that is a source of the cache. That another site's failure discards nothing is the new, weaker rule, and has a case |
| `benchmarks/audit`: `coverage.py`, `disks.py`, `recorder.py` | More counters. Revocations have no index, so they are skipped. Only the procedures set `healthy_nodes` |
| New: `test_model_change.py`, `test_revocation.py`, `test_expired_heads.py`, `test_job_pacer.py`, `expiry_races.py`, `expiry_schedule.py`, `procedures/` | They replace nothing. The last was read whole, and of the others only parts |

The procedures' clients avoid a node whose `/health` fails, so "no failed turn" assumes such a load balancer. `expiry` has no fault. `backup` compares replies, and not the requests' fields.

## Adapted reproductions

`patches/reproductions.patch` was read against the original scripts.

- **Other cases, not the original ones:** `lost_node_at_new_address_unblocks_nothing` does not show that a node can return at a new address. `branch_inherits_other_end_user` expects 404 where the bug occurred,
  and adds a check of the listing. `history_overflow_wedges_home` reads a dialogue instead of `/health`, which is as strict.
- **As strict:** `abandoned_turns_escape_slo_metrics`, whose longer prompt only restores its precondition, which it asserts. So are the scripts that follow format 3 or `recover`.
- **Stricter:** the five searches for deleted text, which must first find it. `unlinked_log_is_counted` fails if its search finds nothing.
- Most were run at commits before tombstone expiry, the digests on disk, and the lower reserve for new keys (4/16 to 3/16). No test names that fraction. Run here at 96cbefb, once: `one_full_disk_tombstones`, which depends on it, passes. The others were not run again.

# Second reading of two files, from 3673ff9 to 0cbcfc0

A model that wrote neither change read `test_shared_keys.py` and `test_broken_streams.py`. The verdicts are model-labelled. **Neither file is weaker.**

| Test | Before | Now | Verdict |
| --- | --- | --- | --- |
| A deletion beside a former home's delayed append | The deletion waited for the append. The other request could fail | The append comes after the deletion, with the home's purge disabled. Its stream must end with "deleted", and the other request must be saved | Stricter |
| An unreachable former home | The deletion was refused | It succeeds. After the partition the home saves nothing and keeps no cache | Stricter, as is the promise |
| An erasure beside another request's running turn | Refused until that turn was saved | It succeeds, spares that turn and is repeated after its save. A deletion has the same case | Stricter |
| `test_deleted_id_of_a_stopped_request_is_never_saved` | A request without `user` | Part of three tests, each with a `user` | The same assertion. The case without `user` is gone from the suite. Run here once: it passes |
| A deleted request leaves its key to another | An expected failure | Passes, and the new dialogue is continued and checked | Stricter |
| `test_no_text_is_missing_repeated_or_wrong` | A follower resumed after a token count | After the count and the request's tag | As strict: the seeds, the fault and the assertions are unchanged, and a `turn_conflict` would fail it. It computes the id, so only `test_turn_control.py` checks the one that a node sends |

Run here once, with a log whose `append` ignores revocations: the first two tests fail, so they reach the rule that they name.

# Second reading from 0cbcfc0 to 20a235c

A model that wrote none of these changes read them. The verdicts are model-labelled. No test in `tests/faults/` or `tests/upgrade/` changed, and `benchmarks/audit` changed one import.
**One fault test is narrower, because its promise is. One test of admission is weaker.** No other limit, timeout or seed was relaxed.

| Change | Verdict |
| --- | --- |
| `test_old_copy_is_erased_although_the_tombstone_has_expired` (e700cd6) | **Narrower.** The copy is now taken after the first period. The test had failed since fdf91e0, and a fix that passed it [was unsafe](tombstone-expiry.md). A copy from the first period keeps deleted text, as the documents now say. No test in the suite shows that `status` names that file; the independent check does. |
| `test_first_attempts_that_fill_the_node_do_not_starve_retries` (4131f6c) | **Weaker.** It required the order of refusal. Now the third retry may precede the second within one step of 0.25 s. It still fails if one starves. |
| 64 log shards instead of 1,024 in seven files (115e7cf) | As strict. Only `test_watches.py` and `test_peer_errors.py` restart nodes or move shards, and they wait for the end of that. Keys of one shard stay in one, since 64 shards merge whole ones. Run here once with 1,024: all 44 tests pass. |
| Patched constants became fields of `Timeouts` (1fb5321) | As strict. All 44 defaults equal the earlier constants, and every test sets its earlier value. A search of the syntax trees found no test that sets a field but builds its cluster without the object. |
| The same, where a field now reaches more modules than the patch did: `test_slow_turns.py`, `test_keep_alive.py`, `test_contended_append.py` | As strict. The home's keep-alives could have hidden a missing one of the OpenAI writer. Run here once with that writer's timer off: the four cases of `test_slow_retry_is_kept_alive_and_saved_where_its_headers_say` fail. The other two files were only read. |
| `test_retention.py`, `test_replica_worker.py` | As strict. The clock's offset is now the node's, with the same values. 115e7cf restored the stall timeout that `monkeypatch.undo()` had reset. |
| `tests/support/dialogue_cluster.py` | As strict. It starts the services with the node's own code. An error of a background task still fails the test, but a return without one no longer does. |
| Engine tests forecast no compute load (34c9b80) | Their faults and assertions are unchanged. They no longer notice a wrong refusal for compute, which `tests/capacity` covers with injected samples. |
| `test_turns_follow_the_faster_node_and_rebuild_nothing`, in two files | The same assertions, with `MAX_REBUILD_TOKENS` lowered, because a busy node no longer mirrors short caches. That rule has its own test. |
| Three workers per four cores instead of two, and split files | No test changed. The machine is busier. |
| The simulation, `test_quarantine_age.py`, `test_expiry.py`, `test_mirrors.py`, `test_rejoin.py`, `test_reply_stream.py`, `test_paused_replies.py`, `test_transport.py`, `test_framing.py` | Otherwise additions. The reader wrote the race of 7b85026. |

## The mirror's crash test

4ce5631 was read by someone who did not write it. The test now waits for every block, and requires every prompt token to be cached, which is stricter. Its cache is over 10,000 tokens, so no test with real
processes covers a short mirror any more. It compares with the `fast` reference instead of NumPy's, and so relies on the tests that compare those two.
