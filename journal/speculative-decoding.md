# Exact speculative decoding

## Problem

Placement leaves about 20 remote waits per token. Only a pass that yields several tokens goes lower.
Sampling noise is a function of seed and position, so a drafter can use the true noise, and
verification is a comparison of token ids.

## Drafters

`python benchmarks/draft_acceptance.py`, then with `--temperature 0`, then with `--model
ibm-granite/granite-3.1-1b-a400m-instruct --dialogues 4 --reply-tokens 120 --temperature 0.7`.
The share of tokens that a drafter ranks first (4,500 synthetic and 1,021 Granite tokens; a quarter
of them for the expert rows):

| Drafter | synthetic-small | (in its top 4) | Greedy | Granite | Cost per draft token |
| --- | --- | --- | --- | --- | --- |
| Noise alone | 27.8% | 54.6% | 0% | 0.1% | One noise vector |
| Mean logits per previous token | 39.9% | 72.1% | 20.3% | 17.3% | One softmax |
| The same, plus the sequence's mean error | **44.1%** | 76.5% | 25.3% | 17.8% | One softmax |
| Prompt lookup | 5.1% | | 20.5% | 22.3% | One scan of the context |
| Prompt lookup, where 3 tokens match | 9.9% | | 27.0% | **60.7%** | |
| Hottest 25% of the experts | 37.5% | 70.0% | 20.2% | 17.3% | One local pass |
| Hottest 50% | 42.0% | 73.8% | 26.4% | 53.3% | One local pass |
| Hottest 75% | 62.5% | 89.3% | 55.8% | 75.7% | One local pass |

The expert rows are optimistic: they attend to the whole true KV, so a short window was not tried.
An edge site holds 25% of the experts, and that drafter loses to the table. Low-bit copies were not
measured because they do not fit: five sites of 384 slots have 77 spare each, or 0.4 bit per weight.

Built: the table for vocabularies up to 1,024 tokens, and prompt lookup above that. The table is
learned online and shared by a node's sequences. [Both were later improved](draft-prediction.md).

## Trees

A chain accepted at 44% yields at most 1.8 tokens per pass, and a pass of several rows waits at
nearly all 24 layers, so 10 waits need branches. With the noise known, the table's softmax is well
calibrated: at scale 1.1, candidates above 0.75 averaged 0.87 and were accepted 89% of the time
(1.2: 0.88 and 85%). So a draft is every path above one probability threshold, which the node varies.

Trees need no attention mask. Rows are in preorder, and each branch rewrites its KV before it
attends; the accepted path is rewritten after sampling. Both cost one QKV projection per row and layer.

## Results

`python -m benchmarks.speculation --history-tokens 2000 --reply-tokens 100 --streams 5 30 --policies
auto off always`, on `one-metro.toml`. Ranges are over three alternating runs. Other jobs shared the
cores (load average 40-50), so times are inflated, and the thresholds react to that. Replies and
digests were identical under all policies.

| Streams | Policy | Drafts per pass | Accepted | Tokens per pass | Waits per token | ms per token | Slowest tenth, ms | Within gap SLO | CPU ms per token |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | `off` | 0.0 | 0% | 1.00 | 18.6-20.9 | 77-86 | 91-97 | 100% | 14.2-15.5 |
| 5 | `auto` | 3.7-5.1 | 17-23% | 1.78-1.88 | 12.1-12.8 | 50-56 | 102-112 | 100% | 12.7-13.8 |
| 5 | `always` | 14.1-16.2 | 10-11% | 2.53-2.68 | 8.9-9.4 | 38-40 | 109-111 | 100% | 9.3-10.5 |
| 30 | `off` | 0.0 | 0% | 1.00 | 20.6 | 87-97 | 101-124 | 100% | 6.7-6.8 |
| 30 | `auto` | 1.7-2.1 | 32-34% | 1.57-1.66 | 13.5-13.9 | 61-67 | 116-123 | 100% | 5.2-5.4 |
| 30 | `always` | 3.2-4.5 | 23-28% | 1.88-2.02 | 11.5-12.3 | 51-58 | 111-141 | 63-100% | 4.6-5.1 |

CPU time per token falls although most drafts are rejected, because frames and wake-ups dominate at
these loads. That will not hold at saturation, where a draft row costs an estimated 0.7 of a normal
one; `always` keeps only drafts above that probability there, and `auto` stops at 60% utilization.
**SLO capacity was not measured with either.** `auto` misses the aim of 10 waits.

## What failed

The first rule considered only utilization, as `always` still does. With 40 streams, passes grew to
151-236 ms, and 0-12% of the streams met the gap SLO, against 33% without speculation: the slowest
tenth of the gaps follows the pass time, not the mean per token. Raising the threshold between 100
and 130 ms per pass gave 10.9-11.5 waits with 5 streams, but one of the five missed the SLO in both
runs. `auto` now raises it between 60 and 120 ms.

Prompt lookup gained no time on Granite: 1.14 tokens per pass, 47% acceptance, and 81 ms per token
against 80 (one run of one stream on `granite-metro.toml` with `home_selection = "nearest"`,
`--policies always off --messages "Write a Python function for binary search." "Rewrite it with type
hints."`). Those sites hold two thirds of the experts, so a resident-expert drafter is the next one
to build for real checkpoints.

## Under load, with the second drafter

The results above predate [the second drafter](draft-prediction.md) and the
[long jitter buffer](batching.md#fewer-cohorts-more-drafts-and-a-longer-buffer). A paced home no longer
raises its threshold for long passes. It rises from 0.09 to 0.35 with utilization or congestion, and falls
for a sequence whose buffer is low, the more so the shorter its context.

On an idle `one-metro.toml`, `auto` gave 6.5 waits per token against 20.9 for `off`. On
`two-metros.toml` at 80 per core (Zen 4, two runs), a token had 0.88-0.94 draft rows, of which 51-52% were
accepted: 1.9 tokens per pass and 11.1-11.2 waits per token. **That misses the aim of 10.**

Rejected rows are then 30% of all decode rows. That is not a net cost: those passes take 140-180 ms, so
without drafts a stream would miss the gap SLO, and shorter passes need more cohorts. Capacity with
speculation off was not measured at this size.

## On an idle Zen 5 machine

Commit 1dfb0a1, `python -m benchmarks.speculation --seed 104857`. Ranges are over three alternating
runs. All 45 dialogues equalled the reference, and every stream met the gap SLO.

| Streams | Policy | Tokens per pass | Waits per token | ms per token | Slowest tenth, ms | CPU ms per token |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | `off` | 1.00 | 20.6-20.9 | 75-80 | 83-90 | 11.6-16.1 |
| 5 | `auto` | 2.78-2.90 | 8.2-8.5 | 31-35 | 92-99 | 8.2-10.0 |
| 40 | `off` | 1.00 | 20.5-20.6 | 78-80 | 120-127 | 5.0-5.3 |
| 40 | `auto` | 2.35-2.40 | 9.75-9.95 | 38-40 | 102-109 | 3.3-3.4 |

`auto` meets the aim of 10 waits here. [Near capacity](capacity-on-vms.md) it has 10.9.

At cd420c9, with `--seed 511061`, `auto` had 7.0-7.3 waits per token with 5 streams and 9.2-9.3 with 40.
[Without speculation](policy-comparison.md#trade-offs-at-145-per-core), two metros are 20-42% good at 145 per
core, and a token costs more CPU time. So speculation has no cost in capacity; capacity depends on it.
