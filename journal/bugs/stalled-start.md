# A node that started on a stalled disk blocked `rebalance --lost`

**Found by** a model that attacked the [fix for thin links](registration-on-thin-link.md), which caused it. The fix
and its labels are a model's too.

**How it showed.** After 150 s, the command had moved no shard, and named three healthy nodes.

**Cause.** Calls without a fixed timeout rely on the callee's detection of a stalled disk. That is off while the log
opens, which can take minutes.

**Fix.** A request that arrives before the log is open is refused after the 3 s of a vote.

**Test.** `tests/turn_log/test_stalled_start.py`.
