# A connection that arrived during a shutdown made the node log errors

**Found** by the rolling-restart test, once in five runs. The developers are models. No release had this bug.

**Cause.** The batch acceptor attaches each socket in a task, and a shutdown cancelled those tasks. Without TLS, uvloop then
closes the transport without calling `connection_lost`, so a request that had already arrived wrote to a closed handle.

**Fix.** Only TLS handshakes are cancelled. The other tasks end within one iteration of the event loop. It costs nothing.

**Test.** `tests/api/http/test_server_shutdown.py`.
