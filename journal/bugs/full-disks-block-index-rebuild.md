# After `--accept-data-loss`, full disks block erasures (open)

**Found by** the tester of the operator's tools.

**How it showed.** With two full disks, the command succeeded, and erasing or listing by end user got 503 until space was freed.
Deleting by id does not wait for the rebuild.

**Cause.** Both wait for the rebuild of the indexes, whose writes a full replica refuses.

**Why it stays open.** No fix was built. Letting the progress record use the disk's reserve would not suffice: the rebuild also proposes each
dialogue's index entries, and must write the lost ones. Their size is unbounded, so they could exhaust the reserve that deletions
need. Erasing without the rebuild would return 204 and leave text.

**Test.** `test_end_user_is_erased_after_a_recovery` in `tests/dialogues/storage/test_full_disks.py` is expected to fail.

The tester and this account's author are models, so it is model-labelled.
