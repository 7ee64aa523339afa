# Choosing a node for each request

## Problem

Node *i* called node *i* of each site. On [129 machines](full-size.md) about one in ten was starved for minutes, and
each cost its callers 20-35 ms per pass. The detectors for that did not fire on such stragglers. The one that did fire
marked sites that were merely busy with prefill, until 33 of 129 nodes took every new dialogue.

## Options

| Option | Finding |
| --- | --- |
| Detect a slow node, and stop calling it | Three detectors existed. A threshold misses mild stragglers, and a verdict takes seconds |
| Connect to every node of every site | A group of 8 sites with 6 nodes, and its backup group, pass the 62 peers. Each idle connection is scanned at every delivery |
| Compare a frame's delay with the emulator's timestamp | It found every straggler, but exists only on emulated links |
| Hedge sooner, to the sibling | Not built. A stall has about 4 ms left when it is noticed, which is one round trip |
| **Two candidates per site, chosen per request; the worse one rotates** | Chosen |

The expected wait is the sum of four terms, none of which needs a peer's clock. The mean and the deviation show a straggler.
Unanswered rows spread a long prompt over both nodes. The time by which a response is overdue shows the stall that is happening now.

- Probes are empty, so an unused peer used to look faster than a busy one. A request's estimated transfer and compute time is now
  subtracted from its sample, and both kinds have one smoothing of 1/16.
- A replaced candidate stays connected for 3 s without experts. Closing it at once would reissue its requests and break its KV streams.
- If both candidates are overdue, their link is the probable cause. A request then waits instead of being sent again over that link.

## Method

`benchmarks/noisy_run.py --size small`: 12 one-core nodes on Zen 5, beside other jobs. Variants rotated every 3 s within one run, so each
row has 8-15 slots on the same population and machines. The switches were patches, and are not in the product. ± is a standard error over slots.
Both runs' sampled replies equalled the reference.

## Stragglers

60 dialogues per core. Two nodes at different sites were stopped for 66% and 50% of the time, in stalls of 3 ms on average. The other edge nodes' passes:

| Candidates | Stragglers | Cohort pass, ms | Of that, configured round trips | Short first pass, ms |
| --- | --- | --- | --- | --- |
| One | Stalled | 139.1 ± 0.8 | 106.5 | 147 |
| **Two** | **Stalled** | **116.5 ± 1.0** | 84.7 | 123 |
| One | Running | 120.8 ± 2.5 | 88.5 | 129 |
| Two | Running | 116.9 ± 1.0 | 84.8 | 123 |

With two candidates the stragglers cost their callers nothing measurable. With one, callers did avoid them, but by going to the cloud. The third
row includes estimates that had not recovered from the previous slot. The stragglers' own turns are not in this table.

## Every machine stalls a little

80 dialogues per core, with the scenario's own stalls of 3-32%.

| Variant | Cohort pass, ms | Short first pass, ms | First token of messages up to 256 tokens: median, p95 |
| --- | --- | --- | --- |
| One candidate | 175.5 ± 3.6 | 177 | 186, 248 |
| Two, without copies | 171.6 ± 3.0 | 176 | 181, 249 |
| **Two, with copies of short first passes** | 169.6 ± 3.3 | **159** | **167, 231** |

Choice alone gains little against stalls that nothing predicts: requests were still 15.6 ms late per pass, against 18.1. Copies do help there. They were 1.5% of
the responses, and 0.3% in the run above, because a copy is sent only if the latency's deviation exceeds its time on the link.

## A whole site that is slow

No choice helps when both candidates are slow, and the site holds only copies. Its callers' latency therefore still reaches the planner, but only to leave one
site out of the plan, and no longer to keep dialogues away. The rule needs a delay of twice any other site's, so a busy group excludes nobody.
An excluded site's delay falls to that of its probes, so it returns at a lower threshold.

`slow-site-workload.toml` on six one-core sites at 25 dialogues per core, with the speed monitor disabled, in two runs of 90 s beside other jobs:
the site's delay was 11-21 ms against about 1 for the others. It left the plan at the first round after 10 s and stayed out. Turns that neither entered nor
lived there were 93% and 95% good, of under 100 each. Its own dialogues were 0% good, which placement cannot change.
In a third run the slow site was the coordinator. It excluded itself as soon, its experts had moved 15 s later, and those turns were 91% good.

## Four candidates, each for its own layers: withdrawn

`patches/four-candidates.patch` has this design. It gained 2 ms on one machine, and showed no gain on separate ones.

With four nodes per site, a caller replaced one candidate every 3 s, so it could take 12 s to leave the starved nodes of four sites. A simulation had one caller,
600 requests per second, and four nodes with log-normal steal (median 8%). Stalls either stop a whole machine, or half of them hit single wakeups.
Mean lateness per request in ms, over 120 seeds:

