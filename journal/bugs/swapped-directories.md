# A node erased another node's data directory

**Found by** a model that tested the operator's procedures. The fix is a model's too.

**How it showed.** Three sites of two nodes were stopped, and each node started on its sibling's `data/`. `status` exited
with 0, and 60 of 60 saved dialogues got 404. Swapping the directories back restored none.

**Cause.** The file named its cluster, but not its node. To the new node, every stored shard had moved away, so it erased them.

**Fix.** A replica stores its own fence with each shard. A node now refuses a file with dialogues of a shard whose
fences omit its name. For a file of 4ef07f7, which has no fences, shard map 0 gives the holders. No format changes.

**Rejected.** A stored node name would protect a file only after its first start under this release.

**Still open.** A file of 4ef07f7 with a later map is not recognized. That release erased moved shards in the background, so a
node's own file can have the same map and dialogues as the new holder's. Refusing both would keep a release's own data from opening.
With three
nodes, each holds every shard, so nothing is erased or refused.

**Cost.** A node that is renamed needs an empty directory; it erased the old one before.

**Test.** `tests/turn_log/test_cluster_identity.py::test_node_refuses_and_keeps_the_data_of_another_node` and
`test_log_without_fences_is_refused_by_a_node_that_holds_none_of_it`.
