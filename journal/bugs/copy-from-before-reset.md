# A copy from before a start on empty disks replaced saved turns

**Found by** a model that tested the operator's tools. The fix is a model's too, so the labels are model-labelled.

**How it showed.** A cluster restarted with all disks empty and saved new turns. One node was then restored from
its own earlier copy. Its peers became `fenced`, and after a restart all 30 dialogues with reused ids had lost their turns.

**Cause.** The authority and the list of nodes, from which `cluster_id` was hashed, both survive such a start.
So peers merged the fences, turns and tombstones of the earlier history.

**Fix.** The first node creates the shard map under a random `cluster_id`, once every node has answered that it
has none. Replicas already refused another id. A node now also exits, and names the cause, if two other sites have another.

**Rejected.** Comparing records, as for logs of format 1: each restart would wait for a peer, and an old copy whose
dialogues have expired would be rejected. Creating the map without every node could give two ids.

**Limit.** Two starts on empty disks that both ran an earlier release have the same id. A sync then
[refuses conflicting turns](copy-from-abandoned-history.md), but not a tombstone. It holds only its key, so two replicas
cannot tell it from a deletion that one of them missed. Asking the third would stop deletions during its outage. One
`rebalance --accept-data-loss` before the restore makes the node erase the copy.

**Cost.** A new cluster serves nothing until all of its nodes have run at the same time.

**Test.** `tests/cluster/test_cluster_reset.py::test_copy_from_before_a_start_on_empty_disks_is_refused`.
The tombstone case of
`tests/turn_log/test_rolled_back_cluster.py::test_copy_from_before_a_reset_by_an_earlier_release_replaces_no_turn` is expected to fail.
