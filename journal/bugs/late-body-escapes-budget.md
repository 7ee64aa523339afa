# A body that followed its error response took a connection out of the descriptor budget

**Found by** a model that attacked the fix for [slow HTTPS readers](https-slow-readers.md). The fix is a model's too.

**How it showed.** 466 clients with a valid key each got 404 before they had sent their body, sent it, and kept the socket. The
node ran out of its 512 descriptors. The longer TLS shutdown of that fix made `Connection: close` do the same.

**Cause.** The response added the connection to the budget of idle ones, and any bytes of an authenticated request removed it.

**Fix.** Only the arrival of a new authenticated request removes it. **Cost.** None.

**Test.** `tests/api/http/test_framing.py::test_body_after_an_early_error_leaves_its_connection_idle`.
