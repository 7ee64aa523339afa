# Revoked keys stayed valid

**Found.** A tester of the operator's tools revoked keys while a node started: that node accepted
them afterwards. After an interrupted `keys revoke`, 3 of 3 nodes accepted the key, and the repeated
command did not find it. `up` wrote an admin key to `cluster.json` that had been revoked during its
start. The finder and the fix's author are models, so this account is model-labelled.

**Cause.** A node ignores SIGHUP until its kernels are loaded, but read its keys before that. `keys`
wrote the master copy first. `up` kept the keys that it had read at provisioning. Reading found two
more cases: `init` and `up` copied the keys without the lock of `keys`, and one unusable node
directory stopped the change for all later nodes.

**Fix.** A node reloads its keys after installing the signal handler. `keys` updates and signals
every node that it can, and writes the master copy only if none failed. `init` and `up` read and
copy the keys under the lock.

**Rejected.** Distributing the keys also when the id is unknown would end the repeated command with
an error although it succeeded.

**Cost.** None while serving.

**Test.** `tests/cluster/test_key_revocation.py`.
