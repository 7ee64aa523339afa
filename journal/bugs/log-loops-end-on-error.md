# One peer's error ended a loop of the log

**Found by** a model that reviewed the design. The fix and its labels are a model's too.

**How it showed.** In one process with injected faults, a peer's `busy` stopped a node without shards. An unexpected
error ended the deletion watches.

**Cause.** The loops caught only the errors that they expected, and one left its `is_notifying` flag set.

**Fix.** Any refusal by a peer counts as that peer being unavailable. Each pass, update and notification contains its
own failure, and is repeated.

**Test.** `tests/turn_log/test_peer_errors.py`.
