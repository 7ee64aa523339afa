# Erasing an end user misses the copy in another's branch (open)

**Found by** a model that compared the manual with the code, in one process. Another model weighed the
fixes. This account is model-labelled.

**How it showed.** Ben continued Ann's `previous_response_id`. After her erasure, GET of his branch
still returned her message.

**Cause.** A branch stores a copy of its history, and belongs to its sender alone.

**No fix keeps the other promises.** Ben's dialogue must continue on its whole history, with replies that
equal the reference. His next reply is thus a function of Ann's text, and his request holds only an id.
So the cluster must keep that text in some recoverable form.

| Option | What it breaks |
| --- | --- |
| Erase the branch too | Ben's saved turns are lost, as in [an earlier bug](inherited-end-user.md). |
| Store the copy apart, or under Ann's key, and erase that | Ben's dialogue can be neither continued nor verified, or has a silently truncated history. |
| Hide the copy from GET | Nothing is erased: the disks keep it, and the model can repeat it. |
| Refuse another end user's response id | Programs that share conversations as the manual describes. Saved branches remain. |

**Decision.** The copy stays, as a received message does. The application gave Ann's conversation to Ben,
and losing his turns cannot be undone, whereas deleting his branch remains possible. A continuation
that names no end user, or names Ann in one of its two fields, is erased with her.

**Tests.** In `tests/api/test_open_promises.py`, `test_erasure_reaches_the_copy_in_a_branch_of_another_end_user`
is expected to fail for Ben alone, and passes for those two continuations.
