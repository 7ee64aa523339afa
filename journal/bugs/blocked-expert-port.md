# One unreachable expert port stopped the cluster

**Found.** A tester of the engine dropped packets to one node's expert port. Turns got 503 for 180
s, while every node was `ready`. The finder and the fix's author are models, so this account is
model-labelled.

**Cause.** Coverage, home selection and placement used inventories and heartbeats, which travel on
the peer port.

**Fix.** A peer without an expert connection for 5 s leaves the node's table, so a sibling replaces
it or the forecast shows the gap. It is still dialed, with an empty mask. Nodes report such sites,
and the coordinator plans without them while the model fits. `status` names them and exits with 1.

**Rejected.** Using only the coordinator's own connections: it may be the blocked node, or idle.

**Cost.** A node whose own outbound connections are blocked makes its group plan on fewer sites.

**Test.**
`tests/placement/runtime/test_coverage_repair.py::test_a_node_without_an_expert_connection_is_replaced`.
