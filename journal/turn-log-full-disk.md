# The turn log on a full or failing disk

## Problem

With three 12 MiB disks filled by the log, 0 of 15 deletions succeeded, and reads failed after a
restart. A deletion needs space three times: for a promise, for a tombstone, and for the zeroed pages,
which pass through the WAL. So a full disk stayed full. A replica whose `fsync` failed reported nothing.

## Where the reserve is

| Option, rejected by argument | Why not |
| --- | --- |
| Refuse turns below a threshold of free space | The KV spill or another program takes the rest. |
| A separate file that is shortened on demand | Freed blocks go to whoever writes first, and each truncation of the WAL frees more. A checkpoint that then cannot extend the database file leaves a WAL that can never be reused. |
| `fallocate` beyond the database's last page | Every checkpoint truncates the file. Python's `sqlite3` does not expose `SQLITE_FCNTL_CHUNK_SIZE`. |
| Keep SQLite's free list long | SQLite uses free pages first, so each refill rewrites the whole reserve. |

The reserve is therefore a table of 32 KiB rows of zeros, a sixteenth of the log, from 0.5 to 64 MiB.
Deleting a row frees pages that never leave the file. Ordinary writes extend the file with `fallocate`
first, and its failure is what "full" means, so quotas and file size limits count too.

The WAL is allocated at twice the log's size, from 1 to 128 MiB and at most a quarter of the disk. The
first guess for its limit was 32 MiB, but padding makes a 16 MiB dialogue of 65,535 turns occupy up to
92 MiB. The WAL is zeroed where it was truncated, and renamed while SQLite closes, which would delete it.
Its header is zeroed and synced first: a surviving prefix of frames would undo the later ones.

Both sizes follow the log, so a new node allocates 1.6 MiB and no setting is needed. The same 12 MiB
disks now hold 419 dialogues of 20 KB, and 15 of 15 deletions succeed before and after a restart.
A copy-on-write file system needs free space even to overwrite, so this reserve does not help there.

`stickymoe up` rewrites small files at each start. For those a separate file of zeros is enough.

## Cost

The store alone on ext4, 2,000-byte entries, three alternating runs on a loaded machine. Medians in ms.

| | Before | After |
| --- | --- | --- |
| Append and commit | 0.54, 0.45, 0.37 | 0.58, 0.44, 0.57 |
| 250 entries in one commit, as in catch-up | 9.1, 7.3, 7.4 | 10.9, 10.0, 9.9 |
| Purge of ten entries | 3.7, 2.9, 4.3 | 2.3, 2.4, 2.7 |
| Creating a log (one sample) | 14, 11, 14 | 28, 15, 14 |
| Opening 55,000 entries (one sample) | 75, 38, 35 | 236, 150, 143 |

Opening reads the whole WAL once, because a crash may have interrupted its erasure.

## After a failed fsync

Linux marks the pages clean, so they can be read but may never reach the disk. SQLite overwrites a
failed commit's frames with the next commit, and repeats a failed checkpoint in full. The gap was a
restart: recovery accepts the failed frames from the page cache, and later commits extend their checksum
chain, which a power loss then cuts. A start already checkpointed, but ignored a failure. Now no
transaction begins after a start or a failed write until a checkpoint and the erasure have succeeded.

That rule would have left a replica with a truncated WAL in `disk failed` for ever, because SQLite
reports a short read as an I/O error. A short read now counts as damage.

## Deleted text

| Where it stayed | Now |
| --- | --- |
| The quarantined file, until catch-up ended | Deleted when the salvage ends. Nothing read it afterwards. A salvage that cannot write fails the start and keeps the file. |
| The old rows of a repaired dialogue, until the copy ended | Deleted after the repair if the payload verifies, or is within eight bytes of the restored one. Either shows that its page pointers are intact. |
| A copy in progress, until its next pass | Each step of the copy first repeats the buckets with deletions. |
| Frames of a failed transaction, or after a failed checkpoint | Erased by a retry every second. |

Not solved: an entry with a damaged page pointer keeps its text until the copy ends, because finding
its pages takes a pass over the whole file. A dialogue with a damaged head keeps it until the salvage.

## Power loss

Four processes wrote entries of 32 bytes to 32 KiB, purges and fences to their own stores, on a virtual disk that drops unsynced
writes. After each of 13 power losses every store opened, and every acknowledged write was there: 140,710 keys at the end.
That disk tears no 4 KiB block, it was not full, and no whole node ran on it.
