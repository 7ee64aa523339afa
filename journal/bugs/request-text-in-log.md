# A malformed request put its key or text in the log

**Found** by a tester; the testers and developers are models. A key with a trailing CR, a short
`Content-Length` and an unencoded query each left their value in the log.

**Cause.** aiohttp logs its parser's exception, which quotes the offending line.

**Fix.** `HttpConnection` answers parser errors with a JSON 400 and logs only their type, at debug level.
Afterwards, 0 of 3 values were in the log. An unknown `Expect` gets a JSON 417.

**Cost.** The subclass reads a private queue of aiohttp, whose version was already bounded.

**Test.** `tests/api/http/test_framing.py::test_malformed_requests_get_a_json_error_and_are_not_logged`.
