# A new cluster's last node listened before its peers had caught up

**Found by** a model's new test of the first start on real processes, on busy CPUs. The fix is a model's too.

**How it showed.** In two of two runs, the last node logged `node started` before a peer had caught up from it. Its crash
at that moment leaves their shared shards with one voter until it returns.

**Cause.** A start waits for the peers in the shard map. A new cluster creates that map only after all nodes have
started their logs, so the last one had no peer to wait for. The former test gave each node a map in advance.

**Fix.** A node that started without a map asks all other nodes before it listens. If they all answer, it waits for the map
and for the mutual catch-up, within the usual 10 s. SIGTERM ends that wait.

**Cost.** In a new cluster, nodes listen after the catch-up, or up to 3 s later while a node's host is silent.

**Test.** `tests/cluster/test_first_start.py`, and
`tests/turn_log/test_bootstrap.py::test_only_the_last_node_of_a_new_cluster_waits_for_the_catch_up`.

**A second cause.** The wait treated every failed `GetProgress` as an unreachable peer. But a peer refuses that request
until it has committed the first map and compared its marks. Under load, one peer caught up 46 ms after the last node's start.
A node that started without a map now repeats a refused request within `sync_start_s`, and skips only a peer that does not respond.
`test_last_node_waits_for_a_peer_that_has_not_committed_the_first_map` delays one peer's commit.
