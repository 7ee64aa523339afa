# First turns of one end user got 503

**Found by.** The tester of stress.

**Symptom.** At 40 new dialogues a second over seven sites, 5 to 724 of 800 got 503, and the slowest
took 18 to 21 s.

**Cause.** All homes proposed to the same few buckets, and preempted each other.

**Fix.** A home forwards the write to the bucket's first available replica, which batches the ids.
If that fails or takes 2 s, the home proposes itself. With only the log's shared proposer, all 800
succeeded but the slowest took 7.9 s; with forwarding it took 0.5 s (one run each).

**Cost.** One more round trip, beside the generation.

**Tests.** `tests/api/test_user_index_writers.py`.

The testers and the author of the fix are models, and all labels here are model-labelled.
