# Two keyed retries needed a write

**Found by** testers, who read the code. They and the fix's author are models, so this account is model-labelled.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The retry of a deleted turn got 503 on full disks, and `busy` at a turn limit, instead of 404. | It pinned its claim and asked the home. | It reads the tombstone, and then its claim again. |
| A saved turn's replay got 503 on full disks. | Its first attempt had ended before the history was recorded, and the replay had to record it. | It tries, and replays in any case. The turn's stream entry already makes an equal history branch. |

**Cost.** One more read for the retry of an unsaved turn. The second replay takes 5 s, and resending its
history branches on the text. Turns of 5d0fafb may lack the stream entry, so they still need the record.

**Tests.** `tests/api/openai/test_retries_without_writes.py`.
