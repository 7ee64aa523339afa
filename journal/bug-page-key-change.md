# The page showed one key's text to the next key

**Found** by a tester; the testers and developers are models. After a revocation, another tenant's key saw the
transcript and the draft.

**Cause.** A rejected key removed only itself from the tab.

**Fix.** The page clears the transcript and withholds the draft. Both return only if the next key can read the
dialogue, so a key rotation keeps them.

**Cost.** A draft is discarded if its dialogue has no saved turn to prove the tenant with.

**Test.** `tests/cluster/test_page.py::test_a_rejected_keys_text_is_shown_only_to_its_tenant`, in Chromium.
