# `status` did not report an unfinished recovery

**Found by** a model that tested the log's fixes. The change is a model's too, so the labels are model-labelled.

**How it showed.** 29e2305 accepted a data loss. After the upgrade, a survivor was restored from a copy that predated
that, and 5 of 5 later turns were replaced. `status` had exited with 0 throughout.

**Cause.** Such a copy is erased only once the map records that the survivors have merged. Only `rebalance` records it,
so an earlier release's recovery, or an interrupted one, leaves it out.

**Fix.** One `rebalance` is an upgrade step. Until it has run, `status` names it and exits with 1. A restored node
now also [asks its peers](backup-predates-recovery.md) whether they have caught up in the recovery.

**Test.** `tests/upgrade/test_unfinished_recovery.py`.
