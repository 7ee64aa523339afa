# A turn that inherited its end user was indexed without one

**Found by.** The tester of clients.

**Symptom.** Ann sent `user` only with her first response. An anonymous client that resent her transcript
extended her dialogue. When she resent it herself, she extended an equal conversation of her own.

**Cause.** Only a branch inherited end users. An extension was indexed under those of its request.

**Fix.** It is indexed under the inherited ones. A resent history extends a dialogue only if the id's tag
matches its end users exactly, which also protects Ann's dialogue where an earlier release indexed it.

**Rejected.** Moving the records alone. A client that omits `user` would omit it when it resends too, and
would join an equal anonymous conversation. So the suffixes are recorded both ways. The first version missed
that for a branch's stopped stream, as another tester showed.

**Cost.** One more read and up to two more records for such a turn. Resending it without `user` now
branches on the text. Records of earlier releases stay as they are, so for their turns the second symptom
remains, and the first in a branch that inherited its end user. That is part of the
[open issue](edited-history.md) of histories that the index does not attribute to their sender.

**Tests.** `tests/api/openai/test_inherited_end_users.py`.

The testers and the author of the fix are models, and all labels here are model-labelled.
