# Cohorts, send intervals, prefill priority and pacing

All runs here are exploratory: one metro and its cloud site, six 2-core nodes pinned on half of a
shared 32-vCPU machine whose other half was busy, windows of 6-80 s. To save time the history load
skipped its prefill (the KV was allocated but not computed), so **replies were not verified** and
routing differed slightly. Each is a single run. Verified figures are in `docs/benchmarks.md`.

## Frames dominate

With rows sent at once, 145 dialogues per core gave 27% good turns. At only 180-390 tokens/s a node
sent 12,000-15,000 frames a second and spent 45-50% of a core on sockets, against 10-20% on decode
attention. Two remedies were built and switched on one running cluster at 200 dialogues per core:

| Edge homes | Node CPU (of 200%) | Writes/s | us per expert call | Token gap, ms |
| --- | --- | --- | --- | --- |
| Single rows, writes shared for 1.5 ms | 171-179, saturated | 12,300-14,700 | 7.2-8.2 | 121-233 |
| Single rows, writes shared for 3 ms | 170-183, saturated | 7,700-9,400 | 6.6-7.6 | 139-233 |
| 3 cohorts per node | 109-147 | 2,900-3,300 | 2.7-3.1 | 110-154 |
| 5 cohorts per node | 108-147 | 3,400-4,000 | 3.0-3.4 | 101-138 |

I had expected shared writes to win, because single rows keep the lower network floor. They lose
because every per-batch cost remains: cold weights for the projections (31-38% of a core against
5%) and for experts. Later in the same run, at a higher token rate, the worst home's gap was 168 ms
with 5 cohorts, 151 with 8 and 149 with 12, at rising CPU cost. The default is 6 + cores.

A cloud site holds three quarters of the experts: one row waits 4 times per token (33 ms), and a
cohort at nearly every layer (153 ms). There rows travel alone and share writes for up to 6 ms,
which cut 4,000-7,000 frames a second to about 850 writes.

## Each later change

| Change | Load per core | Good | Late first token | Slow gaps |
| --- | --- | --- | --- | --- |
| Cohorts | 100 | 98.2% | 1.8% | 0% |
| | 150 | 76.0% | 4.6% | 19.4% |
| | 200 | 59.8% | 5.7% | 34.0% |
| + two-token jitter buffer | 170 | 93.3% | 5.6% | 1.0% |
| + interactive prefill ahead of decode | 170 | 93.3% | 3.4% | 3.1% |

The windows above were 40-50 s and end before the load is steady. The rest used 80 s after a 60 s
lead-in. The host's speed varied by more than most changes gain: the last column is decode
attention's time per position, which was 2.8 ns in the two runs at 170.

| Change | Load per core | Good | Late first token | Slow gaps | Busy | ns |
| --- | --- | --- | --- | --- | --- | --- |
| + placement weighted to cohorts, three-token buffer | 200 | 53.1% | 4.1% | 34.8% | 7.3% | 4.1 |
| + fewer cohorts on homes near their experts | 175 | 77.2% | 3.9% | 16.6% | 1.9% | 4.1 |
| + background share 25% to 8%, four-token buffer | 175 | 72.1% | 4.3% | 19.9% | 3.6% | 4.5 |
| + drafts above probability 0.5 under load | 175 | 94.7% | 3.5% | 1.4% | 0.4% | 3.2 |

So the middle two changes have no measured gain of their own; they stay on the reasoning in the
code. The last gain is partly the quieter host. Its own part is visible in the counters: about 0.3
drafts per token, 70% of them accepted, cut the time per token from a pass of 107-126 ms to 83-90.

## Pacing

The SLO counts the slowest tenth of a reply's gaps, and a prefill that takes both cores for 200 ms
puts a gap into every stream of its home. Without a buffer, prefill priority only moves failures
from first tokens to gaps. The buffer does not make generation faster and delays text in mid-reply
by up to four tokens; `pacing = false` removes it.

## Placement for cohorts

Computed cohort floors of one metro's five homes, in ms. The load-imbalance penalty mattered because
it counted the cloud site and pulled layers apart.

| Planner | Floors | Site-layer pairs |
| --- | --- | --- |
| Imbalance penalty 1.0 | 74, 96, 82, 107, 94 | 65 |
| **Penalty 0.1** | 71, 91, 68, 103, 88 | 60 |
| Threshold accepting, six variants | never better than plain hill climbing | 77-98 |

## What limits the first token

A message takes about 290 us per token at the mean context, so two cores that also serve peers
finish about 1,100 tokens in time. That leaves 3-3.5% of turns late at any load, and only 1.5-2% for
every other cause.

## On `two-metros.toml`

145 dialogues per core, seed 11, 150 s after a 60 s lead-in. Only the first run computed its history;
none was verified.

| Change | Good | Late first token | Slow gaps | Busy | Decode attention, ns |
| --- | --- | --- | --- | --- | --- |
| All of the above | 94.0% | 3.4% | 2.6% | 0.0% | 3.4 |
| + more drafts while a stream's buffer is low, fewer dialogues on far homes | 92.8% | 3.9% | 2.6% | 0.5% | 3.9 |
| + cohorts of at least 21 rows, 14 ms wait (reverted) | 60.6% | 4.9% | 32.5% | 1.5% | 4.7 |

The second change lifted the three far homes from 85-92% to 93-94% on a host that was 15% slower, while
the near homes fell. Larger cohorts saved about a fifth of the expert and socket time relative to
attention, but added more to each pass than that returned.

Listing the slow gaps showed single pauses of 300 ms that no decode stall explains. Garbage
collections took 15-34 ms in nodes and up to 66 ms in the load generator, so nodes now collect
rarely and the generator only between steps. That the 300 ms pauses were collections is not proven.
