# The `nearest` policy ignored a drain

**Found.** A tester who checked clients' records drained a site of six nodes. Its new dialogues
stayed there, or got 503 after six redirects. The finder and the fix's author are models, so this
account is model-labelled.

**Cause.** That policy did not filter nodes by eligibility. A draining node also took a new
dialogue's early prefill for a cache that it had yet to move.

**Fix.** The policy prefers nodes that have coverage and are not draining. A cache counts only if
the dialogue has a saved turn.

**Cost.** None.

**Test.** The two tests of draining in `tests/dialogues/entry/test_home_replacement.py`.
