# A crash while closing lost the WAL's reserve

**Found.** A tester of the log killed a full node between two renames. It restarted as `disk
failed`, beside an unused `turn-log.reserve`. The finder and the fix's author are models, so this
account is model-labelled.

**Cause.** Closing renames the WAL so that SQLite does not delete it, and no start looked for that
name.

**Fix.** Opening renames it back.

**Cost.** None.

**Test.**
`tests/turn_log/test_disk_faults.py::test_crash_while_closing_keeps_the_blocks_of_the_wal`.
