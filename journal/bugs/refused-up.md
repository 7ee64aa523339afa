# A refused `up` deleted the `cluster.json` of `init`

**Found.** A tester of the operator's tools ran `up` with another topology on a deployment's
directory. The finder and the fix's author are models, so this account is model-labelled.

**Cause.** `up` removed the file before its checks.

**Fix.** It removes a file of `init` only after its checks. The stale file of a killed `up`, which
has every pid, is still removed first.

**Rejected.** Always removing it late: a tool that waits for the file would read the stale one
during a download.

**Cost.** None.

**Test.**
`tests/cluster/test_operator_commands.py::test_a_refused_up_keeps_the_cluster_file_of_init`.
