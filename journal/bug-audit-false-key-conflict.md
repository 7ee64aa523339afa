# The audit reported a valid 409

**Found by** a model that ran the audit's `restarts` plan. The fix is a model's too, and the labels are model-labelled.

**How it showed.** One run reported `rejected` and `uncaused` for a 409 to the request that its `Idempotency-Key` later saved.

**Cause.** Another request had bound the key, was refused, and released it. Its entry node was killed before the `busy` reached the client.
The checker accepted such a 409 only beside a `busy` in the record.

**Fix.** The audit reads the log of each key that got a 409 from the stopped nodes' disks. An overlapping attempt of another request that got no response
now counts as a refusal if that log has more releases by other requests than the record has `busy` responses to them.
A 409 after the turn is saved, or without an overlapping attempt, is still reported.

With the key's log rebuilt by a script, since the disks were gone, the failed run's record has neither finding. Without the release it has both.

**Rejected.** Accepting every lost response. That would hide a key that a crash unbinds.

**Limits.** A `busy` that released nothing can still cause the false alarm, and so can `--cluster`, which reads no disk.

**Test.** `tests/faults/test_claim_checker.py`. Each of five mutations of the new condition fails it.
