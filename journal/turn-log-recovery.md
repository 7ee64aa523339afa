# One command chooses between histories

## The problem

Six known issues lost saved turns, and a seventh deleted an intact log. In each, a running node decided which of two files was
right, and erased the other. About 200 single fixes had added recovery epochs, withheld copies, directory claims and a
confirmation protocol for unbound logs. [turn-log-marks.md](turn-log-marks.md) covers the node's side of the redesign. This entry covers
`recover`, `upgrade` and format 3.

## Where the merge is written

| Option | Result |
| --- | --- |
| Quarantine every file, and build new ones | Never overwrites, but copies the whole log and needs twice the disk at every recovery. |
| Write in place (chosen) | Equal segments are skipped by digest. A main file whose text would be replaced is quarantined first, so it is as safe. |

All data passes through the coordinator, 16 segments at a time. That bounds the upgrade of a large cluster by one node's link and
event loop. Letting members pull from the holders is the next step if that matters.

## What "one history" means

The design only said that a purge or a higher ballot is no conflict within one history. It became three tests, none of which needs
to know a format:

- The files are of the latest timeline, and no mark outdates them.
- Upgraded files share an origin: the authority in format 2, or a ballot's or fence's incarnation in format 1. Without this, one
  undecided turn after `kill -9` would need a flag.
- The protocol could have produced the difference. A purge beside a quorum that still has the text cannot occur, nor can the
  replacement of an entry that a quorum accepted under one ballot. This is what catches a cloned cluster, whose files pass both other tests.

## What the simulation refuted

The first version resumed an interrupted commit by finishing it before the next attempt. With two overlapping recoveries, the second
froze the nodes that the first had verified but not yet committed. The one committed node then outdated all others, and the
operator was asked to accept a loss that had not happened. A file now keeps its verified map through later freezes, and counts
as one of that timeline once any file has it. That also removed the extra step.

A wrong guess about the simulation itself: without the freeze, the first scripted race lost nothing, because the new members caught up
from a member that had the late turn. The loss needs a quorum outside the new map.

## An upgrade after a crash

8a7cc97 ran on four sites with 16 clients that saved and deleted dialogues. One node was killed under that load, and the others 8 s
later. `up` then upgraded and recovered the directory without a flag, and was ready after 17 s. All 691 dialogues were as the clients had been
told, 199 of them deleted. This is one run, and no large log was timed.

The stores of 4ef07f7 and 8a7cc97 also each made 12,000 random appends, purges and erasures, and were killed with their WAL in place
(4 and 28 MB). After the upgrade, all 2,754 keys were as committed.

## Page size

SQLite allows 2^32 pages, so 1 KiB pages end at 4.4 TB and 4 KiB pages at 17.6 TB. Each payload is padded to whole overflow pages,
so that a deletion zeroes it ([turn-log-storage.md](turn-log-storage.md)). Measured on one store, with 6,000 appends to 1,000 dialogues and four per
commit, alternating three runs each on a busy machine:

| Payload | Bytes per turn, 1 KiB | 4 KiB | CPU µs per append, 1 KiB | 4 KiB | Commit ms, 1 KiB | 4 KiB |
| --- | --- | --- | --- | --- | --- | --- |
| 100 B | 1,186 | 4,704 | 134-144 | 156-174 | 0.82-0.93 | 0.95-1.07 |
| 1,500 B | 2,210 | 4,704 | 150-153 | 165-172 | 0.88-0.93 | 0.97-1.07 |
| 6,000 B | 6,306 | 8,800 | 197-227 | 201-229 | 1.11-1.30 | 1.22-1.42 |

So the limit in bytes grows fourfold, but that in typical turns only 1.9-fold, and they take 2.1 times the disk. Not built: packing a dialogue's
turns into shared pages, which the salvage would have to follow; and a key per dialogue whose erasure deletes the text, which puts all of its turns
behind one page. Either would recover the space. Index records have no text, so they are not padded.

The release of format 2 salvages any file with another page size in pages of 1 KiB, finds nothing, and deletes it. A downgrade
would thus have destroyed every upgraded log. Another file name was rejected, because tools know this one. Instead the file
contains a 1 KiB leaf page with its identity, at which that release stops. Checked by opening a new file with that release.

## A start without reading every key

| Option | Result |
| --- | --- |
| Store the bucket digests in each commit | One more page per changed key, beside about four, and the key hashes would still need a full read. |
| Load each bucket on first use | Under load every bucket is used within minutes, so it only moves the reads into votes. |
| Save them at a clean stop (chosen) | No cost per commit, and no change to the file: the cache is tied to its inode, size and times. |

