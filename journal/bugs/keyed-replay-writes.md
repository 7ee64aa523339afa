# Keyed replays needed a ballot and disk space

**Found by.** Testers of the log.

**Symptom.** With full disks, 9 of 9 keyed replays got 503. So did 84 of 250 concurrent replays on a
healthy cluster.

**Cause.** Each attempt began with a prepare on its key's log, pinned the claim, and proposed index
entries without reading first.

**Fix.** An attempt reads the claim, and then the claimed turn. If that has its request id, it is
replayed from reads alone. Claim writes retry when preempted.

**Cost.** A new keyed request takes one more round trip.

**Tests.** `tests/api/openai/test_idempotency_keys.py`:
`test_replay_and_request_over_a_limit_write_nothing`.

The testers and the author of the fix are models, and all labels here are model-labelled.
