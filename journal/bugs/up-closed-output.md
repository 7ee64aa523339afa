# `up` without a terminal stopped every node when one died

**Found.** A tester who tried public reports of other systems closed the terminal of `up` and killed
one node. The other two stopped. The finder and the fix's author are models, so this account is
model-labelled.

**Cause.** Printing the node's exit raised an error, which left the block that owns the nodes.

**Fix.** `up` ignores errors of its output.

**Cost.** None.

**Test.**
`tests/cluster/test_operator_commands.py::test_up_keeps_its_nodes_when_its_output_is_closed`.
