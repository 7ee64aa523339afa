# `status` crashed on a node of an earlier release

**Found.** A tester of the operator's tools ran it during an upgrade, and got `KeyError:
'turn_log'`. The finder and the fix's author are models, so this account is model-labelled.

**Cause.** It required fields that 4ef07f7 does not send.

**Fix.** Those fields are optional, and such a node is named.

**Cost.** None.

**Test.** `tests/cluster/test_operator_commands.py::test_status_names_a_node_of_an_earlier_release`.
