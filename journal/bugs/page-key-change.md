# The page showed one key's text to the next key

**Found** by a tester; the testers and developers are models. After a revocation, another tenant's key saw the
transcript and the draft.

**Cause.** A rejected key removed only itself from the tab.

**Fix.** The page clears the transcript and withholds the draft. Both return only if the next key is the same
tenant's. The first attempt took the ability to read the dialogue as the only proof. A tester showed that this
discarded a first message after a key rotation, so `GET /v1/models` now names the tenant by a digest. A third
tester got the draft back with Undo and Redo, so the input's undo history is now cleared too. Two of that tester's leads
were also real: "New dialogue" before the tenant check kept the old digest, and signing out discarded a withheld draft unasked.

**Cost.** One response header.

**Test.** `tests/cluster/test_page.py::test_a_rejected_keys_text_is_shown_only_to_its_tenant` and
`test_undo_and_redo_do_not_reveal_a_rejected_keys_text`, in Chromium.
