# Backups from before a site's removal restored to a cluster that could not start

**Found by** a model that tested the operator's tools. The fix is a model's too.

**How it showed.** Site d was retired and removed. The other three nodes were then restored from earlier backups.
768 shards waited for d, and `rebalance --lost d` was refused with `unknown site`.

**Cause.** The route accepted only the topology's sites, although the restored shard map decides whom replicas wait for.

**Fix.** It also accepts the sites of every map that it has seen, since the last steps of the command run after the site
has left the map. `status` names such a node, and the command.

**Cost.** None.

**Test.** `tests/cluster/test_restored_site_map.py`.
