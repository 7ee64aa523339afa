# A node that computes wrong bits

## Problem

With one flipped bit in one node's cached `run_worker`, six of six saved replies were wrong, at all three homes, and every
node was `ready`. A home adds its peers' expert sums unchecked. An inventory of the cache found more ways in:

| Cached | Protection before | Gap |
| --- | --- | --- |
| Numba index and data files | None | Unpickled and executed unchecked. Two writers can give one data file number to different signatures |
| Packed weights | One checksum, at the start | An intact file of another model loaded. The shared mapping followed later writes |
| Digests of checkpoint files | Their length | A flipped bit changed the fingerprint. A file damaged after hashing was converted under the right fingerprint |
| Downloaded files | None | A damaged `tokenizer.json` kept its cached digest |

## Kernel cache

A checksum beside each Numba file would have kept the index and its race. The cache now has one file per signature and CPU,
with the name in the checksum, and no index or locator classes. Writers need no lock. Three nodes that recompiled into one
directory at once all became ready in 138 s; one `prepare` took 118 s.

## The known-answer test

| Option | Verdict |
| --- | --- |
| The `fast` reference backend | Other machine code: each entry point links its own copy of its callees |
| A request on the live scheduler, with the served model | Needs every expert, so either peers that have not passed yet or all weights resident. A failure would not say which node is wrong. NumPy needs the whole model in memory |
| The same `run_worker` on a second scheduler, with a tiny model | Chosen. Dimensions are run-time values, so it runs the same bytes. The served weights are left to checksums |

The second scheduler is its own peer over two TLS socket pairs, so one thread covers both ends of the wire format and of the
KV stream. Its call timeouts are an hour, and the test's 60 s are counted in single waits, so that a pause cannot fail it:
1,931 consecutive runs passed, with four pauses of 9 s. It also passes with the `avx2` and `portable` lowerings.

Tokens alone are too weak an answer. With a wrong `exp2` coefficient, the long request's eight tokens were right and only its
state digest differed.

Sensitivity: 600 random bits of `run_worker`'s 190 KB of loaded code were flipped, one per forked process. A process that
passed then ran five other requests on `synthetic-small`, with prompts of up to 2,600 tokens.

| Outcome | Flips |
| --- | --- |
| Passed, and the other replies were right | 297 |
| Crashed | 223 |
| Hung | 5 |
| Failed the self-test | 72 |
| Passed, but another reply was wrong | 3 |

So the test found 72 of the 75 flips that gave wrong results silently. On disk the checksum finds them all. Hashing the loaded
code would too, but LLVM does not expose its sections, and a wrong guess from `/proc/self/maps` would end healthy nodes.

## Weights after the start

| Option | Verdict |
| --- | --- |
| A private copy of the weights in use | Not built. Nodes on one machine would stop sharing pages, and an expert's memory could be reused only after its last queued call |
| Polling the file's timestamp | Wrong sums leave the node until the next poll |
| A read lease | Chosen. Linux blocks the writer's `open` until the node has exited, so no changed byte is ever read |
| Checksums per chunk, on load and in a loop | Chosen too, for memory faults and pages read again from a damaged disk. Loading already read every byte |

Weights that were converted wrongly have a valid checksum. Only another conversion can show that, so the checksum is part of
the peer handshake. The cost is that a change of the packed layout requires all nodes to restart together.

## After a failure

A quarantine state would need a check in every role, and would let a machine with bad memory keep voting in the turn log. The
node exits instead, which peers already handle. It deletes its spilled KV, whose checksums are valid even if its values are
wrong. After a failed self-test it deletes every cached kernel, because a recompiled caller would link a wrong callee again.

Not solved:

- Other homes keep the KV that they computed from wrong sums before the failure was found.
- A kernel that has a valid checksum and crashes does so at every start, until the cache is deleted. A marker file around the
  first test would fix that, but a kill at that moment would then cost every node of the machine a compilation.

## Costs

A 2.8 GHz Xeon with 32 vCPUs, under a load average of 12 to 30 from other work, so times vary by a factor of two.

| Measure | Before | After |
| --- | --- | --- |
| Restart to `/health`, `synthetic-small`, median and range of 12, both versions at once | 4.1 s (2.6-5.3) | 4.3 s (2.7-6.4) |
| Creating the self-test | | 26-53 ms; 1.3 s if its answers are not cached |
| CPU time of one self-test: `synthetic-small`, `synthetic-large`, Granite's shape | | 41-69, 56-71, 128-139 ms |
| An idle node's CPU use | 2.2-2.5% | 3.0% |
| Resident memory | 554 MiB | 573 MiB |
| Longest token gap of an unpaced stream that shares one core with a self-test, three runs | 3.5-4.0 ms | 8.0-9.6 ms |

The first scrub read 1 MiB on every tick, and an idle node used 3.1-3.4%. It now reads 2 MiB on every fourth tick of a one-core
node, a pass in about 8 s with `synthetic-small`. The test was expected to take 10 ms; at 50 ms its interval went from 15 s to
25 s. Capacity under load was not measured.
