# A rebuilt index listed dialogues twice

**Found by.** A tester who attacked the fixes of `--accept-data-loss`. No release had this bug.

**Symptom.** One end user's listing had 66 rows for 52 dialogues.

**Cause.** The rebuild filled a lost root bucket with ids that its surviving children also held.

**Fix.** A listing skips the ids of earlier buckets. Ancestors come first, also after a cursor.

**Cost.** One set of ids per page.

**Tests.** `tests/api/test_end_users.py`: `test_id_in_a_bucket_and_its_descendant_is_listed_once`.

The testers and the author of the fix are models, and all labels here are model-labelled.
