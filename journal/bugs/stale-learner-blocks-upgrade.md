# A learner that had missed its promotion blocked an upgrade

**Found by** a model that tested the operator's tools. The fix is a model's too.

**How it showed.** A new node was killed during a rebalance. After an upgrade to 21ed652, or a move of all nodes, 756 shards
waited for a confirmation, although every disk was intact.

**Cause.** A learner's directory is [established](two-replaced-nodes.md), since it has had no voter. It stayed so when its
stored map was stale. The other three were new, and the shard starts by itself only if all are.

**Fix.** A learner that has to catch up stays established only if the map has [its directory's claim](former-directory.md).

**Cost.** None. A shard that 21ed652 has already blocked still needs `rebalance --accept-data-loss`, which loses nothing there.

**Test.** The race `upgrade_cluster_whose_learner_missed_its_promotion`, in `tests/turn_log/test_simulation.py`.
