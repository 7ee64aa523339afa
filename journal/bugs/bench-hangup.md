# `bench` left a site paused or dead after SIGHUP

**Found.** A tester of the clients sent it SIGHUP during a fault. 30 s later, the node was still
stopped. The finder and the fix's author are models, so this account is model-labelled.

**Cause.** Only SIGINT and SIGTERM reverted the faults.

**Fix.** The first SIGHUP does too, unless it was ignored at the start. Later ones are ignored,
because a second interrupt would abort the revert.

**Cost.** None.

**Test.**
`tests/cluster/test_operator_commands.py::test_bench_turns_hangups_into_one_interrupt_unless_under_nohup`.
