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
