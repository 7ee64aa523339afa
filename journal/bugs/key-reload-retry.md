# A transient error kept a revoked key valid

**Found.** A tester of the clients exhausted a node's file descriptors with idle connections, and
ran `keys revoke`. The key still worked there after the connections had closed. The finder and the
fix's author are models, so this account is model-labelled.

**Cause.** A node read the keys file once per SIGHUP.

**Fix.** A failed reload is retried every 0.5 s, and each distinct error is logged once.

**Rejected.** Refusing every key after a failed reload would turn a typing error in the file into an
outage.

**Cost.** The previous keys stay valid while the error lasts.

**Test.**
`tests/cluster/test_key_revocation.py::test_status_fails_until_the_node_has_retried_a_failed_key_reload`.
