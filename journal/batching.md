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

## Fewer cohorts, more drafts and a longer buffer

The sections above describe timer-driven cohorts and a buffer of four tokens. These runs replaced
both. They use half of `two-metros.toml` on Zen 5, skipped history prefill and 100 s windows, and are
not verified.

A pass reads each sequence's KV and each called expert from memory, whatever its row count. So the
cheapest token comes from a long pass with several rows per sequence, which only a buffer can hide.

| Change | Load per core | Result |
| --- | --- | --- |
| More cohorts, with the first drafter | 170 | 1.73-1.99 ms per token at every count: no gain |
| 4 cohorts, the second drafter, a 0.7 s buffer, releases on a common tick | 155 | 85.1% good, 12% slow gaps, mostly at the start of a reply |
| + new replies in their own cohorts, ahead of other work | 155 | 82%: short contexts, whose drafts are rejected more often, still had slow gaps |
| + more drafts for a low buffer, and attention slices of 280 µs | 180 | 98.2% good, 0.1% slow gaps, 1.53 ms per token |
| The same on a host that was 30% slower | 230 | 44%: low buffers raised passes to 3.5 rows and 230 ms |

The first two runs at 155 used metro B with `cloud-e`, and the later ones metro A with `cloud-a`, so
the last gain is not the change's alone. Longer slices alone cut attention from 9.0 to 7.5 ns per
position of a sequence, because the next sequence is prefetched during the drafts of the last one.

Cohort timers then went: a node keeps a fixed number of cohorts, and a sequence joins the next one that
finishes. The draft threshold now falls continuously with the buffer's level. Neither has a measured
gain of its own; they remove two constants and a timer. On all of `two-metros.toml` at 120 per core
(Zen 4, real histories, 10 s per row):

| Cohorts | Break-even probability | Pass, ms | Rows per sequence | Tokens per pass | Experts and sockets, % of CPU | ms per token |
| --- | --- | --- | --- | --- | --- | --- |
| 6 | 0.35 | 153 | 2.46 | 1.81 | 37 | 2.41 |
| **4** | **0.35** | 166 | 2.57 | 1.85 | 33 | 2.31 |
| 3 | 0.35 | 162 | 2.59 | 1.86 | 31 | 2.29 |
| 4 | 0.5 | 152 | 2.13 | 1.67 | 33 | 2.43 |

The optimum is flat. Estimated and not built: aligning all homes' cohorts on the same layer, so that
they share expert reads (12% of the CPU time), and a 125 ms tick (3-4%).

**The cost to a user.** With eight or more streams on a home, text in mid-reply is about ten tokens
behind the model. The first token and the end of the reply are not delayed.

## How long a new reply travels alone

Socket cost is per frame, and I assumed that the four cohorts sent most frames. But at 1,400 tokens/s a
home ran 47 decode passes a second, and 20 of them were single new replies, which travelled alone until
they held five tokens. Their number grows with the load, unlike that of cohorts.

Options [rotated](worker-wakeups.md#method) every 3 s on nine 2-core nodes. Each row has about 600
turns. *Slow* is the percentage of turns whose slowest tenth of gaps exceeded 150 ms: as observed, and
as expected from each turn's first 30 gaps and the standard distribution of reply lengths.

| Run | Alone until it holds | At most, tokens | Passes per s | Writes per s | CPU per token, µs | Slow: observed, expected |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 5 | 12 | 46.7 | 3,775 | 989 | 0.5, 0.2 |
| 1 | 3 | 12 | 39.7 | 3,286 | 930 | 0.2, 0.1 |
| 1 | 2 | 12 | 34.6 | 2,963 | 925 | 1.1, 0.6 |
| 1 | Never alone | | 26.5 | 2,401 | 911 | 6.9, 6.0 |
| 2 | 5 | 12 | 45.2 | 3,617 | 935 | 0.0, 0.0 |
| 2 | 3 | 12 | 38.1 | 3,191 | 912 | 0.5, 0.2 |
| 2 | **3** | **6** | 35.6 | 2,991 | 894 | 0.3, 0.2 |

The chosen row saves a sixth of the writes and about 4% of the CPU time, for 0.2-0.3 points of slow
turns. Passes took 165-172 ms; longer ones were not tried. The "never" row is also the first evidence
that these passes are needed at all. The experiment kept the draft threshold's own limits at five and
twelve tokens, whereas the code uses one pair of limits for both.

## Urgent passes in mid-reply

In a surge, 5.4% of the admitted turns had slow gaps: 15% of replies under 120 tokens, and under 1% of those over 500.
The median miss was one stall of about a quarter of a second. A reply left its own passes with three tokens, or 375 ms of
pacing, and then met passes of 190-250 ms and other turns' prefills. Replies whose drafts were mostly rejected never
filled their buffer at all: those with a mean gap over 110 ms were 5% of the turns of a steady run, and half of its misses.

So any reply with a low buffer may now have an urgent pass, within limits. The options rotated every 30 s, for 480 s, on
`two-metros.toml` at 220 dialogues per core. Each row has 3,000-4,700 turns; none was verified.

| Machines | Held tokens below | Without limit for the first | Urgent cohorts, sequences | Slow gaps, % | Late first token, % | Passes per s | CPU ms per token |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Quiet | 3 (before) | 6 | None | 3.28 | 3.7 | 30.0 | 1.116 |
| | 5 | 12 | None | 1.94 | 4.0 | 35.1 | 1.137 |
| | 3 | 6 | 3, 6 | 1.75 | 3.0 | 31.9 | 1.107 |
| | **4** | **8** | **4, 8** | **0.70** | 3.1 | 34.8 | 1.124 |
| Slow, and overloaded | 3 (before) | 6 | None | 7.63 | 6.0 | 27.9 | 1.373 |
| | 5 | 12 | None | 7.95 | 6.1 | 33.1 | 1.401 |
| | 3 | 6 | 3, 6 | 3.59 | 5.9 | 29.9 | 1.390 |
| | **4** | **8** | **4, 8** | 4.68 | 5.3 | 32.5 | 1.366 |
| The first again, later | **4** | **8** | **4, 8** | 1.25 | 3.8 | 34.8 | 1.124 |
| | 4 | 6 | 6, 12 | 1.66 | 3.8 | 35.8 | 1.099 |
| | 5 | 8 | 4, 8 | 2.45 | 4.5 | 36.8 | 1.136 |
| | 6 | 8 | 4, 16 | 2.29 | 5.1 | 39.7 | 1.165 |

I expected a longer start to be the cure. It gained less than urgent passes in mid-reply, for more passes. Above four
tokens the urgent cohorts are always full, so the replies that need them wait, and prefills wait behind them.
