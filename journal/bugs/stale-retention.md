# One node's old `retention_days` deleted dialogues at every site

**Found.** A design review and two testers removed `retention_days` everywhere but at one node, or
at a replaced process that later resumed. 30 of 30 new dialogues were deleted. The finder and the
fix's author are models, so this account is model-labelled.

**Cause.** A sweeper proposed tombstones from its own setting alone, also while it was fenced.

**Fix.** Once per sweep, a node asks the replicas of each candidate for their settings. It expires
the dialogue only if a majority answers and none has a longer period. The replica with the longest
period sweeps too, so that period applies. A fenced process does not sweep. `status` lists differing
settings. An exception for one dialogue no longer stops the node.

**Rejected.** Gossip: a resumed process acts on old values, and a fenced one publishes under its
successor's name. Requiring all three replicas would stop retention during any site's outage.

**Cost.** One call per peer and sweep. A running node without the setting keeps the dialogues of its
shards. Two stale replicas still delete while the third is down.

**Test.** `test_the_longest_retention_of_the_replicas_applies` and
`test_a_fenced_process_expires_nothing` in `tests/dialogues/erasure/test_retention.py`.
