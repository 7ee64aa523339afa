# nginx cancelled unstreamed turns of over 60 s

**Found** by a tester; the testers and developers are models. Each retry was cancelled again, and nginx marked
the nodes as failed.

**Cause.** An unstreamed turn sent nothing until its end.

**Fix.** A proxied turn gets status 200 after 50 s, and whitespace until its JSON. `102 Processing` does not
exist in HTTP/1.0, which nginx sends by default.

**Cost.** A failure after those 50 s breaks the connection instead of sending its status. Direct clients are
not affected.

**Test.** `tests/api/test_unstreamed_turns.py`.
