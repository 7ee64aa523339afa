# Unreferenced pages of a restored live copy keep deleted text (open)

**Found by** the model that wrote the turn log's fixes. Another model wrote the test, in one process; the
labels are model-labelled.

**How it showed.** A log was restored from a file whose first part was read before a deletion, and the rest
after it. The node caught up and ended its scan with the text still in the file. A file that was read whole
before the deletion was erased. So were the first attempts at a torn copy: there the deletion also changed a
root page, which the scan reports as damage.

**Cause.** The old header does not list the text's overflow pages as free, and the new leaf page no longer
refers to them. The scan visits only rows and free pages.

**Fix.** Not attempted. The scan could compare the number of reachable and free pages with the file's. Back up
a stopped node, or use an atomic snapshot.

**Expected to fail,** in `tests/turn_log/test_open_limits.py`:
`test_deleted_text_leaves_the_unreferenced_pages_of_a_restored_log`.
