# A deletion that failed after its client left logged an error

**Found by** the `shedding` audit, twice in one run: "Task exception was never retrieved". The auditor and
the fix's author are models, so this account is model-labelled.

**Cause.** The deletion is shielded from a disconnect, and then had no caller for its `unavailable`.

**Fix.** The shielded task returns an expected error, and the caller raises it.

**Cost.** None.

**Test.** `tests/dialogues/erasure/test_abandoned_deletion.py`.
