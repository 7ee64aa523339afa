# A log restored from a live copy kept deleted text

**Found by** a model that tested the operator's tools. The fix and its labels are a model's too.

**How it showed.** A dialogue was deleted between the copies of the database and its WAL. The restored node kept the
text for good, also after `--retire`.

**Cause.** The old file had the text's pages, and the new WAL called them free. Scans and deletions follow only
referenced pages. If the WAL had just the purged head, the entry rows stayed without one.

**Fix.** The scan checks that free pages are zero and that heads account for all entry rows. Otherwise the file is
copied, as after damage. Copying after every unclean start would be complete, but costs a full rewrite per crash.

**Failed attempt.** The first row scan ended only at an empty page of keys, so steady writes kept it from reaching the
free pages.

**Cost.** Each scan reads the free pages. Pages that are neither used nor free need
[another check](unreferenced-pages-keep-text.md).

**Test.** `tests/turn_log/test_stray_data.py`.
