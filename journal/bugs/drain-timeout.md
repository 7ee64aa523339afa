# `drain --timeout` did not apply to a paused node

**Found.** A tester of the operator's tools saw `--timeout 3` take 30 s and exit with 2. The finder
and the fix's author are models, so this account is model-labelled.

**Cause.** The deadline was checked only between requests.

**Fix.** Each request gets the remaining time, between 5 and 30 s.

**Cost.** A short timeout can be exceeded by 5 s.

**Test.**
`tests/cluster/test_operator_commands.py::test_drain_times_out_on_a_node_that_never_answers`.
