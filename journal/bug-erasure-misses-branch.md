# Erasing an end user misses the copy in another's branch (open)

**Found by** a model that compared the manual with the code, in one process. This account is model-labelled.

**How it showed.** One end user continued another's `previous_response_id`. After the first author's erasure,
GET of the branch still returned their message.

**Cause.** A branch stores a copy of its history, and belongs to its sender alone.

**Fix.** Not attempted. The branch's replies depend on that copy, and deleting the branch
[deletes the sender's turns](bug-inherited-end-user.md).

**Expected to fail:** `tests/api/test_open_promises.py::test_erasure_reaches_the_copy_in_a_branch_of_another_end_user`.
