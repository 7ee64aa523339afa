# Whether the known losses are closed

The log's recovery was redesigned to close every known way to lose a saved turn ([marks](turn-log-marks.md), [recovery](turn-log-recovery.md)). This entry has the state of each criterion.

| Criterion | State |
| --- | --- |
| No known way to lose turns with five replicas | Met. The last three were [operator paths](turn-log-recovery.md#three-operator-paths-that-still-destroyed-data). Old originals that no other file exposes are a stated limit. |
| The three reproductions of the redesign pass | Met. |
| The `losses` and `hangs` reproductions pass | **82 of 83.** The other is a wrong 404, and loses nothing. |
| An independent record with two failed sites shows no loss | Met, also [with accepts at the nearest quorum and with healing](independent-check.md). |
| The log's time on the event loop does not grow | [Met](turn-log-five-replicas.md#second-version) within the noise: 3.8-4.7 ms per turn against 3.9-5.4. |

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
