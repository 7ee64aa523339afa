# nginx cancelled unstreamed turns of over 60 s

**Found** by a tester; the testers and developers are models. Each retry was cancelled again, and nginx marked
the nodes as failed.

**Cause.** An unstreamed turn sent nothing until its end.

**Fix.** A turn gets status 200 after 50 s, and whitespace until its JSON. `102 Processing` does not
exist in HTTP/1.0, which nginx 1.22 sends by default.

**What failed.** The first fix padded only requests with HTTP/1.0 or a forwarding header. Another tester showed that
nginx 1.31 sends neither, so nothing distinguishes it from a direct client. The same tester erased an end user during a
padded turn. The SDK retried the broken connection and saved the history again, so that error is now sent as the body.

**Cost.** A failure after those 50 s breaks the connection instead of sending its status, for direct clients too.

**Test.** `tests/api/http/test_unstreamed_turns.py`.
