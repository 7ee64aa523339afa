# Chunked bodies hung or got `busy`, and events split at Unicode separators

**Found** by a tester; the testers and developers are models. A wrong chunk size hung for 60 s, the 65th small
chunked body got 429, and `str.splitlines` cut events at U+2028.

**Cause.** aiohttp queues a parser error behind the request that it interrupts. A body of unknown length
counted as 4 MiB. JSON allows those separators unescaped.

**Fix.** The error goes to the body's reader, bodies count by their received bytes, and events escape the
three separators.

**Cost.** One `isascii` call per event.

**Test.** `tests/api/http/test_framing.py`. The separators were checked with a fake engine, not again with Granite.
