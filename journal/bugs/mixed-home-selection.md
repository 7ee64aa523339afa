# A change of `home_selection` made turns loop between redirects

**Found.** A tester of the operator's tools restarted one node with `per_turn`. 18 of 60 turns there
failed at every retry. The finder and the fix's author are models, so this account is
model-labelled.

**Cause.** A node with the old policy redirected to the hinted home. The entry node ignored hints,
and chose the same node again.

**Fix.** An entry node that does not follow a redirect excludes its target, so the callee takes
over.

**Cost.** None.

**Test.**
`tests/dialogues/entry/test_home_replacement.py::test_nodes_with_different_selection_policies_agree_on_a_home`.
