# Sizing the load generator

**Problem.** 10,000 dialogues produce 30,000 token events a second, and any delay in the generator
is measured as server latency.

One generator process on the shared aiohttp client, against a mock that sends a token every 50 ms
(`python -m benchmarks.generator_throughput 1000 3500`; one run each, on a 32-core EPYC shared with
other work at a load average of 19):

| Dialogues | Events/s | CPU | p99 loop lag | First token p50/p95/p99 | Gap p50/p95/p99 |
| --- | --- | --- | --- | --- | --- |
| 1,000 | 2,887 | 21% | 1.2 ms | 3/5/7 ms | 51/51/52 ms |
| 3,500 | 9,578 | 56% | 20.6 ms | 4/15/38 ms | 51/53/61 ms |

**Decision.** One process per 1,000 dialogues, on the cores that no node uses. A dedicated HTTP parser
was not built: in a profile the largest item by far was the event loop's native code and system calls
(97 samples, against 9 for the largest Python line).

**Detecting a bottleneck.** CPU use alone misses it. With 5,000 dialogues per process and a saturated
mock, the generator used only 61% of a core while its loop ran 188 ms late at p99. So each process
also probes its loop every 20 ms, and the report warns above 25 ms or 80% CPU.

**Scale.** Workers keep one record per turn and a histogram of gaps. For 900,000 synthetic records,
about a run of 200,000 dialogues, shard data is 105 MB, and the report takes 9.5 s to build.
