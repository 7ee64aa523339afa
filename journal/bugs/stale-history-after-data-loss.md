# A home joined lost turns to new ones

**Found by** a model that tested the operator's tools. The fix and its labels are a model's too.

**How it showed.** After `--accept-data-loss`, a GET at a former home returned a history that never existed, and 9 of 14
dialogues then saved a reply that failed `reference --verify`.

**Cause.** Cached views outlived the recovery. The proposer appended a quorum's suffix to them without comparing
digests. A cached ballot could also overwrite a new turn, since the nodes that had promised it were gone.

**Fix.** Each request names its recovery epoch, and a replica in another one abstains. A proposer forgets its entries
and ballot when the epoch changes, or when a quorum's log does not extend its own. A turn checks its history again
before it streams and before it is saved.

**Failed attempts.** Resetting the view was not enough: a GET refilled it during a running turn, which was then saved on
the new history. The first error class took no arguments, so `copy.copy` raised and the turn hung.

**Cost.** Turns that run during a recovery fail once.

**Test.** `tests/turn_log/test_data_loss.py`, `tests/dialogues/storage/test_data_loss.py`, and the mutations
`keep_history_after_recovery` and `vote_across_recovery_epochs`.
