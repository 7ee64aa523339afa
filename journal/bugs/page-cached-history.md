# The page showed a cached history after Back

**Found by** a model that tested the clients in Chromium. The fix is a model's too.

**How it showed.** After a Back navigation, the page showed one of three saved turns. It then called a saved message
unsent, so the user saved it twice. A deleted dialogue was still shown, and its text stayed in the browser's profile.

**Cause.** JSON responses had no `Cache-Control`, and a history navigation accepts stale cache entries.

**Fix.** JSON responses have `Cache-Control: no-store`. The page also bypasses the cache, which may hold an earlier release's responses.

**Cost.** None. Text that a browser cached earlier stays in its profile until the browser evicts it.

**Test.** `tests/cluster/test_page.py::test_chat_shows_the_saved_history_after_a_back_navigation`.
