# A salvage dropped intact dialogues, and then deleted the file

**Found.** Testers of the log saved turns on two sites. One flipped bit at each lost 200 of 200
dialogues, and two transient read errors at each lost 40 of 40. The finder and the fix's author are
models, so this account is model-labelled.

**Cause.** The salvage read through SQLite, and stopped at the first bad page. SQLite reports `EIO`
inside a statement as corruption. The file was deleted whatever the result, and a second quarantine
replaced the first.

**Fix.** The salvage reads leaf pages and committed WAL frames itself, and links entries by digest,
so it needs no header, schema or interior page. It keeps the turns before a damaged one. Any I/O
error stops it and keeps the file. One unconfirmed error starts no salvage. The shard map is stored
twice, because a replica without it erases its shards.

**Rejected.** Skipping row ids in SQL: one damaged root page hides a whole table. Python does not
expose SQLite's recovery extension. Linking entries by row id: a flipped id would give a key another
dialogue's turns. Searching for records outside leaf pages: a payload could forge one.

**Cost.** A permanent read error now needs the operator, who can delete the file to copy it from the
peers. A salvage at a start took 15 s for 121,641 keys on a loaded machine. A dialogue is still
dropped if its head, or the digests of one of its entries, are damaged.

**Test.** `tests/turn_log/test_salvage.py`.
