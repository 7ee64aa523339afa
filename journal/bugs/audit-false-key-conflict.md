# The audit reported a valid 409

**Found by** a model that ran the audit's `restarts` plan. The fix is a model's too, and the labels are model-labelled.

**How it showed.** One run reported `rejected` and `uncaused` for a 409 to the request that its `Idempotency-Key` later saved.

**Cause.** Another request had bound the key, was refused, and released it. Its entry node was killed before the `busy` reached the client.
The checker accepted such a 409 only beside a `busy` in the record.

**Fix.** The audit reads the log of each key that got a 409 from the stopped nodes' disks. An overlapping attempt of another request that got no response
now counts as a refusal if that log has a release for every refused or unanswered attempt of other requests that connected before the save.
A 409 after the turn is saved, or without an overlapping attempt, is still reported.

With the key's log rebuilt by a script, since the disks were gone, the failed run's record has neither finding. Without the release it has both.

**Failed attempt.** The first version needed only one release more than the `busy` responses.
A second reader showed that it could credit one attempt with another's release, and so hide a key that a crash unbinds.

**Rejected.** Accepting every lost response. That would hide a key that a crash unbinds.

**Limits.** A refused or unanswered attempt that released nothing can still cause the false alarm, and so can `--cluster`, which reads no disk.

**Test.** `tests/faults/test_claim_checker.py`.
