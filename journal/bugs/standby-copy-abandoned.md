# A standby copy was abandoned, and its test failed now and then

**Found.** CI failed once in `test_a_long_dialogue_resumes_from_its_standby_copy`. The causes come
from reading, since 13 reruns passed. The finder and the fix's author are models, so this account is
model-labelled.

**Cause.** The home made one attempt, and none if the target was slow or full at that instant. The
test also took the first written byte for a whole copy. Its neighbours assumed that the entry node
becomes the home, and slept 2 s for a stopping home's load report.

**Fix.** The home repeats the copy with backoff while the dialogue is active there, with one lock
per target. A new home asks any available former home for its cache, without waiting for that
report. The tests wait for every block, and use the actual home.

**Cost.** A takeover can wait 1 s for a former home that has not yet been found dead.

**Tests.** `tests/dialogues/home/test_standby.py`, `tests/cluster/test_cache_moves.py`.
