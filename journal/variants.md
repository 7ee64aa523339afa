# Why a node delivered 87% of its tokens with two vCPUs idle

## Problem

[At full size](172-nodes.md) a pass took 213 ms, and a node delivered 3,035 of 3,500 tokens a second. Most constants of the step loop had been chosen on one machine,
which does not reproduce that. Which of them cost throughput on virtual machines?

The step loop's best changes gain only 2-4% together. **Admission refused at passes with which 92-95% of the turns are good.** The old and the new limit did not run on the same machines,
so the new one's gain is inferred.

## Method

`metro-a` of `dunmere.toml` alone: 20 Zen 5 servers of 8 vCPUs, `flat-workload.toml`, history templates. With `patches/rotating-variants.patch`, all nodes switch to the next variant
every 3 s, in shuffled order, and count the last 2.2 s. Each figure is regressed on the variant, and on the slot's streams, prefill work and time. Replies were not verified.

Drafts widen when buffers run low, so a slower variant shows partly as more tokens per pass. A slot cannot attribute a reply's slow gaps.
The first set's control had four connected candidates per site, called two, and did not rotate them.

## The first set: 36 variants at 145 dialogues per core

0cbcfc0, with 304 streams per node and 0.33 vCPUs of steal. The control has 20 slots, and the others 3-5. Standard errors are 0.13 tokens/s, 5 ms of a pass and 3 ms of a first pass;
the control's are under half of that. *Queue* is the wait for a cohort and for the home's workers, and *late* is the real path beyond the emulated delay.

| Variant | Tokens/s per stream | Pass, ms | Tokens per pass | Short first pass, ms | Queue, ms | Late, ms | Busy vCPUs | Lock wait, cores | Frames/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Six cohorts, one urgent, no copies or mirrors, and three neutral changes | 11.10 | 203 | 2.27 | 138 | 38 | 34 | 5.44 | 0.47 | 3,936 |
| No mirror copies | 11.01 | 197 | 2.16 | 135 | 37 | 33 | 5.74 | 0.62 | 5,954 |
| No urgent passes | 10.94 | 199 | 2.18 | 135 | 31 | 37 | 5.67 | 0.55 | 4,168 |
| Seven workers without yields; the loops on the eighth CPU | 10.84 | 210 | 2.30 | 152 | 33 | 50 | 5.57 | 0.39 | 5,660 |
| One urgent cohort, 3 starting tokens | 10.77 | 202 | 2.18 | 137 | 36 | 36 | 5.69 | 0.58 | 4,933 |
| Cohorts lead long prompts by 300 ms more | 10.71 | 204 | 2.18 | 141 | 38 | 38 | 5.73 | 0.58 | 5,751 |
| Slices 2.5 times as long | 10.68 | 202 | 2.16 | 142 | 29 | 39 | 5.71 | 0.50 | 5,742 |
| No copies of first passes' requests | 10.67 | 198 | 2.14 | 150 | 32 | 37 | 5.71 | 0.61 | 5,557 |
| The lock spins for 500 µs, not 40 | 10.59 | 208 | 2.20 | 140 | 39 | 41 | 5.85 | 0.36 | 5,886 |
| Reno instead of BBR on expert connections | 10.55 | 205 | 2.16 | 141 | 38 | 37 | 5.75 | 0.59 | 5,834 |
| Slices half as long | 10.54 | 205 | 2.16 | 136 | 41 | 37 | 5.76 | 0.68 | 5,637 |
| Three times the wakeups | 10.50 | 207 | 2.19 | 140 | 39 | 38 | 5.78 | 0.62 | 5,974 |
| **Control** | 10.50 | 210 | 2.19 | 143 | 41 | 39 | 5.76 | 0.63 | 5,807 |
| Idle workers spin for 100 µs | 10.50 | 212 | 2.20 | 142 | 42 | 41 | 5.91 | 0.66 | 5,822 |
| Loops at nice 0 | 10.49 | 212 | 2.21 | 142 | 42 | 39 | 5.79 | 0.62 | 5,955 |
| Six workers at nice -15 that spin; the loops on the other CPUs | 10.44 | 222 | 2.33 | 150 | 43 | 51 | 5.63 | 0.27 | 5,609 |
| One candidate per site | 10.42 | 214 | 2.22 | 158 | 39 | 45 | 5.68 | 0.61 | 5,468 |
| Idle workers spin for 1 ms | 10.41 | 212 | 2.19 | 144 | 39 | 43 | 6.38 | 0.64 | 5,754 |
| Each layer at two of a site's four nodes | 10.40 | 212 | 2.20 | 139 | 37 | 45 | 5.68 | 0.62 | 5,759 |
| Each layer at one | 10.39 | 211 | 2.21 | 136 | 39 | 43 | 5.72 | 0.63 | 5,955 |
| Every draft from a probability of 0.12 | 10.38 | 271 | 2.78 | 156 | 76 | 47 | 6.38 | 0.78 | 5,443 |
| Workers at nice 19 | 10.38 | 212 | 2.20 | 144 | 42 | 40 | 5.75 | 0.63 | 5,968 |
| Six workers without yields; the loops on the other CPUs | 10.37 | 229 | 2.36 | 152 | 50 | 50 | 5.51 | 0.29 | 5,625 |
| A large request in three jobs | 10.34 | 209 | 2.17 | 141 | 44 | 36 | 5.85 | 0.80 | 5,932 |
| Workers at nice -15 | 10.32 | 216 | 2.23 | 143 | 44 | 43 | 5.77 | 0.60 | 5,786 |
| Busy workers poll every 400 µs, not 60 | 10.28 | 211 | 2.18 | 147 | 39 | 43 | 5.74 | 0.63 | 5,804 |
| Twelve cohorts, not eight | 10.26 | 209 | 2.15 | 147 | 44 | 44 | 5.83 | 0.69 | 7,272 |
| Six cohorts | 9.99 | 228 | 2.30 | 139 | 56 | 37 | 5.64 | 0.57 | 5,024 |
| No yields; the loops preempt | 9.94 | 233 | 2.31 | 162 | 37 | 64 | 5.52 | 0.65 | 5,667 |
| Unpinned workers | 9.90 | 215 | 2.12 | 146 | 54 | 34 | 5.33 | 0.45 | 5,487 |
| `SCHED_IDLE` workers that spin for 2 ms | 9.82 | 225 | 2.20 | 149 | 45 | 44 | 6.51 | 0.75 | 5,646 |
| The policies of a saturated node | 9.73 | 183 | 1.79 | 129 | 23 | 33 | 5.19 | 0.39 | 4,936 |
| Drafts from 0.35, without refill | 9.47 | 191 | 1.80 | 132 | 32 | 40 | 5.35 | 0.49 | 6,214 |
| Five cohorts, which are full | 9.40 | 247 | 2.35 | 139 | 73 | 37 | 5.42 | 0.50 | 4,646 |
| Four cohorts, and those narrow drafts | 9.38 | 190 | 1.80 | 130 | 25 | 32 | 5.18 | 0.41 | 5,393 |
| Six unpinned workers without yields | 8.88 | 281 | 2.49 | 158 | 86 | 57 | 5.17 | 0.46 | 5,359 |
| A `SCHED_IDLE` busy loop per vCPU, so that none halts | 7.60 | 312 | 2.43 | 188 | 51 | 112 | 4.97 | 0.59 | 4,664 |

