# Long messages

## Problem

A prefill over 0.26 s lost its peers and got only idle time, so the first token's time jumped there. On 43 sites at 145 dialogues per core,
a long first pass also waited 166 ms before it started, and 867 segments failed in one run.

## What the counters of those runs showed

| Per window of 60 s | 80 per core | 145 per core |
| --- | --- | --- |
| Turns | 32,437 | 42,808 |
| Prompts that were split | 1,301 | **8,491** |
| - and computed again at the home | 42 | 560 |
| Expert and KV traffic, GB | 106 | 157 |

- **Overload split a fifth of all prompts.** Once a home's wait for experts passed 270 ms, the planner took it for a distant cloud, and gave even
  a short prompt to any peer that reported a shorter wait, with a copy of the whole context. The home's last token waited as long as before.
  Busy peers declined, or passed the fixed timeout of 0.8 s. The logs kept only counts, so that division is inferred.
- **The 166 ms are a mean over a few prompts.** A chunk starts late only after the prompt's first 16, as in a rebuild. The medians of messages of 128 to 4,000 tokens
  are explained by the other parts of the pass alone, and a later run with faster machines had 4-20 ms.

## Changes

1. Only a home whose *forecast* needs peers computes just the last token. Any other splits only if compute makes the prompt late.
2. A prompt that is late anyway gets each peer that saves more time than its copy of the KV takes. A segment has at most 4,096 tokens: a stream
   sends whole layers, and a longer segment completes none until its first 16 chunks have ended.
3. A long message precedes each decode pass that can still keep 80 ms per token. It needs no estimate of a share: its chunks count as due a fixed time
   from now, so a cohort wins as soon as it would be later than that.
4. Segments time out after about a second *without progress*.

Rejected without building it: a larger guaranteed share. A prefill that falls behind its deadlines, for a wrong estimate or a slow peer, then stops decode until it has caught up.

## Result

`python -m benchmarks.long_messages` on six one-core Zen 5 nodes at 80 dialogues per core (55% CPU), both builds side by side, one run. Seconds to the first token, lowest to highest, of 3-6 messages:

| Tokens | Before: idle | Loaded | After: idle | Loaded |
| --- | --- | --- | --- | --- |
| 1,000 | 0.10-0.18 | 0.14-0.18 | 0.11-0.19 | 0.14-0.18 |
| 2,000 | 0.14-0.16 | 0.18-0.22 | 0.15-0.20 | 0.17-0.22 |
| 4,000 | 0.20-0.21 | 0.26-0.29 | 0.20-0.23 | 0.22-0.30 |
| 8,000 | 0.79-0.84 | 1.17-2.05 | 0.49-1.27 | 0.62-0.99 |
| 16,000 | 2.9-4.0 | 4.9-6.2 | 1.19-1.27 | 1.55-1.72 |
| Other turns good | | 97.2% | | 98.2% |

None was refused. Changes 2 and 3 were measured only together.

On 43 sites at 145 per core, 0.7% of the prompts were split afterwards, and 8 of those 612 failed. The build has other changes too. At 110 per core:

| Message, tokens up to | 250 | 1,000 | 2,000 | 4,000 | 8,000 |
| --- | --- | --- | --- | --- | --- |
| Median first token, ms | 146 | 175 | 198 | 229 | 314 |
| Over 300 ms, % | 1.5 | 3.2 | 5.8 | 15 | 56 |

Messages over 1,000 tokens now cost half a point of good turns. Not tried: chunks of fewer rows, which would shorten a long pass's 12 ms of extra link time and 8 of attention.

## Four nodes per site

81,000 turns that stayed at their home, on 16 sites of four 8-core VMs at 145 per core. *Work* is `TurnCosts`' estimate in core-seconds; a home splits from about 1.15.

| Work, up to | 0.05 | 0.2 | 0.5 | 0.7 | 1.1 | 1.8 | 3.5 | More |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Median time in the engine, ms | 122-130 | 148-170 | 172-192 | 206-215 | 221-270 | 256-286 | 316-373 | 428-819 |
| Late, % | 2 | 2-3 | 3-7 | 10-14 | 20-31 | 40-58 | 74-92 | 96-100 |
| Points of all turns | 1.34 | 0.38 | 0.19 | 0.10 | 0.17 | 0.24 | 0.28 | 0.09 |

Unsplit, a prompt takes 148 ms plus 119 per core-second, so compute does not hide wholly behind the wait for experts, as the planner assumes. A split costs 35 ms with one sibling and over 100 with
three: mirrors are now at other sites, so each sibling gets 5-17 MB of context through the tunnel. By that fit, splitting from 0.7 would gain 0.1 points for 4% more bytes, so the planner was left alone.

**At 60% of the capacity** of three 2-core sites (`benchmarks.long_messages --dialogues-per-core 90`, one run), none of 54 messages was refused, and 99.1% of the other turns were good:

| Tokens | 1,000 | 2,000 | 4,000 | 8,000 | 16,000 |
| --- | --- | --- | --- | --- | --- |
| Idle, median of three, s | 0.19 | 0.20 | 0.24 | 0.45 | 2.06 |
| Loaded, slowest of 10 or 11 | 0.19 | 0.23 | 0.28 | 1.16 | 4.40 |

## A push notification

`benchmarks.overload --workload benchmarks/workloads/push.toml` on the same sites, one run each:

| Dialogues per core | The last woken user is served after | CPU use | Admitted turns with slow gaps | Afterwards |
| --- | --- | --- | --- | --- |
| 90 | 42 s | 65% over the run | 2% of all | No refusals from 45 s on. 86-95% good for another minute, mostly for turns held up by a refused predecessor |
| 120 | 132 s | 72% | 1.7% of all | The backlog lasted to the end of the run |

**The CPUs are not full, and recovery takes over 30 s.** Retries are admitted only up to a load of 0.9, which is 72% utilization, and 10-40% of first attempts are still refused meanwhile.
Turns that are already late could fill the idle time in cohorts of the lowest priority. That was not built: peers would need that priority for their expert calls too.
