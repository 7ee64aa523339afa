# Overload

These controllers have been replaced by [one admission model](admission.md).

The first admission rule refused turns while the node was saturated and its token gap was over
145 ms. The gap follows an admission seconds later, so the gate held nodes at a gap where most
admitted turns missed the SLO.

`benchmarks/workloads/overload.toml` multiplies the turn rate by 3.75 for 90 s: three times capacity
from a base of 80%. The [test environment](site-loss.md#test-environment) runs near its capacity at
the base load, so the surge here is larger than that, with less headroom to recover.
`overload-with-timeout.toml` differs in one key: users stop retrying after 10 s and send the turn
again a think time later. The command is the one in that entry, with either workload.

## Runs

All rows but the last use the timeout. Rates are good turns per second, by the time they were due.

| Admission | Layout, dialogues | Before | Surge | Its last 60 s | Admitted but slow gaps | `busy` p50/p95/p99 | Good 30-60 s after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Naive: no decode limit (slow VMs) | half, 1,080 | 5.1 | 6.5 | 5.3 | 56.5% | 32/59/76 ms | 32.0% |
| Gate at 145 ms, no speculation under load | half, 1,200 | 7.6 | 9.1 | 7.7 | 39.3% | 24/41/55 ms | 44.7% |
| Limit for a 128 ms gap, the same | split, 2,400 | 7.8 | 7.6 | 6.8 | 37.9% | 29/51/77 ms | 23.0% |
| Limit for a 128 ms gap (19% steal in metro B) | shared, 1,680 | 9.7 | 7.4 | 4.6 | 47.1% | 36/73/114 ms | 18.9% |
| **Default** | half, 1,080 | 8.3 | 17.0 | 13.9 | 5.3% | 23/43/64 ms | 76.6% |
| **Default** | shared, 1,680 | 11.8 | 21.0 | 16.1 | 3.7% | 26/54/79 ms | 80.9% |
| **Default**, clients retry for ever | shared, 1,680 | 12.1 | 8.5 | 5.1 | 8.7% | 31/80/120 ms | 5.2% |

Every reply of the first two default runs was verified. The naive row sets both bounds of the limit
in `engine/load_control/decode_limiter.py` to 9 s.

## The first design

`DecodeLimiter` limits the forecast decode work of the running turns. The limit is the 5 s mean of
that work, scaled by the gap's headroom. The target falls from 145 to 118 ms as refusals become
common, and `Retry-After` grows from 1 to 6 s. Neither this limit nor the one on KV memory looks at
the new turn's size.

Wrong guesses:

- *Utilization tells a slow network from a full node.* Background rebuilds fill idle time, and far
  homes pass 150 ms at 60% utilization. The limiter now leaves a pass at least 35 ms of compute.
- *The mean gap per token is the signal.* It was held at 124-128 ms, yet 47% of turns had slow gaps:
  a stream whose drafts are rejected waits a whole pass of 160 ms or more. The signal is now the mean
  of the gap and the pass. The target changed with it, so the two gains are not separated.

## Against the targets

| Target | Result |
| --- | --- |
| `busy` within 100 ms | Met at p99 with the timeout (maximum 249 ms), and at p95 without it. A refusal needs a quorum read, because the request may be a replay. |
| Good turns per second at 90% of their peak | With the timeout, 16.1 at the surge's end, against 15.8 in the first 90 s of a steady run at 2,100 dialogues. The surge's first 15 s reach 37.9 while leases fill; against that transient it is missed. **Missed** without the timeout. |
| Long dialogues are not starved | Met. Contexts over 16,000 were 44.1% good against 43.7% overall, with a p95 wait of 10.7 s against 11.5 s. |
| The SLO is back within 30 s | **Missed.** Refusals fall to 1.1% and slow gaps to 0.9%, but 14.1% of turns are still `held_up` behind a predecessor that was refused. |

Without the timeout no server can recover in 30 s: 90 s at three times capacity leaves 180 s of
full-capacity work, which 20% of headroom clears in 15 minutes. Retries then take most admissions,
and a retried turn is never good. Serving first attempts before retries would raise the figure by
starving the users who have waited longest; it was not built.

## Refusals that sustained themselves

In the runs above the margin grew from the first refusal. In a later full-length run of the standard
workload at 120 dialogues per core (one machine, decode attention at a slow 5 ns per position, not
verified), refusals rose steadily from 0 to 44% on three far homes, although the time per token
stayed at 101-118 ms: 76.9% good, 15.7% `busy`. Each refusal lowered the target, which refused more.
The margin now starts at 20% refused and is full at 40%; starting at 33% failed the closed-loop tests.
The surge runs were not repeated after this change.

## The present design

The numbers of the trials behind these changes were not recorded, except as stated.

- **The signal is the gaps that the event loop sends.** Under overload, streams missed the SLO at a mean
  of 90 ms per token, far below the target. The limiter now also holds gaps over 150 ms to 2%.
- **Retries yield to first attempts,** which replaces lowering the target as refusals grow. A retry has
  already missed the SLO. One admission in about thirty still goes to one, so all of them progress.
- **The margin applies only while many clients wait.** A limit strict enough for a surge refused turns
  at ordinary load.
- **A nearly full home [hands turns over](handover.md)** before it refuses any.

The mean gap's target was first set to 115 ms, and the same commit made the simulated network of
`test_decode_limiter.py` faster, from 70 to 55 ms. That hid 1.3% of refusals below capacity. A review
found it. The test has its 70 ms again, and the target is 122 ms, just under the slowest pace of a
jitter buffer; 118 and 120 ms each failed one case. The margin rose from 22% to 25% with it.

### On one machine

`overload.toml`, whose clients retry for ever, on the [Zen 4 machine](capacity.md) at 64 dialogues per core.
That is about its SLO capacity, so the surge was 3.75 times capacity.

| Target | Result |
| --- | --- |
| `busy` within 100 ms | 45 ms at the median; **missed** at p95 (119 ms) and p99 (342 ms) |
| Good turns per second at 90% of their peak | **Missed:** 12.1 before, 12.3 over the surge, 9.7 in its second half |
| Long dialogues are not starved | 28.7% good against 33.3% overall; the p95 wait was 83 s against 56 s |
| The SLO is back within 30 s | **Missed:** 27% good 30-60 s later. Only 2.5% were refused, but 57% were held up behind the backlog |

Nodes stayed 79-89% busy throughout, so the backlog drained at close to their full speed. A quarter of
the admitted turns still had slow gaps: the limiter reacts to gaps seconds after it has admitted their cause.

## At 80% of the capacity on Zen 5

`two-metros.toml` on the [split Zen 5 machines](capacity-on-vms.md#second-round). A steady load peaks at 48 good turns per
second, at 240 per core. Rates are good turns per second. Runs at 176 per core were verified, and the others were not.

| Code | Clients | Per core | Before | Surge | Its second half | `busy` p50/p95/p99, ms | Good 30-60 s after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3021b91 | For ever | 152 | 28.9 | 32.7 | 29.5 | 27/121/695 | 37.2% |
| 3021b91 | Timeout | 152 | 28.3 | 31.0 | 30.8 | 30/81/295 | 71.1% |
| 8e340a3, the same machines | For ever | 152 | 29.8 | 39.2 | 34.9 | 30/56/100 | 39.2% |
| 8e340a3 | Timeout | 152 | 24.6 | 44.0 | 42.0 | 32/73/143 | 94.0% |
| cd420c9 | For ever | 176 | 33.1 | 31.2 | 26.0 | 32/77/201 | 23.2% |
| | | | 33.0 | 25.6 | 21.6 | 34/82/324 | 20.4% |
| | | | 32.9 | 23.4 | 17.8 | 35/75/214 | 18.4% |
| cd420c9 | Timeout | 176 | 35.2 | 52.4 | 45.8 | 30/59/97 | 80.8% |
| | | | 27.9 | 36.2 | 38.5 | 35/83/239 | 93.0% |
| | | | 33.8 | 41.0 | 37.6 | 37/78/148 | 82.3% |
| | | | 30.7 | 32.4 | 31.6 | 37/78/205 | 79.4% |
| **f0fcae7** | For ever | 176 | 35.5 | 58.0 | 50.1 | 27/51/89 | 44.5% |
| The machines of the run with 21.6 | | | 36.1 | 55.8 | 48.4 | 27/51/110 | 37.9% |
| **f0fcae7** | Timeout | 176 | 35.0 | 50.6 | 45.3 | 29/59/134 | 87.6% |

8e340a3 made three changes, with faster kernels and other pinning, so their own gains are not known:

- [One handover per link](handover.md#moves-under-load), and none before a home is full of compute.
- A turn that queued behind a retry yields like a retry. It is not good either, and had taken about a fifth of the admissions.
- The margin lasts 15 s instead of 60. It had refused 7-15% of the turns for a minute after the surge.

**Retries saturated the entry nodes.** At 176 per core, 53% of the relayed turns of a surge had slow gaps, and 18% of the
local ones. A refusal costs a relay and a quorum read, and every waiting client asked again after at most 6 s. The event loops
of the popular entry sites reached 45% of a core, and workers leave them only half. Their homes' limiters cannot see that
delay. `Retry-After` now grows to 25 s, which keeps retries at ten a second per home, and the loops' peak fell from 23% to 15-18%
of a node. The later runs also had fresher populations, so not all of the doubled rate is this change's. I had first
dismissed it as 2% of the CPU time.

| Target | Result |
| --- | --- |
| `busy` within 100 ms | Met at p95; 89-134 ms at p99 |
| 90% of the peak | Met: 94-104% of a steady load's peak. Against the surge's own first half it is 76-81% |
| Long dialogues are not starved | Met: 49-50% good against 50-52%, with the same p95 wait or, in one run, 4% more |
| The SLO is back within 30 s | **Missed** |

With the timeout, refusals end in time (0.5%), but the turns that users send again keep the load a quarter above its base, at
about the capacity, and 4.7% are held up. Without it, about 6,500 turns are queued at the clients when the surge ends. The
spare capacity is 10-20 turns per second, so no admission policy could clear them in under five minutes.

## Recovery after a surge

A further run of 09fe74b with the timeout was 73.5% good 30-60 s after the surge. Its time series had four causes.

**Refusals were garbage.** Slow refusals came in clusters: one node at a time stopped for 200-400 ms, the most popular
entry site every 26 s. Each refusal left about 90 objects in a reference cycle, from the stored exception through its
traceback back to the turn, with the request and its context. On a local cluster a collection of 50,000 such objects took
90-180 ms. With the cycles broken, a node collected once in about eight minutes, for 60-130 ms. The
[earlier suspicion](batching.md) was right, and raising the collector's threshold had only made the pauses longer.

**Replies ran out of buffered tokens.** See [urgent passes](batching.md#urgent-passes-in-mid-reply).

**Retries were forgotten.** All refusals shared one lifetime, which shrank with the number of waiting clients. A client
that had been told 25 s came back as a first attempt, was admitted, and held up its next turn. And a node without a margin
took its peers' retries as handovers. In the simulation, an expiry time per refusal, together with no handovers to a node
with a backlog, cut held-up turns from 5% to under 1%.

**The surge does not end when its schedule does.** A reply takes 33 s at 95 ms per token, and the surge's interval is
31 s. So even dialogues that are never refused fall behind, and send 15-20 back-to-back turns a second for another minute.
The load in the judged window is 42-46 turns per second, against 36 before: about the capacity. The server also doubles its
running turns during the surge, which is a backlog of its own. The window thus asks for the SLO at capacity, with no
room for held-up turns.

`admission_simulation` was fitted to that run, and reproduced it (80-85% good, 5% held up, 5-9% handed over). Its throughput
is about 15% too high, and its curve of late turns changed once during these trials, so it only ranked options.

| Simulated option, three seeds | Good 30-60 s after | Held up | The same after a 15 s surge, clients retry for ever |
| --- | --- | --- | --- |
| 09fe74b | 84.5% | 4.7% | 91.8% |
| A margin from arrivals over completions | 81.7% | 5.5% | 89.4% |
| + a holdoff of 30 s | 81.5% | 5.3% | 89.8% |
| + no back-to-back turns while any clients wait | 90.6% | 3.7% | **82.4%** |
| A leaky bucket of refused first attempts, expiry per refusal, no handover to a backlog | 88.5% | 0.9% | 92.9% |
| + a first `Retry-After` of at most 10 s | 91.1% | 1.0% | 93.6% |
| + a higher gain, a margin of 35%, and no back-to-back turns while it applies | 94.0% | 1.0% | 92.0% |

The second and third rows gained nothing because retries were still forgotten or handed over. Real runs then corrected two details:

- A margin that lasted as long as the holdoff refused 15-20 turns a second for 20 s after the surge, and their retries held up 3.3%
  of the window (90.0% good, after a restart). It now ends 7 s after the refusals.
- On slow machines the margin sustained itself: homes with 40 turns and 65% utilization refused, because their *peers* were slow
  (60.6% and 58.6% good, at 1.3-1.4 CPU ms per token). It now grows with utilization. That change was not measured alone.

Clients that were refused count as retries, so late in a long surge few *first* attempts are refused, and the margin is often
off. On slow machines a fifth of the admitted turns then had slow gaps. That is not fixed.

**The oldest retries go first.** An [audit](audit.md) under sustained overload had two short turns refused for 180 s, because the
admission that is reserved for a retry went to whichever came next. It now goes to one that has waited at least three quarters as long as
the oldest. The same seed then had a longest wait of 83 s. Refused rebuilds still have no order.

The [final runs](failures-of-scale.md#overload) met the recovery target three times in nine.
