# The audit excused too much

**Found.** A review of the audit's history. The reviewer and the fix's author are models, so this
account is model-labelled.

| Check | Before | Now |
| --- | --- | --- |
| A starved home that is not slow in 30 s | The round skipped its checks | A finding |
| `saved_on` against the disks | Off after the first rebalance | Exempts only earlier requests, in shards that the disk's own map shows as moved |
| The digest in the count of copies | An empty one matched for any request | Omitted only for OpenAI responses, which have none |
| Disk and fence errors in the log | Excused for the whole run | Excused until 10 s after their fault; latent damage, from its fault on |
| Copies of an unkeyed request | Each was compared only with a GET | Also compared with each other |

**A false alarm.** A request that changed its home could report its own message as cached, which the
audit takes for another conversation's. A first attempt exempted text that nobody else had sent, during
a fault, but the tenant check needed the same exemption. Both checks are unchanged instead: a new home
loads no cache for a first turn, and a later OpenAI turn reports only its history as cached.

**Another.** Nodes now delete spill files for a full log, so the `full-disks` plan found them rightly
`ready`. It now refills the disks every 5 ms while it checks their status.

**A third.** A request that gets `busy` now frees its `Idempotency-Key`, so one that got 409 meanwhile may
be saved later. That gave 112 findings in one run. Only a 409 that overlaps such a request is excused,
and, after a second reader rejected the first version, only before the turn has completed.

**Tests.** `tests/faults/test_node_checks.py`, `tests/faults/test_conversation_checker.py`,
`tests/dialogues/home/test_standby.py::test_a_first_turn_that_changes_its_home_reports_no_cached_tokens`.
