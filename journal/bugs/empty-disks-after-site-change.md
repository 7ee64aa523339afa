# A cluster whose sites had changed never started on empty disks

**Found.** A tester of the operator's tools wiped every node after adding a site. All stayed
`catching up`. The finder and the fix's author are models, so this account is model-labelled.

**Cause.** After a change of sites, an empty node only fetches the shard map from a peer, and none
had one.

**Fix.** The first node by name creates version 0 once every configured node has answered that it
has no map.

**Rejected.** A timeout: a silent node may hold the cluster's data.

**Cost.** Such a cluster starts only when all of its nodes run.

**Test.** `tests/turn_log/test_bootstrap.py` and
`tests/cluster/test_operator_commands.py::test_a_site_change_is_checked_and_its_cluster_can_start_empty`.
