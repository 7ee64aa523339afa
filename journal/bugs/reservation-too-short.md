# Overlapping long replies starve a large turn (open)

**Found.** By reading `engine/load_control/starvation.py`, and by a tester: beside four streams of 125 s per node, a turn of 8,000 tokens got 429 for all
200 s, although it honoured `Retry-After`. The finders and the fix's author are models, so this is model-labelled.

**Cause.** A starved turn holds back the others for at most 20 s, and then starts its wait again. If the running replies take longer,
no attempt succeeds. That is the normal case for a tenant's limit on replies of over 1,024 tokens.

**Failed attempts.** Both were undone, because locking out many small turns is worse than starving one large one.

- Doubling each reservation that ended in vain. By calculation the tester's turn would have waited for 12 minutes.
- Reserving for up to 160 s only the memory that the turn needs, and holding back a tenant's long replies without a limit. The tester's turn
  was saved after 115 s. But another tester's turn needed nearly the whole pool, and closed every node for 135 s. One waiting turn
  also blocked its tenant's replies of 2,048 tokens for over 185 s.

No admission rule avoids both. Running turns are never preempted, so the large turn fits only after the longest of them has ended. Until then,
the node must refuse every reply that would overlap it, and that is the lockout. A fix has to preempt running turns, or lease a reply's memory as it grows.

**Test.** `tests/engine/load_control/test_fair_admission.py::test_overlapping_replies_of_minutes_do_not_starve_a_large_turn` is expected to fail.
That file's two tests that end in `at_most_20_s` cover the lockouts.
