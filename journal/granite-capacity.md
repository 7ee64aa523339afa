# Granite's capacity on the support workload

## Problem

Granite held about 3 dialogues per core. The aims were 10 on `granite-support.toml`, and 15 on its cloud node alone, with 95% of the turns on time.

## Method

    stickymoe up --topology scenarios/granite-support.toml
    stickymoe bench --workload scenarios/support-workload.toml --api chat --dialogues 240 --lead-in 15 --duration 160 --drain 8

For the cloud node alone, `benchmarks/granite/cloud-home.toml`, with both edges drained. One shared Zen 5 machine, one seed, **one run per row, and no contract
run:** windows were 80-160 s. Each row includes the changes above it. Every history was checked, except in the stopped run at 7.5. Only the two marked rows
compared replies with the reference: 12 and at least 9, with no difference. Another job shared the CPUs during the last row's history load.

| Cloud node alone | Per cloud core | Turns | Good | On time | First token, ms: p50, p95 | ms per token | Tokens per pass |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7a02cf0, edges not drained | 4 | 38 | 68.4% | 65.8% | 67, 821 | 19 | 1.09 |
| [Shared prefixes](shared-prefixes.md), [homes by their stream](home-selection.md#large-experts); edges not drained, nodes not pinned | 15 | 139 | 94.2% | 89.9% | 78, 255 | 34 | 1.09 |
| The same, drained and pinned | 25 | 244 | 87.7% | 78.3% | 98, 374 | 61 | 1.10 |
| Prefix files, parallel loads, attention by KV head | 32 | 321 | 86.3% | 67.0% | 76, 164 | 73 | 1.19 |
| Drafts for large models, divided projections (verified) | **15** | 265 | **98.9%** | **98.9%** | 58, 135 | 13 | 1.73 |

| Four nodes, 24 cores | Per core | Turns | Good | On time | First token, ms: p50, p95 | ms per token: p50, p95 | Tokens per pass |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before those drafts | 7.5 | 368 | 96.5% | 90.5% | 84, 187 | 50, 83 | 1.1 |
| The same | 10 | 462 | 94.8% | 82.3% | 76, 185 | 57, 96 | 1.15 |
| With them, and the burst (verified) | **10** | 866 | **93.4%** | **81.2%** | 89, 215 | 47, 88 | 1.8 |

- Only the last row counted tokens exactly. The others counted text, so each control token made the later ones seem late. I expected that
  and the drafts to close most of the gap in on-time turns. Together they closed none.
- The messages come from 16 templates, and `ignore_eos` makes replies repeat themselves. Real traffic may accept fewer drafts.
- The run at 7.5 also missed the SLO by one of its two turns with a long context. Its next step, at half the load, had 9 good turns of the first 47 and was stopped.
  The nodes then looked healthy, and the cause was not found.

## Where the time goes at 10 per core

| Home | Turns | Pass, ms | Of which | First pass, ms: up to 128 tokens, longer |
| --- | --- | --- | --- | --- |
| Cloud | 75% | 78 | Attention 32, experts 25, dense 14, queue 7 | 59, 258 |
| Edges | 25% | 91 | Links 53, attention 13, dense 10, peers 8 | 100, 260 |

The cloud node's CPUs were 98% busy, and the edges' 8-48%. A pass reads 1.3 GB of weights, which takes 18 ms at 11 GB/s per core.

Messages of over 128 tokens are 59% good, and the others 96%. The mean stream is twice as fast as the on-time rule needs, so late turns probably come from
a reply's first passes, before it has a lead: on the cloud node, prefills take about a quarter of the time, each in its own pass, which reads the weights again.

Not tried: prefill rows in the decode pass; a second cohort on the edges, to fill their waits; more dialogues on the edges; and
[a stricter pacer](token-pacing.md#the-on-time-deadline-and-stalled-entry-nodes), which gained 1-4 points of on-time turns in a model of these passes.

## New conversations

On an idle `granite-metro.toml`, with 2-core nodes, the first conversation with a system prompt of 2,008 tokens waited 2,139 ms. The next seven waited 96-152.
Three bursts of 16 new conversations had no failure.

Sixteen unrelated prompts of 2,100 tokens on one 8-core node: 9 were refused with a stated queue of 8.2 s, and the other 7 took 4.7 s. Two errors had
inflated that forecast: a prefill's own expert calls counted as other work, and so did replies that had just ended.

## Other servers

[The comparison](../docs/benchmarks.md#granite) did not alternate. Before attention by KV head and the new drafts, stickymoe's column was 3,382, 12.1, 542, 54, 50 and 1,411,
so its prefill was faster in that run. llama.cpp's last row was stopped for lack of time.

## Second round

### Why turns were late

I expected slow passes. Traces of each token's arrival at the entry node and at the client also showed replies that were far ahead at their home, and late only because
[the pacer](token-pacing.md) released them on their deadline. A discrete-event model of the cloud node, with the product's pacer and costs fitted to the table above, then
ranked the rest. It had 3,000 turns, and reproduced the pass of 78 ms. **It is a model,** and has no edges. Each row adds to the one above; good, and on time:

| Change | 3.4 turns/s | 3.9 turns/s, the measured share | Pass at 3.9, ms |
| --- | --- | --- | --- |
| The corrected pacer | 93.8%, 90.8% | 88.3%, 82.7% | 77 |
| **A short prompt joins the next cohort** | 94.9%, 92.6% | 91.8%, 86.8% | 64 |
| **A long message stretches a pass to 90 ms, not 136** | 95.5%, 94.1% | 93.0%, 89.9% | 65 |
| Above 75 ms, a pass leaves out streams with a full buffer | 95.6%, 94.6% | 93.7%, 90.5% | 63 |
| The same at 50 ms, on the second row | | 91.1%, 80.6% | 62 |
| Instead, a long prefill yields to any stream that would be late | 95.1%, 95.0% | 85.9%, 85.8% | 67 |

The product shortens only those passes that have a stream with a low buffer. Leaving streams out was not built: it gains little, and collapses with a limit that is too low.
**2.8% of the turns are late in every row,** because a message of about 300 tokens takes six cores over 300 ms. An edge's links alone need 254-283 ms for 256 tokens.

### Single changes

On a machine whose other jobs changed a pass by up to two times within minutes.

| Change | Measurement | Result |
| --- | --- | --- |
| **Merged prompts** | `benchmarks.granite.arrivals`, 6 cores, 2.5 turns/s, alternating | Passes of 34, 28, **44** and 32 ms against 45, 34, 33 and 34: within the noise. The median first token takes 73-101 ms against 60-68 |
| **A batch's largest expert job starts first** | A prefill of 256 on 6 cores, six alternating runs | 163 ms (157-177) against 170 (163-179); spinning 104 core-ms against 156. No change for 20 streams |
| Attention slices of 1.5 ms instead of 0.28, to keep a prefix in L2 | The same arrivals, two disturbed runs | No gain |
| Two or three cohorts on an edge, to fill its waits | Three 4-core edges with 2-4 streams each, rotating every 2.5 s for 70 s | Passes of 86-98 ms against 87-97, for 1.4-2 times the CPU per token |

An edge's pass is mostly a floor of 40-60 ms of round trips and about 1.5 ms of serial work per layer, so neither its idle cores nor more cohorts shorten it. Better drafts were not tried again.

On an idle `granite-metro.toml`, 31 new conversations whose home had their system prompt of 2,116 tokens got their first token after 119-200 ms. The 8 on a home without it waited 1.4-3.5 s.
Three bursts of 16 had no failure. In six bursts of 16 unrelated prompts on a busy machine, 1-9 were refused, and a stated queue was 0.9-1.6 times the time that the admitted ones took.
In three of them, no refusal stated a queue; the one that was read named KV memory.

The bad second step did not repeat in one search on `granite-metro.toml`, but that had only 25 turns and missed the SLO at both loads.

**The capacity was not measured again.** Six runs of the whole metro on an idle machine, three of them controls, were each stopped by a timeout of 420 s that I had set too low, before
they reported. On the shared machine, 3673ff9 with 3-core edges needed 166 s for its histories alone, and was 11% good with passes of 165-175 ms. The model above predicts about 90% on time,
so the target of 95% is probably still missed.

## Without VNNI

Six more runs of the metro at 0cbcfc0, on two otherwise idle 32-core virtual machines. Both turned out to be Zen 3, which has only AVX2. So was a third, on which I ran nothing,
and the second round therefore remains unmeasured on Zen 5.

**At 10 per core it is overloaded.** The histories took 353-397 s to load, and 10-22% of the first 23-206 turns were good. My timeout of 480 s again ended all three runs before their
reports. Two of them had the variants below. Allow 900 s for a run on such a machine.

**No tested load met the SLO there.** One window of 120 s each, with one seed. A temporary patch recorded each token's time at the home and at the client. No history had a violation; 11 replies of the
last two rows were compared with the reference, and the first run's comparison was stopped by the timeout.

| Build | Per core | Turns | Good | On time | At the cloud node | Its pass, ms | The host's CPU wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Unchanged | 3 | 167 | 63.5% | 55.1% | 69% | 70 | 344, both steps |
| The same search's second step | 1.5 | 94 | 78.7% | 72.3% | | | |
| The cloud node reports 1.6 times its time per token | 3 | 167 | 70.7% | 56.9% | 61% | 69 | 100 |
| 2.2 times, and edges prefill in chunks of 48 rows | 3 | 167 | 84.4% | 76.6% | 57% | 41 | 4 |

- **Prefill arithmetic is the limit, not the load or the links.** A first pass of 160-180 rows took 570-650 ms on the cloud node, against 153 ms for 256 rows on Zen 5. So a prompt of over about 64 new tokens
  misses 300 ms. In the three runs at 3 per core, 24, 25 and 19 of the 26 such prompts did. They are 16% of the turns, so no choice of homes can reach 95%.
- **Neither variant was kept.** The order of the rows is also that of the host's interference, so they show nothing about the variants. Smaller chunks cannot help an edge that spends 50 of 600 ms on its links.
- In each of the first two runs at 3 per core, at least three turns were late only at the client, by 2-17 ms, with a token that the home had produced over 0.1 s before its deadline. The pacer releases
  such a token 20-60 ms before it, which a stalled host exceeds.
- The second step, at half the load, was better than the first, so the step with 9 good turns of 47 again did not repeat. Its 19% resemble these overloaded runs and the shared
  machine's 11%. Another job on its CPUs would explain it, but nothing recorded shows one.
