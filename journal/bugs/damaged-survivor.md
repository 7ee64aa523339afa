# A damaged survivor blocked the removal of a lost site for good

**Found by** a model that read the code. Other models reproduced it on real nodes, and fixed it; the labels are
model-labelled.

**How it showed.** One replica was lost. The second had missed a turn, and that dialogue's head was damaged.
`rebalance --lost --accept-data-loss` had not ended after 120 s.

**Cause.** The salvage waited for the lost replica, and the seal waited for the salvage. The recovery covered only
survivors that had restarted.

**Fix.** Replicas report their damaged shards. `rebalance` then names the lost node that they need, and
`--accept-data-loss` recovers them. The option stays necessary: the damaged head may have named a turn whose only other
copy is lost.

**Still open.** The option is needed even if the intact survivor has every damaged turn. A replica that has lost a record
must catch up from both peers, as after [a restart](restart-during-outage.md). An exception would change that rule, and was not built.

**Test.** `tests/turn_log/test_damaged_survivor.py`, where `test_lost_site_is_not_awaited_if_a_survivor_has_all_damaged_turns` is
expected to fail.
