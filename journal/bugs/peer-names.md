# A lost site's DNS timeouts cut off healthy nodes

**Found** by a tester; the testers and developers are models. A node that had stalled for 5 s was still cut
off 153 s later. A name with IPv4 and IPv6 addresses kept a cluster from starting.

**Cause.** Each reconnection started a lookup, which cannot be cancelled, in one small thread pool. The three
listeners chose their address family in three ways.

**Fix.** One lookup per name on its own thread, with the last answer as a fallback, and listeners on every
local address of the name. A larger pool only delays the backlog, and c-ares bypasses NSS.

A tester noticed that the first version did not IDNA-encode non-ASCII names, which is fixed.

**Cost.** Up to one thread per peer name during a DNS outage.

**Test.** `tests/transport/rpc/test_resolver.py`.