**Of this run's 36 points of bad turns, 30 were refusals and the turns that those held up.** Late first tokens cost 2.5 and slow gaps 3.7. A pass grew only from 207 to 215 ms
while the streams rose from 239 to 294, but admission refused from about 220 ms.

## The second set: admission nearly open

58b89a8, which [mirrors less](mirrors.md), with a limit of 108 ms per token and up to 2.8 tokens per pass. **These machines were quieter,** so the sets cannot be compared. The base has a lock spin of 500 µs,
slices twice as long, one urgent cohort and 4 starting tokens. At 145 per core a node had 268 streams, a variant 6-8 slots, and errors of 0.18 tokens/s and 3 ms. At 175 it had 391 streams, 2-4 slots,
and errors of 0.2-0.3 and 7 ms.

| Variant | 145: tokens/s per stream | Pass, ms | Short first pass | Long first pass | Lock wait, cores | 175: tokens/s per stream | Pass, ms | Short first pass |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| No urgent passes | 13.04 | 168 | 123 | 164 | 0.22 | 10.58 | 208 | 134 |
| Seven workers; the loops on the eighth CPU | 13.01 | 175 | 124 | 167 | 0.20 | 10.60 | 215 | 138 |
| No mirror copies | 12.99 | 170 | 123 | 166 | 0.24 | 10.69 | 206 | 137 |
| By 1,200 ms more | 12.90 | 167 | 129 | 192 | 0.27 | 10.35 | 208 | 144 |
| Draft thresholds proportional to a row's cost | 12.82 | 179 | 130 | 173 | 0.28 | 10.37 | 215 | 142 |
| Seven workers; none on the CPU that receives the tunnel's interrupts | 12.77 | 178 | 126 | 164 | 0.15 | 10.72 | 206 | 133 |
| Urgent passes only for the first 4 tokens | 12.71 | 173 | 125 | 169 | 0.24 | 10.34 | 211 | 135 |
| Slices 4 times as long | 12.69 | 175 | 127 | 171 | 0.21 | 10.32 | 209 | 141 |
| The lock spins for 2 ms, and yields | 12.61 | 174 | 126 | 167 | 0.27 | 10.43 | 207 | 137 |
| **Base** | 12.60 | 175 | 127 | 169 | 0.24 | 10.32 | 212 | 136 |
| Reno | 12.60 | 173 | 126 | 164 | 0.25 | 10.46 | 206 | 133 |
| Drafts from 0.22, with less refill | 12.57 | 174 | 124 | 167 | 0.24 | 10.51 | 215 | 137 |
| Headroom by utilization, not fixed at 1 | 12.56 | 174 | 127 | 167 | 0.24 | 10.40 | 209 | 133 |
| Workers request time slices of 20 ms | 12.53 | 174 | 125 | 169 | 0.24 | 10.17 | 215 | 138 |
| Cohorts of 130 rows: 9 and 14 of them | 12.52 | 175 | 128 | 170 | 0.26 | 10.01 | 215 | 144 |
| Cohorts lead long prompts by 300 ms more | 12.48 | 175 | 126 | 170 | 0.25 | 10.51 | 209 | 133 |
| `SCHED_IDLE` workers | 12.25 | 178 | 127 | 169 | 0.30 | 9.92 | 218 | 134 |
| The first set's control | 12.09 | 178 | 128 | 171 | 0.46 | 10.11 | 214 | 135 |