| Keys | Start with the cache | Without | Stop |
| --- | --- | --- | --- |
| 100,000 | 0.23-0.36 s | 1.1-1.2 s | 0.32-0.38 s |
| 1,000,000 | 0.49-0.96 s | 11-14 s | 0.33-0.75 s |

A start after a crash still reads every head.

## Every place that destroys data

| Place | Why it is safe |
| --- | --- |
| Deleting a salvaged file | Only if a page identifies it as this format, and most of its heads verify. The first version of that count took the schema's rows for heads, and kept every small log. |
| Replacing the log with its copy | The copy has every record that verifies. Lost ones make the shard incomplete. |
| Deleting `turn-log.copy`, zeroing the WAL | Neither holds the only copy of an acknowledged write. |
| Deleting a quarantined file | Its keys were merged and verified at all members, or the voters have them. |
| Deleting an original | Only `upgrade --finish`, at a node that has caught up, and only a file whose digest the log has carried from the conversion through a recovery. |
| Erasing a moved shard | The map that removes the node follows the seal, or the verification of a recovery. |

## A second reader's review

A reader who had not written the code followed every unlink, overwrite and purge. Each finding now has a test.

| Finding | Fix |
| --- | --- |
| `upgrade` skipped the records that did not verify, and still marked its copy complete. With two such files, `recover` served a shorter history without a flag, and `up` then deleted the originals. | The copy counts as salvaged if any head or entry is missing or unused. No file of the three fixtures (36), nor the two above, is marked. |
| `up` deleted all originals, but `upgrade` converts only a node's last one. | With a second original, `up` leaves all to `upgrade --finish`. |
| `upgrade --finish PATH` ignored a path that was no directory, and deleted the originals of the default cluster. | The path is used, or refused. |
| `recover --accept-data-loss` deleted the quarantined files of a dialogue whose copies were all damaged, with its intact turns. The comparison reads only keys that differ, so it had not seen the damage. | The copy phase reports such files, and they are kept. |
| 4ef07f7 has its identity only in the WAL until the first checkpoint. A kill between the upgrade's two renames separated the file from that WAL, and it was then kept as unreadable. | A WAL that already has the original's name completes the rename. |

An audit with 8 nodes on 2 CPUs also showed that 1.6 s of silence from one node failed a recovery, in that case after its commit was
decided. The message then asked for a second outage. The requests were already idempotent, so the coordinator now repeats them.

## Three operator paths that still destroyed data

| Path | Fix | Rejected |
| --- | --- | --- |
| `upgrade --finish` deleted every original. | The copy stores the original's digest. Only a file that stays the main one through the commit, and was not salvaged, passes it on. An excluded, conflicting or stale copy is quarantined, and its digest with it. | Reading each of the original's keys from a quorum: it needs the old formats in a running node, and a round trip per key. |
| `recover --accept-data-loss` dropped a dialogue whose every copy had a damaged turn. | Files return their intact entries, and the coordinator links them across copies. Different damage in two copies then loses nothing. A salvage had the same fault if a row or its digest was gone, because it walked back from the head; it now falls back on row ids. | |
| `upgrade` took each original as complete. | Three kinds of evidence: format 2's own record of a catch-up, a peer's higher fence, and a decided turn in less than a quorum of the files. | The directory's birth time: a moved cluster is not an old one. |

## Reproductions after the redesign

Each ran once, without its control, two at a time on two CPUs. None shows its bug.

| Script | Result |
| --- | --- |
| `delayed_registration_fences_node` | The only process stays ready, and saves a turn. |
| `fenced_process_sweeps` | 0 of 30 dialogues deleted. |
| `interrupted_delete_keeps_text` | 0 of 12 deleted dialogues keep text. The script itself no longer finds even live text, which is now compressed. A copy that searches with `append_decompressed_text` finds three copies of each live dialogue, and none of a deleted one. |
| `transient_read_error_erases_log` | 0 of 40 lost (default mode only). |
| `data_directory_of_other_cluster` | The node refuses both backups; 0 of 60 lost. |
| `unlinked_log_is_counted` | `disk failed`, and the turn gets 503. |
| `stalled_disk_hangs_turns` | 4 of 4 turns complete. `status` still exited with 0 afterwards, so the run does not show that a stall is reported. |
| `home_without_quorum` | 0 of 8 turns fail. |
| `readers_livelock_dialogue` | 85 turns in 190 s against 86 without readers; longest stall 3 s, no 503. |
| `read_burst_never_recovers` | 0 of 200 reads fail. |
