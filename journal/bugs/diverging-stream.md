# A stream kept a faulty node's tokens, and ended with `complete`

**Found.** A tester flipped a weight bit during streams. Up to 311 of 400 streamed characters differed
from the saved reply, which was correct. The finder and the fix's author are models, so this account is
model-labelled.

**Cause.** The entry node skipped a later attempt's text by count, without comparing it. Failing every
running turn after an integrity failure extended that from a faulty home to all homes.

**Fix.** The entry node compares repeated text. After a difference it sends no more, and ends with
`unavailable` unless the saved reply starts with what it sent. A retry replays the saved reply.

**Cost.** The entry node keeps each running reply's text.

**Test.** `tests/dialogues/entry/test_diverging_attempts.py`.
