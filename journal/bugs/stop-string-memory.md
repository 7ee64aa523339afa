# 17 MB of stop strings took 3.2 GB

**Found** by a tester; the testers and developers are models. 1,000 turns each had 16 stop strings of 256
emoji.

**Cause.** `StopDecoder` stored every prefix of every string.

**Fix.** It calls `startswith` instead. The peak was then 680 MiB, against 699 for the control.

**Cost.** Up to 16 comparisons per withheld character, in turns with stop strings.

**Test.** `tests/model/test_stop_strings.py::test_memory_is_linear_in_the_length_of_the_stop_strings`.
