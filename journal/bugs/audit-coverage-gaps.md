# The audit missed five kinds of request and fault

**Found** by testers, whose scripts broke promises at 5d0fafb with stopped and regenerated streams, shared
greetings, keyed replays, partial partitions and stalled disks. They and the author of these plans are models,
so this account is model-labelled.

## Cause

| Kind | Why the plans missed it, by reading |
| --- | --- |
| Stopped streams | Clients stopped on a token, not during the index writes that follow the last one. None continued a stopped reply after regenerating it, or used another conversation's response id. |
| Greetings and replays | No conversation began with an assistant message, and few requests read one key at once. A 503 counted only after 180 s of retries. |
| Partial partitions | Retries went to random nodes, and a blocked site replaces the home as unreachable. The one probe used only the dialogue API. |
| Stalled disks | Every disk fault returned an error, and nothing limited an attempt that keep-alives held open. |

## Fix

Four [plans](../../docs/audit.md) were added. The others keep their workload, random sequence and limits.

The disk is stalled with seccomp user notifications, which need no root and leave the nodes unchanged. A
preloaded library would need C, and a frozen file system root.

## Runs

Each is one run of the documented command. They shared four CPUs with the default plan below.

| Plan and seed | Round | 5d0fafb | cf9a7cb |
| --- | --- | --- | --- |
| `shared-histories`, 3 | Disconnect after the last token | 12 of 40 pairs shared a dialogue | 0 |
| | Regenerated reply | 40 of 40 | 0 |
| | Shared response id | 20 of 20 guesses were cached | 0 |
| `bursts`, 2 | Greetings | 245 of 400 got `unavailable` | 0 |
| | Keyed replays | 356 of 420 | 0 |
| | Replays of one turn | 92 of 201 | 0 |
| `partial-partitions`, 2 | Two blocked sites | 5 of 64 turns had no result after 180 s | 0 |
| | One blocked site and a restart | 19 of 64 | 0 |
| `stalled-disks`, 2 | Turns | 16 of 16 had no result after 180 s | 0, after 16 failed cache loads |
| | Report | Not `disk failed`; `status` exited with 0 | Reported |

Two older plans had not run since the fixes for these bugs. Both ran in full, on four CPUs.

| Plan | Commit | Seed | Turns | Faults | Violations |
| --- | --- | --- | --- | --- | --- |
| The default; its rounds took 47 minutes | 29e2305 | 1799498046 | 93,202 | 159 | 0 |
| `slow-sites`, unpinned for lack of CPUs; all ten excluded sites returned | ee91443 | 1799501573 | 20,821 | 18 | 0 |

## Failed attempts

- With the default home selection, two rounds passed at 5d0fafb. Only 38 of 64 probes had their home at the
  partitioned site, and the guesses that were inspected had no cached tokens at all. The topology now selects the
  nearest home, and a guess enters where its original did. So these runs do not cover the balanced policy.
- Disconnect delays of up to 0.475 s closed all 40 streams before their end at cf9a7cb, and so missed the end of
  its longer commit. With up to 0.95 s, 17 of 40 are closed early.
- `seccomp_reset` closes the library's listener, which failed every `fsync` with ENOSYS. With a duplicate of
  the listener, `seccomp_notify_receive` then failed without a system call. The two ioctls are now made directly.

**Tests.** `tests/faults/test_round_checks.py`. The test suite does not run the four plans on real processes.
