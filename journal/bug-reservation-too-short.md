# Overlapping long replies starved a large turn for ever

**Found.** By reading `engine/starvation.py`, and by a tester: beside four streams of 125 s per node, a turn of 8,000 tokens got 429 for all
200 s, although it honoured `Retry-After`. The finders and the fix's author are models, so this is model-labelled.

**Cause.** A starved turn held back the others for at most 20 s, and then started its wait again. If the running replies took longer,
no attempt ever succeeded. That was the normal case for a tenant's limit on replies of over 1,024 tokens.

**Fix.** After those 20 s the reservation continues, but other turns may lease the memory that the starved one does not need. It ends
at 160 s, which outlasts 1,024 tokens at 150 ms each. One that holds back only the tenant's own long replies has no limit.

**Failed attempt.** Doubling each reservation that ended in vain. By calculation the tester's turn would have waited for 12 minutes,
and the node would have refused everything for two.

**Cost.** A node can keep one turn's memory unused for 160 s.

**Tests.** `test_overlapping_replies_of_minutes_do_not_starve_a_large_turn` and
`test_a_long_reservation_leaves_the_spare_memory_to_others_and_ends` in `tests/engine/test_fair_admission.py`.
