# Reordering sites on one host swapped their ports

**Found.** A tester of the operator's tools swapped two sites' lines and ran `init`. `drain s0`
drained s1, and s0 could not restart. The finder and the fix's author are models, so this account is
model-labelled.

**Cause.** Ports followed the file's order until the first `--change-sites`.

**Fix.** Existing nodes keep their ports while `--base-port` is unchanged.

**Cost.** None.

**Test.** `tests/cluster/test_reconfiguration.py::test_reordered_sites_keep_their_ports`.
