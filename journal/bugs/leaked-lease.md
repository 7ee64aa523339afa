# An exception in a turn leaked its KV lease

**Found.** A tester kept a reader thread from starting. The home could never lease that dialogue
again. The finder and the fix's author are models, so this account is model-labelled.

**Cause.** The lease was released only on the normal path.

**Fix.** After any exception, the turn closes its KV streams, aborts its sequence, waits for it and
releases the lease.

**Cost.** None.

**Tests.** `tests/engine/test_lifecycle.py::test_an_unexpected_exception_releases_the_lease`.