| Policy | Whole machines | Half on wakeups | At the layer's own node | Probes; hedges per 100 requests |
| --- | --- | --- | --- | --- |
| Two candidates and rotation, smoothing 1/16 | 0.57 | 1.38 | 25% | 1-2; 1 |
| Four candidates | 0.55 | 1.34 | 25% | 6-8; 1 |
| Smoothing 1/64 | 0.51 | 1.31 | 25% | 5-7; 1 |
| Smoothing 1/32, and a preference of 0.5 ms for the layer's node | 0.53 | 1.33 | 46% | 5-6; 1 |
| A preference of 1 ms | 0.55 | 1.37 | 61% | 3-4; 1 |
| 0.5 ms, and hedges after two latencies instead of three | 0.52 | 1.31 | 46% | 5-6; 1.5-3 |
| 0.5 ms, and hedges after three deviations | 0.52 | 1.31 | 46% | 5-6; 3-5 |

**The choice was near its limit.** What remains is the caller's own stalls, and single wakeups that nothing predicts. Earlier hedges buy 0.02 ms for 2-4% more frames, so they were not built.
Four candidates were built because they react within 32 requests and need no rotation. The preference is 0.75 ms.

The preference is for the processor's caches: a request reads up to 32 experts of 103 KB, and a node then cycles through 10 MB instead of 38, four times as often.
**That gain is not shown.** The one-core nodes below share their caches, and their peer compute stayed at 2.1-2.3 ms per pass. The preference also makes a node's share of a link uneven:
computed for 145 per core, the busiest share is 0.57 instead of 0.44 if no request deviates, and the mean node's 0.43 instead of 0.42.

`noisy-quad-metro.toml` with `flat-workload.toml`, 90 dialogues per core and 0.7 of the stalls, on 32 quiet cores. Three alternating runs of 20 s each, with sampled replies verified.
The second column also has the [layouts](expert-placement.md#layouts-the-same-round-trips-with-a-tenth-fewer-bytes).

| | Two candidates | Four |
| --- | --- | --- |
| Good turns, of about 310 | 69.9, 65.9, 65.7% | 69.8, 70.9, 77.3% |
| Cohort pass, ms | 169.8, 175.1, 173.7 | 169.3, 170.4, 164.6 |
| Its configured round trips | 77.5, 77.5, 77.0 | 74.8, 76.3, 76.2 |
| Late requests of a short first pass, ms | 7.8, 8.0, 8.2 | 5.6, 5.6, 5.6 |
| First token, median ms | 180, 179, 182 | 176, 172, 168 |
| Expert traffic per node, Mbit/s | 30.4, 28.2, 30.6 | 27.5, 28.3, 28.7 |
| TCP segments of the whole run, millions | 5.86, 5.83, 5.87 | 5.92, 5.95, 6.09 |

Not built, after an estimate: a second connection per peer, to avoid pure acknowledgements (3-4% of a machine's packets), and copies of the colder halves' requests (26% more bytes and 53% more frames).
A lost packet at 0.01% costs a pass 0.5 ms.

### On 64 machines

Three metros with four nodes per site, at 145 per core with almost no steal. Each build had one window of 75 s on the same machines, the control second.
The new build also had other changes, among them a backlog of mirror copies that added 34 Mbit/s per node.

| | Four candidates, and layouts | Control |
| --- | --- | --- |
| A cohort's pass, ms | 173 | 158 |
| - configured round trips; link; peer's compute | 80; 10; 7 | 83; 10; 7 |
| - real path | **25** | 16 |
| Expert traffic per node, Mbit/s | 294 | 302 |
| Expert frames per node, thousands | 444 | 475 |
| Packets per machine and second; bare round trip, median ms | 13,600; 3.1 | 12,300; 2.6 |
| Expert time per call; prefill attention per position, median ns | 2,490; 1.86 | 2,230; 1.73 |

**The preference did not make peers faster.** Unchanged kernels were 8-14% slower in that window, and responses were as much later as requests, so the real path's 9 ms are probably
the machines' or the copies'. But each node also used about twice as many paths, and on these machines an idle path is slower than a busy one. One pair of windows cannot
exclude that, and nothing showed a gain, so the two candidates stay. In the new build's window:

- The choice is far from even: of 30 edge nodes, one served 16,000 requests and another 531,000. The least used had late frames themselves, and the most used had short passes.
- The real path was 15 ms at a site whose links all have 3-5 ms, and 19-42 at one whose links all have 2 ms, which the bare round trip of 3.1 ms exceeds.
- Workers waited for the exchange's lock for 0.3-0.7 of a core. On a warm core, a layer of 112 rows holds it for 13 µs to dispatch, and for 5 µs each to pack a request or a response and to combine one. That is about 1 ms per pass, so this work was left under the lock.
- Two metros moved over 1,000 experts each while some forecasts were below what the configured round trips allow. The probable cause is a clock offset that is biased by a late event loop, which delivers
  frames early. Samples below an emulated link's round trip are now ignored.
