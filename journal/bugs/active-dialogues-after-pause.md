# Dialogues that left a paused node still counted there

**Found.** A tester of the page saw them in the node's row for five minutes. The finder and the
fix's author are models, so this account is model-labelled.

**Cause.** A home learned of a takeover only from the dialogue's next request at that node.

**Fix.** After its own pause or a peer's return, a node checks the home hint of each active dialogue
twice, and stops counting those with another home.

**Rejected.** Releasing their caches too: a hint may be stale, and the node may hold the standby
copy. A message from the new home would be lost in the same fault.

**Cost.** Up to 100 hint reads a second per node, for two passes.

**Test.** `tests/dialogues/migration/test_moved_dialogues.py`.
