# One node on another cluster's data destroyed turns at every site

**Found.** A tester of the operator's tools restored one production node from a staging cluster with
equal site names. Up to 60 of 60 dialogues were erased or replaced, and every node was `ready`. The
finder and the fix's author are models, so this account is model-labelled.

**Cause.** `cluster_id` hashes only names, sites and zones. Peers adopted the foreign shard map,
fences and tombstones.

**Fix.** The log stores a hash of the certificate authority's public key, and a node refuses another
one. A copy keeps it, and a salvage checks it even if the header is damaged. A log of format 1 is
bound when it is first opened.

**Failed attempt.** Binding the new file before a salvage: after the refusal, the rightful cluster
could no longer open the directory.

**Still open.** A log of format 1 holds nothing that names its cluster. A foreign one therefore
looks like the node's own old backup, which must open. Fences cannot decide it: an old backup shares
no incarnation with the present ones either.

**Cost.** The first start must be able to write. A new authority needs a manual step at each node.

**Test.** `tests/turn_log/test_cluster_identity.py`, with one expected failure for the open case.