Over all variants, 145 per core were 96.8% good and 85% on time, and every offered token was delivered. 175 were 91.4% good with 1.5% refused, at 4,100 tokens a second per node.
Admitted turns of both loads, by their home's mean pass in the same 15 s:

| Pass, ms | 171 | 202 | 215 | 225 | 237 | 251 | 270 | 309-341 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Streams, on homes with under 0.3 vCPUs of steal | 289 | 364 | 378 | 399 | 397 | 389 | 407 | 257 |
| Good, % | 98.5 | 96.0 | 95.4 | 91.5 | 87.1 | 81.8 | 65.2 | 41.2 |
| Good on the other homes, % | 90.4 | 91.8 | 89.7 | 88.3 | 69.4 | 73.2 | 66.8 | 25.5 |

## Decisions

| Change | Evidence |
| --- | --- |
| **Admission allows 112 ms per token at 75% utilization,** and 95 only from 90% | A refusal costs 1.5 turns, so it pays only where a pass is about 250 ms. The old limit was exceeded for 27% of the turns at 175, of which 86% were good; the new one for about 5%, of which 64% were. That is a replay of 15 s means |
| At most 2.2 tokens per pass still count | Healthy homes yield 2.2-2.3. Starved ones yield up to 2.8, and looked healthy under the open limit, which cost 1.3 points |
| The exchange's lock spins for 2 ms, and yields after 40 µs | It halves the wait. The tunnel preempts a holder, and waiters that slept then woke one by one. The gain in tokens is within the error |
| A small model's slices grow with the workers, to twice as long at eight | Dense kernels took 218, 194 and 154 µs per token with slices of 0.5, 1 and 2.5. Two workers keep short slices, since a peer's request has no other worker |
| Each cohort beyond four replaces an urgent one, except the last, and a starting token | Urgent passes were 3% of the passes and 28% of the frames. With none, turns that began in those slots had 1.6% slow gaps against 0.6%, and 82% were on time against 86% |

The last three together gave 4% more tokens per stream at 145 (12.60 against 12.09) and 2% at 175, which is within the error.

**A third set** ran these changes without variants or a control. 145 per core were 99.1% good, with passes of 162 ms, so the limit was not reached. At 1.5 times the turns it held the pass at 232 ms,
with 8% slow gaps, and the second half kept 85% of the good turns per second. **So the limit is probably too high for a sustained overload.** A lower one would refuse more at 145 on machines like the first set's, and was not tried.

**Not kept: seven workers.** They gained 1-4% in all five comparisons, with half the wait for a CPU. But the node then measured a lower utilization and drafted more, which explains a part.
They would also take an eighth of the workers from long messages, and from nodes without a tunnel.

## Wrong guesses

- **BBR's pacing delays frames.** Reno changed nothing that could be measured.
- **Halted vCPUs wake slowly, so spinning helps.** It only cost CPU time. Busy loops at the lowest priority tripled the real path, probably because the host's threads for the
  virtual devices share the machine's quota.
- **Priorities decide who waits.** No niceness, policy or time slice shortened the real path. The workers' yields do: without them it was 64 ms against 39.
- **A layer's experts stay in the cache of the node that always serves it.** Experts took 265-268 µs per token against 280, and frames were later.
- **Idle CPUs beside a queue mean lost wakeups.** More wakeups changed nothing. Eight cohorts are each at home for a third of the time, so often none is, and then several are. Interactive prefills
  precede them: with a lead of 1.2 s for cohorts the queue fell from 23 to 14 ms, but 5.0% of the first tokens were late instead of 2.2%.
- **Fewer cohorts save more than they cost.** Six were 18 ms slower, for 0.1 vCPUs. 1,600 fewer frames a second also saved only 0.1.
