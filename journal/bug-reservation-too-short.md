# Overlapping long replies starved a large turn for ever

**Found.** By reading `engine/starvation.py` against the promise that a client that honours `Retry-After` is admitted. It was shown
on the admission controller with a simulated clock, not on a cluster. The finder and the fix's author is a model, so this is model-labelled.

**Cause.** A starved turn held back the others for at most 20 s, and then started its wait again. If the running replies took longer,
no attempt ever succeeded. That was the normal case for a tenant's limit on replies of over 1,024 tokens.

**Fix.** Each reservation that a turn waits through in vain doubles its next one. One that closes the whole node stops at 160 s,
which outlasts 1,024 tokens at 150 ms each. One that holds back only the tenant's own long replies has no limit.

**Rejected.** No limit for the whole node: one tenant's longest reply and largest prompt could close it for an hour.

**Cost.** A node can refuse all other turns for 160 s, instead of 20 s, but still for at most a quarter of its time.

**Test.** `tests/engine/test_fair_admission.py::test_overlapping_replies_of_minutes_do_not_starve_a_large_turn`.
