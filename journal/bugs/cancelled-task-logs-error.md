# A disconnected client's failed request was logged as a node's error

**Found.** The audit's `shedding` plan, as "Task exception was never retrieved". The auditor and the fix's author are models, so this is
model-labelled.

**Cause.** A handler cancels its turn's task when the client leaves. If a child of a `gather` in that task has just failed, here for lack
of a quorum, the task ends with that error instead of the cancellation, and nobody retrieves it.

**Fix.** The loop's exception handler ignores a `ServiceError` of a task that was cancelled. Any other exception is still logged.

**Test.** `tests/test_abandoned_tasks.py`.
