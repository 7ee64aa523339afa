# Simulating the turn log

**Problem.** The log's faults need races that real processes almost never produce. The core is
written as coroutines over an `Environment`, so a seeded scheduler runs the same code as a node. The
simulation replaces SQLite, the storage thread and the sync scheduler; tests on real nodes cover those.

## Result

`python -m tests.turn_log.simulation --schedules 100000` found no violation in 118 CPU minutes:
9.2 million operations, 1.2 million saved turns, 4.1 million crashes, 1.0 million empty or old disks,
167,982 map versions and 8,008 nodes declared lost.

## A passing simulation proved little at first

The first version passed 1,000 schedules, but also passed 240 with each of 8 of the 23 rules removed.

| Change | Mutations still undetected |
| --- | --- |
| First version: one set of fault rates per schedule (240 schedules) | 8 |
| Rates per message type, and a check for two values under one ballot (1,000) | 6 |
| Faults on messages within a node, fresh keys, crashes of the home (800) | 5 |
| An invariant that every quorum knows every used ballot (500) | 2 |
| Seven scripted races | 0 |

Instant local delivery was the wrong guess: the home is often a replica, so its own copy hid the
incarnation race. Checking the disks of every possible quorum finds a fault without waiting for a
client to read it. `skip_outgoing_replica` was also redefined in the fourth step, so that it breaks
safety and not only progress.

Failures in 500 random schedules (`--schedules 500 --mutation all`):

| Mutation | Failures |
| --- | --- |
| `erase_tombstone` | 76 |
| `accept_below_promise` | 199 |
| `respond_before_fsync` | 431 |
| `reuse_ballot_after_unknown_outcome` | 77 |
| `skip_ballot_confirmation` | 59 |
| `read_from_one_replica` | 97 |
| `return_half_accepted_entry` | 219 |
| `count_copied_accept_as_vote` | 0; fails a scripted race |
| `move_home_on_read` | 387 |
| `trust_nonempty_disk` | 54 |
| `catch_up_from_one_peer` | 47 |
| `refuse_peers_during_catch_up` | 500 |
| `skip_promises_in_catch_up` | 39 |
| `skip_undecided_accepts_in_catch_up` | 457 |
| `skip_tombstones_in_catch_up` | 39 |
| `compare_sequence_numbers` | 37 |
| `omit_incarnation_from_ballot` | 1 |
| `ignore_incarnations_in_votes` | 2 |
| `compare_third_incarnation` | 79 |
| `register_without_compare_and_swap` | 6 |
| `promote_learner_without_catch_up` | 6 |
| `skip_outgoing_replica` | 2 |
| `change_map_without_waiting` | 0; fails a scripted race |
