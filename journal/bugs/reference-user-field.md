# `reference` refused a turn with `user`

**Found** by a tester; the testers and developers are models. A log of request bodies could not be verified.

**Cause.** The file format allowed `user` only on the dialogue.

**Fix.** A turn accepts and copies it.

**Cost.** None.

**Test.** `tests/model/test_history_file.py`.
