# A rate-limited tenant made every node look dead

**Found** by a tester; the testers and developers are models. 4 KB gzip bodies that inflate to 1.4 million
empty lists got all three nodes declared dead.

**Cause.** Each took 0.5 s to parse on the event loop, before any turn limit, and they ran back to back.

**Fix.** JSON values are counted before parsing and limited to 262,144. A tenant's large bodies are parsed one
at a time, at 32 MiB a second. Afterwards, 0 of 164 turns failed. Pacing the reads instead would finish all
bodies at once, and then parse them back to back.

**Cost.** A body with more values gets 413. A large body can wait 5 s behind its own tenant's, and then gets
`busy`.

**Test.** `tests/api/http/test_body_limits.py`.
