# Connections without a key exhausted memory and file descriptors

**Found** by a tester; the testers and developers are models. 500 connections with unfinished headers took a
node to 1,521 MiB. Another tester used up its descriptors with idle connections, and a key reload then failed.

**Cause.** aiohttp limits each request's headers, but nothing limited their sum or the number of connections.

**Fix.** Bytes outside authenticated requests share 64 MiB, in which a connection's minimum share also keeps
half of the descriptors free. The oldest connection is closed first. The peak was then 721 MiB. A smaller
header limit was rejected, because it bounds no total. The key is checked when the headers are parsed, since a
burst of valid large bodies would fill the budget before any handler ran.

A tester then showed that TLS handshakes were not counted, since the event loop hides a connection until its
handshake ends. The node now accepts HTTPS connections itself. The first attempt used `start_tls`, and the
tester found that 4-19% of handshakes then hung: uvloop ignores `pause_reading` in `connection_made`, so it lost
an early ClientHello. Its test had passed on the standard event loop. Both are in `tests/api/http/test_https.py`.

A third tester saw a third of 5,000 simultaneous valid HTTPS clients reset. A connection was counted twice around
its handshake, which is fixed. **Open:** the 904 beyond the budget are still reset. Pausing the accepts until the
oldest connection was 10 s old did not prevent that, and let 2,200 silent connections fail 5 of 10 health probes,
so it was undone. The old bug, unbounded memory without a key, was worse than these resets.

**Cost.** With HTTPS, a node keeps at most 4,096 idle or handshaking connections.
 One more key hash per request. A node keeps at most 16,384 idle connections.

**Test.** `tests/api/http/test_framing.py::test_unfinished_headers_share_one_budget` and
`test_idle_connections_leave_half_of_the_file_descriptors`.
