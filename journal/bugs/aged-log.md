# A log with one day's keys could not save turns in time

**Found.** An earlier review filled a log with 2,470 keys per bucket, and 391 of 391 chat
completions got 503. On the machine of the fix none failed, but none of 194 was good, and the median
first token took 4.9 s. The finder and the fix's author are models, so this account is
model-labelled.

**Cause.** To prove that a damaged index hid no key, each failed lookup read its whole bucket. So
did each page of a listing, and each key that a copy or a salvage wrote.

**Fix.** A sorted 32-bit hash of each key in memory gives that proof. A listing verifies a bucket
once, on its last page. A copy has steps of 256 keys, and records later changes instead of reading a
bucket again. The same run then had 628 turns, 97.8% good, none failed, and a median of 67 ms,
beside other load. With ten days' dialogues, a copy's first step fell from 214 s to under 0.1 s.
Each is one run.

**Rejected.** A second index in the file: it needs a conversion and free space, and cannot show a
lost row.

**Cost.** Four bytes of memory per key. A start still reads every head, and a scan reads one bucket
per step.

**Test.** `tests/turn_log/test_aged_log.py` counts decoded heads.
