# The page sent or cancelled by accident, and misreported its state

**Found** by a tester; the testers and developers are models. A double click on Stop sent the draft, and one
on Send cancelled. The page waited silently on a paused node, showed a cut-off reply as finished, misordered
right-to-left text, took the focus, kept "Retrying", accepted a wrong key, dropped text that equalled another
tab's turn, and showed a stale cluster view.

**Cause.** Stop and Send replaced each other in one position. Requests had no timeout. An unconfirmed turn was
recognized by its text. The rest were omissions.

**Fix.** Each button keeps its own position. 30 s of silence end a request. An unconfirmed turn is recognized
by its random seed.

**Cost.** One more request at sign-in.

**Test.** `tests/cluster/test_page.py`, in Chromium.
