# A stale home hint deleted a standby copy

**Found.** A tester sent a turn to a former home that held the standby copy. The copy vanished, and
was not replaced. The finder and the fix's author are models, so this account is model-labelled.

**Cause.** A redirecting node dropped any cache of the dialogue, and the home trusted its own record
of the copy's length.

**Fix.** A redirect keeps a standby copy. After each turn of a long dialogue, the standby node
decides from its actual copy whether to extend it.

**Cost.** One small background call per turn of a long dialogue.

**Tests.** `tests/dialogues/home/test_standby.py`.
