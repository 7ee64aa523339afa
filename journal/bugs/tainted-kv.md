# Replies stayed wrong after a node had failed its integrity check

**Found.** node-integrity.md listed it. A tester flipped one weight bit during an unsaved turn, and
three turns after the faulty node's restart differed from the reference. The finder and the fix's
author are models, so this account is model-labelled.

**Cause.** The faulty node deleted only its own spill files. Other homes kept the KV that they had
computed from its sums.

**Fix.** Before it exits, the node saves its failure and reports it to its peers, from a second
event loop, because its own must not save another turn. All nodes gossip and save the known
failures, whose hash is the cache epoch. A new epoch discards every cache and fails the running
turns. Spill files and copies of another epoch are refused, which covers nodes that were down or
have yet to hear. The self-test now also checksums the step loop's loaded code, because its requests
missed 3 of 75 harmful bit flips; that experiment was not repeated. An expert is verified when it is
unloaded.

**Rejected.** Recording with each cache the processes whose sums it contains. That set must follow
every segment, branch and copy, and would soon name most nodes of a metro. Treating every crash as a
failure would discard the standby copies exactly when they are needed.

**Cost.** One failure makes the whole cluster rebuild its caches, and delays the exit by up to 3 s.
A node that is killed before its next check reports nothing, and one that is cut off reports only
when it next reaches a peer.

**Tests.** `tests/engine/integrity/test_cache_epochs.py`, `tests/engine/integrity/test_self_test.py`,
`tests/cluster/test_integrity.py::test_other_homes_discard_their_kv_although_the_faulty_node_stays_down`.
