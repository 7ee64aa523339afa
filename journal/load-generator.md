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

## Generators without steal differ

At 200,000 dialogues (b924cb6), generator machines with under 1% of steal had 77-93% good turns in the last load. One run, 16 generators of six cores.
The columns from "During it" on cover the overload at that load's end, when each machine sent 37,000-39,000 packets/s.

| Shard | Turns with slow gaps before the overload | During it | Busy cores | Steal, cores | UDP round trip, median/p90, ms | Entry nodes with over 40% slow turns | Their share of the slow turns |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 0.2% | 2.1% | 3.0 | 0.01 | 33/66 | 0 | |
| 7 | 0.1% | 2.0% | 3.1 | 0.00 | 23/54 | 0 | |
| 1 | 0.2% | 16.8% | 3.2 | 0.00 | 28/58 | 11 | 78% |
| 8 | 0.6% | 21.9% | 3.7 | 0.00 | 22/54 | 14 | 72% |
| 13 | 0.6% | 15.8% | 3.9 | 0.00 | 38/69 | 29 | 89% |

**What stalled was the path between one generator and its busiest entry nodes.** On all eight affected generators those include the four nodes of the busiest site,
and often those of the next three sites by traffic. 51-75% of a generator's turns through such nodes had slow gaps, against 2.4-2.9% of the turns that six
unaffected generators sent through the same nodes in the same seconds. So neither the homes nor those entry nodes were slow for everybody.

**Wrong guesses.**

- *Bursts of steal.* No 5 s sample of shards 1, 8 and 13 has over 0.02 cores. Shard 15 had 0.19 cores during the overload, and 2.2% slow gaps.
- *A late generator process.* A machine's three processes agree within 3 points, and 90% of the sends were at most 7 ms late.
- *A stall of the whole machine or of its whole tunnel.* At most 0.5% of the UDP probes were missing, and their round trips do not predict slow gaps (r = 0.2).

**Not shown.** The likely cause is a queue for each peer in the machines' tunnel, which takes longer to drain on a slower machine: at equal packet rates,
slow gaps correlate with busy cores (r = 0.75, 14 machines). The samples cannot confirm that, because probes go only to machines of the same zone, and
TCP retransmissions are not sampled. Shard 9 had 8.6% slow gaps without any such entry node.
It is not constant either: shards 8 and 13 had only 1.5% and 1.1% slow gaps in the first load. To confirm it, probe each generator's
busiest entry nodes. More generators would put fewer packets on each path.
