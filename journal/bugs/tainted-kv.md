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

## Later: only the caches that the site can have touched

At 200,000 dialogues, one bad memory module made every site rebuild at once. The set that was rejected above stays small if it names
sites instead of processes, and if a received copy does not add its sources to the node's own.

| Option | Why not |
| --- | --- |
| One set per node, merged at each copy | Standby copies and moves cross metros, so every set soon names every site |
| Discard what was computed since the last passed check | That is a minute or more, in which most live dialogues have a turn. It also assumes that a passed check proves the time before it |
| The sites that each sequence really called | A prefill peer reports them only after its KV, and a shared prefix is used while its producer runs. Both leave windows |
| **Chosen:** the sites that were expert peers during any lease, per process, plus each copy's tag | It includes the backup group, which is seldom called |

Computed from the groups of `dunmere`, not run at that size: a failure reaches the homes of 5 to 16 of 43 sites, 10.8 on average. The set grows when
outages change the backup group, and when a moved dialogue has a shared prefix; only a restart or a discard resets it. So with common system
prompts and many moves between metros, it tends to the whole cluster again. Tests: `tests/engine/integrity/test_provenance.py`.
