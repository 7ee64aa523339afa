# After a new authority, a node with an empty disk never joined

**Found by** a model that tested the operator's tools. The fix is a model's too, so the labels are model-labelled.

**How it showed.** A cluster retired a site, and later moved to a new `init` directory. A node that then lost its
disk stayed `catching up`.

**Cause.** Only the old directory recorded that the sites had changed. So the node computed a first shard map from
the present nodes, and its peers refused that map's `cluster_id`.

**Fix.** A node with an empty disk always gets the map from a peer. The
[creation of the map](copy-from-before-reset.md) has the cost.

**Test.** `tests/cluster/test_cluster_reset.py::test_empty_disk_joins_although_init_has_no_record_of_the_site_change`.
