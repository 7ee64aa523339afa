# A slow home's standby copy kept the dialogue from resuming

**Found.** A tester suspected it by reading. With a home that was starved during the copy of 30,000 tokens, the next turn got 429 at the standby
node for all 126 s. The tester and the fix's author are models, so this is model-labelled.

**Cause.** A copy leases its key at the target, and has no time limit while frames arrive.

**Fix.** A node that is about to run the dialogue's turn gives the copy 2 s, and then cancels it. Complete blocks are kept. The turn took 23 s.

**Test.** `tests/dialogues/home/test_standby.py::test_a_turn_ends_the_slow_copy_that_leases_its_key`.
