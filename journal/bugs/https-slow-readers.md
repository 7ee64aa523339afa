# Over HTTPS, slow readers escaped a memory limit and lost the end of a response

**Found by** a model that tested the clients' interfaces on real nodes. The fix is a model's too, and the labels are model-labelled.

**How it showed.** 120 unread GETs of a 10 MB dialogue all got 200, and the node grew by 2,400 MiB. With `Connection: close`, a reader at 100 KB/s got 7 of the 10 MB.
Plain HTTP had neither fault.

**Cause.** The TLS layer passes one write of any size to the socket transport, and pauses its writer only for later ones. So the handler returned,
and released its reservation, with the whole body in memory. The close then discarded whatever was unsent after the default shutdown timeout of 30 s.

**Fix.** Every JSON body is written in parts of 64 KiB, and the TLS layer pauses at that size too. Three of those GETs now get 200, and the node grows by 92 MiB.
The shutdown may take 620 s, as long as an idle connection lasts. The budget for unauthenticated connections can now abort it: otherwise a client
without a key could hold file descriptors for that long.

**Limits.** The last write of a stream or a padded reply stays whole, because each HTTP chunk must hold whole events. Over HTTPS it is not counted
against the tenant, like any unstreamed reply, and a closing connection must accept it within 620 s.

**Cost.** A client that neither answers `close_notify` nor closes its socket keeps a descriptor for up to 620 s instead of 30.

**Test.** `tests/api/http/test_https_slow_readers.py`.
