# An erasure missed dialogues after a data loss

**Found by** a model that tested the turn log. The fix and its labels are a model's too.

**How it showed.** After `--accept-data-loss`, erasing every end user returned 204, and 12 of 139 dialogues stayed
readable.

**Cause.** An index bucket and its dialogues are in different shards, so either can be lost alone. A lost bucket hid its
dialogues. A surviving bucket's erased mark hid a dialogue whose deletion was lost.

**Fix.** After a recovery, the nodes list each shard's keys from a quorum, index the dialogues again, and record
finished shards in the log. Listing and erasure wait for all shards. Erased marks count only within their recovery.

**Cost.** One read of every dialogue per recovery, also once for a recovery before the upgrade. Listing and erasure get
503 meanwhile.

**Test.** `tests/dialogues/storage/test_data_loss.py`.
