# `status` could not exit with 0 while a site was added

**Found.** A tester of the operator's tools followed the procedure, which waits for 0 after each
restart and starts the new nodes last. The finder and the fix's author are models, so this account
is model-labelled.

**Cause.** The new nodes were in `cluster.json`, and `down`.

**Fix.** A node that is down and holds no log shard does not affect the exit status.

**Rejected.** Starting the new nodes first: nodes with the old topology refuse them.

**Cost.** A new node that fails to start is listed, but only `rebalance` waits for it.

**Test.** `tests/cluster/test_operator_commands.py::test_exit_code_of_status`.
