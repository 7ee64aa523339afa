# A partly cached checkpoint was never downloaded

**Found** by a tester; the testers and developers are models. After another tool had fetched `config.json`,
every start failed on `tokenizer.json`.

**Cause.** The hub library returns a local snapshot as complete when it has no cached file listing.

**Fix.** The snapshot is then requested by its revision. According to the library's source, that needs no
network once the listing is cached.

**Cost.** One listing request for such a snapshot.

**Test.** `tests/model/test_checkpoint_files.py::test_a_partly_cached_snapshot_is_completed_at_its_revision`.
