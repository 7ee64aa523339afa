# A client without a key stalled every node with gzip bodies

**Found** by a tester; the testers and developers are models. With 0.8 MB/s of refused bodies, 13 of 13 turns
of a tenant failed or were late.

**Cause.** After a 401, aiohttp reads the rest of the body for 10 s, and inflated it on the event loop.

**Fix.** aiohttp no longer inflates. The request limiter does so after authentication, up to 4 MiB.
Afterwards, 0 of 174 turns failed.

**Cost.** Admin requests cannot be compressed, and `br` and `zstd`, which worked only with optional packages,
get 400. Neither was documented.

A body of several gzip members gets 400 too.

**Test.** `tests/api/http/test_body_limits.py::test_a_body_without_a_key_is_not_inflated`.
