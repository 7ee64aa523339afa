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

## Timestamps from the kernel

**Problem.** On rented machines, steal on two of eight generators cost 2-5 points ([43-sites.md](43-sites.md)). A paced stream's gaps are
up to 125 ms against a limit of 150, so a reader that is 25 ms late in a tenth of its reads fails a good turn. The decision above against a
dedicated parser was wrong: the native code and system calls in that profile were mostly one wakeup per event.

The dialogue API's timed streams now use plain sockets with `SO_TIMESTAMPNS`, polled together every 5 ms. A mock answers after 220 ms
(`python -m benchmarks.generator_throughput 1500 [--token-gap 0.12 --steal-scale 3]`; two CPUs of a loaded machine, alternately):

| | aiohttp | Kernel timestamps |
| --- | --- | --- |
| CPU at 4,400 events/s; at 11,600 (one run each) | 35% | 19%; 45% |
| Good turns, with gaps of 120 ms and the process stopped 40% of the time (two runs) | 6.1%, 4.6% | 96.2%, 95.8% |
| Their p99 gap, ms | 226, 215 | 124, 124 |

**This is no gain of the server,** and figures from before it are not comparable. It cannot flatter one: a timestamp is never earlier than its data,
and a turn is still timed from when it was due, so a late send counts against it. Late sends are probably the remaining 4%.

**Not covered.** A stall that outlasts a token gap merges events, which all get the last one's time. A stall of the whole machine, or of a tunnel process in
front of the kernel, delays the timestamp too; the test stops only the generator. TLS and the OpenAI endpoints keep aiohttp.

**Scale.** Workers keep one record per turn and a histogram of gaps. For 900,000 synthetic records,
about a run of 200,000 dialogues, shard data is 105 MB, and the report takes 9.5 s to build.
