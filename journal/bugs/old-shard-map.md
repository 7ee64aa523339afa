# Nodes that could not get the current shard map

**Found by** models that tested the turn log and the operator's tools. The fix and its labels are a model's too.

**How it showed.** After a failed disk's site was retired, 7 of its 20 dialogues got only 503. A node restored from a
backup whose peers had all been removed answered 20 of 20 GETs with 503.

**Cause.** A node used a map only after storing it, and asked other nodes for one only if the stored map gave it no
peers.

**Fix.** Proposers use a peer's newer map from memory; the replica still votes by the stored one. A node also asks other
nodes until a pass with a peer succeeds, and while any stored peer is not configured.

**Test.** The mutation `use_only_stored_map`, and `tests/turn_log/test_replaced_processes.py`.
