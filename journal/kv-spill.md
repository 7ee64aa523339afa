# KV spill: file layout, direct I/O and page faults

## Problem

At the goal three turns in four reload about 5 MB (`kv-eviction.md`), within the first token's 300 ms
and on the cores that decode. All timings are from a 32-core Firecracker VM with ext4 on virtio, shared
with other jobs.

## File layout

A prototype moved a `synthetic-small` cache of 22 scattered blocks (4.9 MB). Wall/CPU milliseconds:

| Layout | Write | Append 3 blocks | Read |
| --- | --- | --- | --- |
| Layer-major, buffered, then `POSIX_FADV_DONTNEED` | | | 11.5/6.9 |
| Layer-major, `O_DIRECT` into the pool | 15.2/4.9 | 5.8/2.3 | 7.1/2.6 |
| Block-major, `O_DIRECT` into the pool | 3.1/1.0 | 0.6/0.2 | 3.1/1.0 |

Layer-major seemed necessary for reloading layer by layer, but takes 24 requests for anything and a
sparse file. Block-major reads a small model's whole cache in 3 ms, and a large model's blocks are big
enough (about 330 KB per layer) to be read layer by layer anyway. XXH3 checksums add 1.5 ms.
That single read delayed the first token, so the first layers later got
[their own file](event-loop.md#time-to-first-token-outside-the-engine).

The result, checksums and manifest included (`python -m benchmarks.kv_cache_spill`, medians):

| Cache | Write whole | Write one turn | Reload |
| --- | --- | --- | --- |
| `synthetic-small`, 5,600 tokens | 8.0/4.0 | 2.7/1.9 | 5.2/2.7 |
| `synthetic-small`, 32,000 tokens | 24/11 | 2.8/2.1 | 20/8.8 |
| `synthetic-large`, 32,000 tokens | 319/88 | 12/6.0 | 814/285 |

## Writes do not pin blocks

A turn may take blocks that are being written. The file then holds another dialogue's bytes under a
valid checksum, so the manifest is written in a second step, for the prefix that stayed unchanged.
Random interleavings found one bug: a deletion could be queued ahead of the write that created its
file, which left a deleted dialogue's KV on disk. Writes now
[go through a copy](cache-deletion.md#foreign-bytes-in-spill-files), so those bytes never reach the file.

## Page faults

The first write to a huge page took 10.3 ms (median of 200), and all 24 layers reach a new page
together. A thread now touches the pool 32 MiB ahead of its use. That cut the p95 delay of calls during
a 1 GB copy from 19.7 to 1.7 ms. Touching the whole pool at start would make an idle node use its full
budget.

## Draining 1 GB from a running cluster

`python -m benchmarks.kv_cache_drain`: three unpinned two-core sites on contended CPUs. Both runs reused
the whole 32,000-token cache after a restart and after the drain. The second equalled the reference;
the first was not verified, because a package was missing.

| Prefill | Turn after a restart | Drain | Other streams' p95 gap: before | During | After |
| --- | --- | --- | --- | --- | --- |
| 111 s | 2.9 s | 24.5 s | 56 ms, during a placement change | 51 ms | not measured |
| 76 s | 0.9 s | 32.0 s | 35 ms | 59 ms | 53 ms |

The gap stayed high after the second drain, so other load probably explains much of its 72% rise. These
runs do not establish the aim of a rise under 25%; that needs a quiet machine. The copy reached only a
quarter to a third of the link's rate.
