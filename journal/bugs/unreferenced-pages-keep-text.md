# Unreferenced pages of a restored live copy keep deleted text

**Found by** the model that wrote the turn log's fixes. Another model wrote the test, in one process; the
labels are model-labelled.

**How it showed.** A log was restored from a file whose first part was read before a deletion, and the rest
after it. The node caught up and ended its scan with the text still in the file. A file that was read whole
before the deletion was erased. So were the first attempts at a torn copy: there the deletion also changed a
root page, which the scan reports as damage.

**Cause.** The old header does not list the text's overflow pages as free, and the new leaf page no longer
refers to them. The scan visits only rows and free pages.

**Fix.** A file's first scan takes a checksum of each overflow page, walks all tables in row order, and
reads the pages that it missed again. One that has not changed is unreferenced, and the node copies the log.

**Rejected.** Comparing page counts needs a file that does not change. `PRAGMA quick_check` is eight times
as fast, but is one step, so it would delay each start by a read of the whole file.

**Failed attempt.** The first version reported live pages that were added during its first pass. A test with
concurrent writes showed that.

**Cost.** The first scan of a 431 MiB log took 7.7 s of the log's thread instead of 3.2 s (one run), and
four bytes of memory per page.

**Test.** `tests/turn_log/test_open_limits.py::test_deleted_text_leaves_the_unreferenced_pages_of_a_restored_log`
and `tests/turn_log/test_erasure_during_repairs.py`.
