# A large first turn's retries missed the memory that was reserved for them

**Found.** The audit's `restarts` plan: three OpenAI branches of 8,400 to 10,200 tokens got `busy` for 180 s. The auditor and the
fix's author are models, so this is model-labelled.

**Cause,** from the record and the code. A first turn has no home, so each attempt went to other nodes, 3 to 12 s after the last.
A node that reserved memory for it gave up after 5 s, and forgot its wait.

**Fix.** A node's load report names the turn for which it reserves memory, and entry nodes send that turn there. A reservation lapses after 12 s.

**Cost.** A client that gives up can close a node for 12 s instead of 5. The limits of 20 s and a quarter of the time are unchanged.

**Tests.** `tests/dialogues/entry/test_reserved_home.py`, and `test_a_reservation_is_reported_and_outlasts_a_slow_retry` in
`tests/engine/load_control/test_fair_admission.py`.
