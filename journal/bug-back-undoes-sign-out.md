# Back restored the transcript and the key after Sign out

**Found by** a model that tested the clients in Chromium. The fix is a model's too.

**How it showed.** A user chatted, opened the page again in the same tab, and signed out there. Back then showed the first
document with its transcript, and Send saved a turn.

**Cause.** The back/forward cache kept that document's variables, including the key. Playwright turns the cache off by default.

**Fix.** A document that returns from that cache empties itself and reloads, so it reads the session storage again.

**Cost.** Back always loads the history again. A draft that exceeds the session storage's quota is lost once the user confirms leaving.

**Test.** `tests/cluster/test_page.py::test_back_navigation_does_not_undo_a_sign_out`.
