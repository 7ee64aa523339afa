# The manual's copy step overwrote logs and locked nodes out

**Found.** A tester of the operator's tools ran `up` and then `init` on one directory, and later
changed the topology by the manual. All 1,200 dialogues got 404. The same `cp -a` gave each running
node's directory to another owner, so 3 of 3 nodes kept a revoked key and 9 of 9 deleted dialogues
kept spill files, while `status` exited with 0. The finder and the fix's author are models, so this
account is model-labelled.

**Cause.** `data/` is inside the directory that the manual told the operator to copy, and `cp -a`
also copies that directory's owner and mode. A failed key reload was only logged.

**Fix.** The manual installs only the `*.json` and `*.pem` files, with `install -o`. `init` refuses
a directory in which `up` has left data. `status` exits with 1 after a failed key reload.

**Rejected.** Moving `data/` out of the node directory would change a documented path of released
deployments. Refusing every `data/` would refuse nodes that run from the directory of `init`. The
marker is the `reserve` file of `up`; 4ef07f7 did not write it, so its directories are protected by
the manual's command alone.

**Cost.** To continue a cluster of `up` with `init`, delete `reserve` first. An operator who still
uses `cp -a` still changes the owner.

**Test.** `tests/cluster/test_node_file_updates.py`, which runs the manual's commands, and
`tests/cluster/test_key_revocation.py::test_status_fails_until_the_node_has_retried_a_failed_key_reload`.
