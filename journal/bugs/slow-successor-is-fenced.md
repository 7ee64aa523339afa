# An old process fenced a successor that answered late (partly open)

**Found by** the model that wrote the turn log's fixes. Other models wrote the test, in one process, and the fix; the
labels are model-labelled.

**How it showed.** A process that was cut off while catching up returned after its replacement. The successor
did not answer the request for its uptime, and was fenced instead of the old process.

**Cause.** A peer treated 1.5 s without an answer as the absence of a later process.

**Fix.** Each sync pass tells a peer when the process at the node's address started. The peer fences an earlier process
from that memory, even if the address leads to it again, and does not merge its generation. Without such a memory, it
refuses the registration until the address answers.

**Rejected.** Remembering the uptime in a request: a dead process's delayed request looks recent, and would fence the
node's only process. Only a response gives an earliest start.

**Cost.** A starting node that no peer can call does not catch up. On three real nodes, 30 of 30 turns completed meanwhile,
also through that node, and it was ready 1 s after the link's repair. If only one peer cannot call it, that peer learns its
generation from the other, and it catches up. The memory also let [a paused peer fence a node](paused-peer-fences-node.md).

**Still open.** The old process wins at a peer that has reached only the old process since its own restart. To that
peer, this equals a restart on an old disk. A stored wall-clock time would separate them, but one wrong clock would then
lock a node out.

**Test.** `tests/turn_log/test_open_limits.py::test_old_process_does_not_fence_a_successor_that_answers_late`,
`tests/turn_log/test_replaced_processes.py`, and the race `route_address_back_to_unregistered_process`. In
`tests/turn_log/test_open_bugs.py`,
`test_old_process_that_regains_its_address_beside_a_restarted_peer_fences_no_successor` is expected to fail.

**Since then** [five replicas, marks and the address check](../turn-log-marks.md) have replaced the mechanisms above. The expected
failure became `route_address_to_old_process_and_back` in the simulation.
