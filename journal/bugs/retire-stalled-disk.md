# `rebalance --retire` never ended for a stalled disk

**Found by** a model that tested the operator's procedures. The fix is a model's too.

**How it showed.** With `fsync` blocked at a site, or its files deleted, the shards moved and the command then waited for
that site without end. With EIO it warned and finished, as the manual says.

**Cause.** A replica's report was a job of its storage thread, which ran none. The coordinator never learned of the failure.

**Fix.** Such a node answers with its write error alone, under the unknown map version, so no plan uses its shards.

**Cost.** If the disk recovers just after the warning, the node erases its data although the command said that it remains.

**Test.** `tests/turn_log/test_failed_disk_retirement.py`.
