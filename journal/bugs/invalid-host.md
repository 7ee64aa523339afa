# A mistyped host was accepted

**Found.** A tester of the operator's tools added a site with the host `127.0..1`. `init` accepted
it, and every other node exited at its start. The finder and the fix's author are models, so this
account is model-labelled.

**Cause.** The pattern of `hosts` checked only characters, and the resolver's error for an empty
label is no OSError.

**Fix.** A host must be an IP address or a DNS name. The transport treats a failed resolution as an
unreachable peer.

**Cost.** Abbreviated IPv4 addresses such as `127.1` are refused.

**Test.** `tests/cluster/test_reconfiguration.py::test_an_invalid_host_is_refused`.
