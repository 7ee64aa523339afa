# A damaged key was reported as a failed disk

**Found by** a model, as a lead. The reproduction and the fix are a model's too, so the labels are model-labelled.

**How it showed.** One flipped bit made a key in the log's index invalid UTF-8. The node reported
`disk failed` with `SQLITE_LOCKED`, and its first salvage failed. No turn was lost.

**Cause.** Python raised while it decoded the row, and left the statement unfinished. The exception's
traceback kept the cursor alive, and SQLite refuses a checkpoint while a statement is active.

**Fix.** `translate_errors` clears the traceback's frames, which closes the cursor of any failed query.

**Rejected.** Decoding with replacement characters: the scan would then miss such damage in the table.

**Cost.** None.

**Test.** `tests/turn_log/test_undecodable_key.py`.
