# An empty request pool failed admitted turns

**Found.** A tester saw 3 of 108 turns fail on nodes with `cores_per_node = 32`, although every
expert was reachable. The finder and the fix's author are models, so this account is model-labelled.

**Cause.** A batch of a large model takes two requests per core from a fixed pool, and a home's
batch failed if too few were free.

**Fix.** The pool grows with the jobs per batch. A home's batch waits while less than an eighth of
it is free.

**Cost.** A larger pool on such nodes, resident only as it is used.

**Tests.** `tests/experts/calls/test_congestion.py::test_an_admitted_turn_waits_for_free_requests`.
