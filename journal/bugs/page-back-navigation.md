# The page lost an unsaved message after the Back button

**Found** by a tester; the testers and developers are models. After leaving the page during a turn and going back, the
input lacked the turn's message.

**Cause.** Chromium restored the input's last value over the text from session storage.

**Fix.** `autocomplete="off"` turns that restoration off. It costs nothing.

**Test.** `tests/cluster/test_page.py::test_an_unsaved_message_returns_after_a_back_navigation`, in Chromium.
