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

## Reloads without the GIL

At full size a reload took 63-99 ms on a busy node and 18 on a quiet one, with the disk 5% busy. The reader thread ran
Python, and gave up the GIL about 35 times: for each system call, and to report each layer to the step loop.

`python -m benchmarks.kv_cache_reload` measures the first token with every expert local, so no network wait hides the read.
The event loop runs callbacks of 3 ms. Median ms; commas separate runs, and the first two variants alternated.

| Context | Event loop | From memory | Python reader | One kernel call from a thread pool | **Threads that stay in the kernel** |
| --- | --- | --- | --- | --- | --- |
| 5,600 | Idle | 2 | 5.2, 5.3 | 5.5, 5.6 | 4.2 |
| 5,600 | 60% busy | 5 | 10.9, 10.4 | 9.0, 8.8 | 8.7 |
| 5,600 | Never blocks | 8 | 1,968, 2,154 | 229, 461 | 8.6 |
| 24,000 | Idle | 3 | 14.8, 13.7 | 13.6, 15.1 | 14.2 |
| 24,000 | 60% busy | 6 | 25.6, 25.0 | 16.2, 20.1 | 19.7 |
| 24,000 | Never blocks | 8 | 2,038, 1,607 | 196, 118 | 21.0 |

**Wrong guess: a wait for the GIL lasts at most the 5 ms switch interval.** A loop that never blocks releases the GIL at each
poll, and takes it back before the waiter has woken. That restarts the waiter's timer, so it never asks for a switch.
Even the one acquisition that starts a pool's job then takes hundreds of milliseconds. The readers therefore wait on a pipe inside
the kernel. The same effect delays every other Python thread: a job with ten releases took 1,416 ms, and 6 ms with a switch interval of 1 ms.

What remains is the disk's 1.7 GB/s. Only the head file, a sixth of the bytes, precedes the first layer; remote experts hide the rest.
XXH3 cannot be called from a kernel, so blocks have a multiply-add checksum of our own. A reload's CPU time is 1.6 ms for 5,600 tokens.
