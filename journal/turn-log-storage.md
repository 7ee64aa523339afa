# Turn log storage

## Deletion must erase the text

The first guess for a purge is `PRAGMA secure_delete` and a truncating checkpoint. It is not enough:
SQLite moves rows when it rebalances b-tree pages, and old copies stay in their unused space.

The experiment wrote 30,000 interleaved turns (mean 2,001 bytes, log-uniform) to 3,000 dialogues,
purged 1,500, and searched the file for their text. One run each, on a contended core.

| Layout | Deleted dialogues still readable | File size / payload | Read CPU per turn, µs |
| --- | --- | --- | --- |
| 4 KiB pages | 1,499 | 1.22 | 8.5 |
| 4 KiB, `secure_delete` | 19 | 1.22 | 7.6 |
| 1 KiB, `secure_delete` | 7 | 1.11 | 11.7 |
| 4 KiB, `secure_delete`, padded | 0 | 2.79 | 7.5 |
| **1 KiB, `secure_delete`, padded** | **0** | 1.39 | 13.7 |

Padding puts the whole payload on overflow pages, which never move and are zeroed when freed. Small
pages bound its waste. `VACUUM` would also work, but rewrites the whole file for each deletion.
`test_purged_payloads_leave_no_bytes_in_any_file` repeats a smaller form of the experiment.

## Corruption

Discarding a corrupt file turns one flipped bit into a lost disk, and two unrelated flips into lost
turns. So the node salvages every dialogue that still verifies. To the protocol the result is an old
disk. The quarantined file is deleted after catch-up, because later deletions could not purge it.

Checksums do not catch a damaged index that hides a row, which would make a replica vote as if it
had no such dialogue. Start-up therefore checks the heads table against its index, and rebuilds the
range digests from it. Entries are verified on read and by a background scan.

## Full disk

A test with `max_page_count` passed, but one with `RLIMIT_FSIZE` showed that a node could not start:
a pragma read the file before exclusive locking was set, so SQLite tried to create a `-shm` file.

## Catch-up

`python -m benchmarks.turn_log catch-up`, one run: three nodes sharing one contended core, ten
2,000-byte turns per dialogue. CPU is the sum over the three.

| Turns | Intact disk: wall, CPU | Empty disk: wall, CPU |
| --- | --- | --- |
| 100,000 | 0.43 s, 0.24 s | 17.5 s, 7.9 s |
| 1,000,000 | 1.25 s, 1.15 s | 90.3 s, 70.8 s |

Both peers are read in parallel, in different shard orders: 103,110 entries were sent for 100,000.
The receiver's commits dominate: writing 100,000 turns alone took 7.5 s under the profiler, 5.4 s of
it in `commit`.
