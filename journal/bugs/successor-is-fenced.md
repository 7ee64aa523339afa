# An earlier process fenced its successor

**Found by** a model that tested the operator's tools. The fix and its labels are a model's too.

**How it showed.** A dead process's delayed registration fenced its node's only process. So did an old process that had
started behind a partition.

**Cause.** Generations ordered processes by their last registration, whenever it was sent and whenever the process had
started. The simulation slept to avoid the first case.

**Fix.** Raising a fence needs a token of the peer's current fences, so it is a compare-and-swap. A delayed response had
the same effect, and has the same check. A peer also asks the node's address for its uptime, and fences a registering
process that is older. A wrong answer only stops a process, so safety uses no clock.

**Rejected.** Accepting only the process at the configured address would lock out a later process for as long as peers
still reach the earlier one.

**Cost.** Two more round trips per peer at a start. If a pause stopped the old process's clock, the old process
still wins. See also [a successor that answers late](slow-successor-is-fenced.md).

**Test.** `tests/turn_log/test_replaced_processes.py`, and the mutations `raise_fence_without_token` and
`merge_response_without_token`.
