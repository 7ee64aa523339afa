# A deleted log still counted as a copy

**Found.** A tester who followed public reports deleted a running node's `data/`. It stayed `ready`,
and `saved_on` named it. The finder and the fix's author are models, so this account is
model-labelled.

**Cause.** In WAL mode, SQLite does not check that its open files still have their names.

**Fix.** After each batch's commit, and before any result is released, both paths are compared with
the opened files. On a mismatch every request fails, reads included, and the node is `disk failed`
until a restart or until the files are back.

**Rejected.** Rebuilding the file from the open one: that would undo an intended deletion, or
overwrite a restore in progress.

**Cost.** Two `stat` calls per batch.

**Test.** `tests/turn_log/test_unlinked_log.py`.
