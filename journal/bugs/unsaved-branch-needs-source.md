# The manual promised a retry that needs deleted text

**Found by** the tester of clients.

**How it showed.** A keyed branch was streaming, its client deleted the source, and its entry node crashed. The retry got 404,
although the manual said that a started branch does not depend on its source.

**Cause.** Until the branch is saved, its copy of the history exists only in the memory of its entry node and home. The retry
holds only an id, and the text behind that id is deleted.

**Decision.** The behaviour stays, and the manual is corrected. Serving the retry would need a stored copy for every unsaved
branch. That copy would outlive the deletion, under an id that its client may never have received.

**Test.** `test_retry_of_an_unsaved_branch_does_not_restore_its_deleted_source` in `tests/api/openai/test_delayed_branches.py`.

The tester and this account's author are models, so it is model-labelled.
