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

A turn that is still generating when its dialogue expires gets `not_found`. Asking the home first
would narrow that window but not close it, and nothing was confirmed to the client.

A node that crashed between a tombstone and its purge left the text until somebody read the dialogue,
because the sweep skipped tombstones. It now reads them, which completes the deletion.

## Wrong clocks

A node with a clock far ahead would delete every dialogue of its shards, so the first version used the
earlier clock of two sites for the cutoff. A turn's time still came from its home alone. On real
nodes with 8 s of retention, a home that was an hour slow lost its dialogue after 0.4 s, and one that
was an hour fast still had it after 30 s.

| Option | Status | Reason |
| --- | --- | --- |
| Each replica stores its own time of acceptance | Not built | Replicas' rows would differ, and catch-up would need to merge them. |
| The votes of the turn's quorum read carry the time | Not built | A quorum often is the home and one peer. Two clocks do not show which is wrong, so one fast replica would extend the retention of every turn that it votes on. |
| The median of three sites, sampled every 2 s | Chosen | One wrong clock has no effect in either direction. It costs a node one call a second, and a turn nothing. |

The cutoff is the same median, from fresh samples, so a slow clock no longer delays a sweep either.
With only two clocks, a turn takes the later and a sweep the earlier: late deletion can be made up
for, and early deletion cannot. A sample is an interval of one round trip, and the local time is
clamped to it, so correct clocks give exactly the local time.

A virtual machine whose wall and monotonic clocks both stopped during a pause still stamped turns
early until its next sample. Each turn now takes new samples: bugs/paused-clocks.md.
