# Expiring idle dialogues

**Problem.** `retention_days` deletes data that cannot be replaced, while a client may be sending
the next turn at any node. It is off by default for that reason.

| Option | Status | Reason |
| --- | --- | --- |
| Each replica erases old rows by itself | Not built | Catch-up would copy them back from a peer, and a lagging replica would take a live dialogue for an idle one. |
| The home keeps a timer | Not built | A home forgets dialogues on eviction and restart, and those are the idle ones. |
| Quorum read, then the ordinary delete | Not built | That delete retries at the next slot, so it would erase a turn saved after the read. |
| Quorum read, then a tombstone for exactly the next slot | Chosen | The slot decides between the turn and the deletion, with no new protocol message. |

The time is in the turn's payload, so the log format and its checksums are unchanged. A sweep reads
each key's last entry on the log thread, 32 keys per 20 ms. A time index would avoid that scan, but
would add a write to every commit, also with retention off. The sweep's cost under load is not
measured.

A node with a clock far ahead would delete every dialogue of its shards, so the cutoff uses the
earlier clock of two sites.

A turn that is still generating when its dialogue expires gets `not_found`. Asking the home first
would narrow that window but not close it, and nothing was confirmed to the client.
