# Back restored the transcript and the key after Sign out

**Found by** a model that tested the clients in Chromium. The fix is a model's too.

**How it showed.** A user chatted, opened the page again in the same tab, and signed out there. Back then showed the first
document with its transcript, and Send saved a turn.

**Cause.** The back/forward cache kept that document's variables, including the key. Playwright turns the cache off by default.

**Fix.** A document empties itself when it enters that cache, and reloads when it returns, so it reads the session storage again.

**First attempt.** A tester showed that the old document's turn continued until the reload: it overwrote a newer draft, or
resent a discarded message. An emptied document now neither sends a request nor handles a response.

**Cost.** Back always loads the history again. A draft that exceeds the session storage's quota is lost once the user confirms leaving.

**Test.** `tests/cluster/test_page.py::test_back_navigation_does_not_undo_a_sign_out` and
`test_page_that_entered_the_back_forward_cache_keeps_a_newer_draft`.
