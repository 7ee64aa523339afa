# Open: a final U+FFFD matches no stop string

**Found** by a tester; the testers and developers are models. With `stop: ["\ufffd"]`, 14 of 40 one-token
replies contained it.

**Cause.** `StopDecoder.flush` appends the replacement of an incomplete character without matching.

**Fix.** None yet. Matching there is easy, but the reference shares the decoder, so such turns that are
already saved would stop verifying. A fix needs a mark in each new turn that says which rule made it.

**Cost.** None.

**Test.**
`tests/model/test_stop_strings.py::test_the_replacement_of_a_final_incomplete_character_matches_a_stop_string`,
expected to fail.
