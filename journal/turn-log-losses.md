# Whether the known losses are closed

The log's recovery was redesigned to close every known way to lose a saved turn ([marks](turn-log-marks.md), [recovery](turn-log-recovery.md)). This entry has the state of each criterion.

| Criterion | State |
| --- | --- |
| No known way to lose turns with five replicas | Met. The last three were [operator paths](turn-log-recovery.md#three-operator-paths-that-still-destroyed-data). A [rollback's newer files](tombstone-expiry.md#a-rollback-is-not-a-deletion) are kept. Old originals that no other file exposes are a stated limit. |
| The three reproductions of the redesign pass | Met. |
| The `losses` and `hangs` reproductions pass | Met in the [third round](#third-round), after one fix. A [second reader](test-review.md#adapted-reproductions) has checked the adapted ones. |
| An independent record with two failed sites shows no loss | Met, also [with accepts at the nearest quorum and with healing](independent-check.md). |
| The log's time on the event loop does not grow | [Met](turn-log-five-replicas.md#after-expiry) for a later turn: 1.3-2.2 ms against 2.1-2.5. A first turn is level on one CPU, and misses it on two. |

## Reproductions

Each passed once, without its control, on two to six busy CPUs.

| Group | Scripts | Pass at 7a02cf0 | Pass later, with the changed accepts | Fail |
| --- | --- | --- | --- | --- |
| `dump_restore_is_deleted_by_salvage`, `restart_during_outage`, `lost_node_at_new_address_unblocks_nothing` | 3 | 3 | | |
| `losses` | 41 | 34 | 6 | 1 |
| `hangs` | 42 | 6 | 36 | |

| Script | What happened |
| --- | --- |
| `legacy_retry_after_parent_deletion` | **Fails:** [a fixed bug has returned](bugs/legacy-branch-retry.md). Adapted to use the old release's `init`, and then `upgrade` and `recover`. |
| `branch_inherits_other_end_user` | Adapted: another end user's `previous_response_id` now gets the documented 404, so no branch exists. It checks that the owner's list has one dialogue. |
| `wrong_kv_outlives_integrity_failure` | The first run stopped before its fault, because the restarted node had no expert of its own. The second passed unchanged. |
| `former_holder_keeps_deleted_text` | The first run reached a limit of 330 s without output, on two shared CPUs. The second passed in 160 s. |
| `crashing_kernel_is_never_rebuilt` | The first run was stopped to free its CPUs. |
| `accept_data_loss_erases_learner_copy` | Adapted as the independent check describes. |
| Nine scripts, `former_holder_keeps_deleted_text` among them | Their authors' adaptations to format 3 and compressed text. The three that search files lack the independent check's assertion that the text is found before its deletion. |

No second reader has checked the adaptations of the first two.

## Second round

The first round's adapted scripts were not kept. So every script was run again, once, without its control, on two busy CPUs, and those that needed it were adapted anew:
[`patches/reproductions.patch`](patches/reproductions.patch). The model that adapted them also wrote bb89f93, and none of the log's recovery.

| Group | Scripts | Pass | Commit |
| --- | --- | --- | --- |
| The three of the redesign | 3 | 3 | 26199d3 |
| `losses` | 41 | 41 | 35 at 2ffe935, and 6 at 26199d3, among them `legacy_retry_after_parent_deletion` |
| `hangs` | 42 | 42 | 26199d3 |
| `streams` | 6 | 6 | 5 at 26199d3, and 1 at 8d8e08a |
| The five of names, refusals, end tokens, `init` and `responses.delete` | 5 | 5 | 26199d3 |

**`request_pool_exhaustion` failed its first run:** one turn got 503 after 6.8 s, where 8 s are required. Its 128 workers shared two CPUs, and nodes had declared each other dead, which the
original bug never involved. A second run there and one on the five CPUs that it names passed. The failure was not traced further. `keyless_headers_exhaust_memory` passed narrowly, with 941 of 944 MiB.

| Adaptation | Scripts |
| --- | --- |
| The search of files inflates zlib streams. Unadapted, the first four would pass without finding anything, so they now assert that it finds the text before its deletion | `interrupted_delete_keeps_text`, `former_holder_keeps_deleted_text`, `damaged_head_keeps_deleted_text`, `one_full_disk_tombstones`, `unlinked_log_is_counted`, `accept_data_loss_erases_learner_copy` |
| It searches for 32-byte pieces of the stored turn, because inflation misses overflow pages | `live_backup_keeps_deleted_text` |
| Damage follows format 3: 4 KiB pages, a head of eight fields, a compressed turn | `salvage_drops_intact_dialogues`, `damaged_head_keeps_deleted_text`, `failed_copy_stops_voting` |
| `recover` replaces `rebalance --accept-data-loss`. The last keeps three replicas, and asserts that survivors hold copies | `stale_history_after_accept_data_loss`, `erasure_misses_turns_after_accept_data_loss`, `accept_data_loss_erases_learner_copy` |
| `recover --lost` replaces a start at a new address, and 40 dialogues must stay readable | `lost_node_at_new_address_unblocks_nothing` |
| The old release's `init`, then `upgrade` and `recover` | `legacy_retry_after_parent_deletion` |
| A draining node's `/health` is 503, so the node must serve a read instead | `history_overflow_wedges_home` |
| Another end user's `previous_response_id` must get 404, and that end user resends the messages | `branch_inherits_other_end_user` |
| A prompt of 30,000 tokens, because 12,000 now take under the script's 2 s | `abandoned_turns_escape_slo_metrics` |

## Third round

The same 86 scripts, with the same adaptations, ran once each: 55 at 2043d63 and 31 at 624521a, three to six at a time on two to eight CPUs. Only their port ranges were narrowed.

`keyless_headers_exhaust_memory` failed, with 954 of 944 MiB. An aborted connection kept its parsed headers until the event loop's next iteration, and one iteration read from over a hundred connections.
624521a frees them at once, which lowered the peak to 766 MiB. The script passes there, and so did the other 85.
