# `drain` succeeded while a turn still ran at the site

**Found.** A tester sent a dialogue's next turn while its cache was being copied. The turn ran for 25 s after
`drain` had exited. The tester and the fix's author are models, so this is model-labelled.

**Cause.** The move went on and released the dialogue, and `remaining_dialogues` counted only views and caches.

**Fix.** It is at least the number of running turns. Postponing the move instead would make drains under load longer.

**Test.** `tests/dialogues/migration/test_drain_failures.py::test_a_turn_that_starts_during_its_dialogues_move_delays_the_drain`.
