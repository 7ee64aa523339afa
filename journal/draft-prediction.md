# Predicting draft tokens

## Problem

The [first drafter](speculative-decoding.md) needed about 8 draft rows for the 2.4 tokens per pass
that 10 remote waits per token require. A saturated node affords one or two.

## Where the error is

We recorded the normalised final hidden states of 119,088 reply tokens of synthetic-small, in 71
dialogues with the standard workload's lengths, most after 1,500-8,000 tokens of history. The mean
state per input token leaves a variance of 0.53. The covariance of two such residuals in one dialogue:

| Distance in positions | 1 | 16-23 | 128-191 | 512-1,023 | 1,024-2,047 | Over 4,095 |
| --- | --- | --- | --- | --- | --- | --- |
| Different input tokens | 0.08 | 0.08 | 0.08 | 0.07 | 0.04 | 0.02 |
| The same input token | 0.33 | 0.27 | 0.26 | 0.19 | 0.11 | 0.03 |

Half of the error belongs to the pair of dialogue and token, and lasts for several turns. The guess
that the parent's residual or a longer n-gram would help was wrong: distance 1 is no better than
128, and a matching second token adds about 0.02.

## Predictors

Offline, with scratch scripts, on 24 held-out dialogues (39,703 tokens):

| Predictor | Squared error | Ranked first | In the top 4 |
| --- | --- | --- | --- |
| Mean per token, plus the turn's mean residual (the first drafter) | 0.470 | 46.2% | 78.8% |
| Plus a Kalman filter per token, reset at each turn | 0.364 | 52.8% | 84.0% |
| **The same, retained across turns** | 0.336 | **54.6%** | 85.6% |
| One filter with the full covariance between tokens | 0.336 | 54.5% | 85.5% |
| The chosen one, plus earlier errors weighted by rotary phase | 0.335 | 54.7% | 85.6% |
| Plus a node-wide regression per token on the dialogue's mean residual | 0.325 | 55.1% | 86.2% |
| Plus a node-wide regression per token on the context's token frequencies | 0.322 | 55.3% | 86.3% |

The regressions would read and write 36 KB per row for under one point. In an earlier, in-sample
comparison, a Gaussian process with a rotary kernel over a token's last 8 samples gave 54.2% against
the filter's 54.4%, and halving or doubling the drift distance changed 0.1 point.

The filter works on the logits of the 96 sampleable tokens, not on hidden states, so a draft token
needs no matrix product. Its state is 19 KiB per dialogue, in an LRU cache of 16 MiB per core. The
squared error ranges from 0.22 in long dialogues to 0.41 in short ones, so the softmax scale comes
from each dialogue's measured error instead of a constant.

## Tokens per pass

`python -m benchmarks.draft_trees --thresholds 0.63 0.44 0.28 0.2 0.15 0.07`: the engine's kernels,
16,562 tokens. The first drafter is approximated by the same code without the filters and the reuse
of rejected rows, at its own residual rate and other thresholds.

| Threshold | Draft rows | Tokens | First drafter: draft rows | Tokens |
| --- | --- | --- | --- | --- |
| 0.63 | 0.54 | 1.43 | 0.44 | 1.32 |
| 0.44 | 1.03 | 1.69 | 0.79 | 1.48 |
| 0.28 | 1.96 | 2.05 | 1.68 | 1.74 |
| 0.20 | 3.02 | 2.35 | 3.11 | 2.00 |
| 0.15 | 4.29 | 2.63 | | |
| 0.07 | 10.45 | 3.43 | 9.35 | 2.55 |

Acceptance is within about 0.04 of the predicted probability in every bin. At threshold 0.44,
`--seed 2` gives 1.00 rows and 1.67 tokens. Greedy sampling has no noise to exploit: 0.35 rows and
1.23 tokens (`--temperature 0 --dialogues 4`).

Single changes, as draft rows and tokens, with a softmax scale of 2.15 instead of the final 2.2:

| Variant | Threshold 0.4 | Threshold 0.13 |
| --- | --- | --- |
| Complete | 1.14, 1.743 | 4.92, 2.728 |
| Residuals reset at each turn | 1.01, 1.664 | 4.53, 2.609 |
| No reuse of rejected rows | 1.12, 1.732 | 4.61, 2.635 |

A rejected row with the right token and position but a wrong ancestor samples the true token 79% of
the time, so the next draft uses its logits, as in Jacobi decoding. That helps only deep trees.

On a cluster (`python -m benchmarks.speculation --history-tokens 4000 --reply-tokens 350 --streams 3
--rounds 1`, one run, all nodes on two cores), `auto` used 9.9 draft rows for 3.66 tokens per pass:
6.5 waits and 25 ms per token, against 20.9 and 69 ms with `off`. Replies equalled the reference.

## CPU time

Microseconds with warm caches; ranges over three alternating runs of a scratch loop.

| Step | Before | After |
| --- | --- | --- |
| Sample a row (unchanged) | 0.33-0.52 | 0.33-0.62 |
| Learn from a row, including a second computation of its logits | 0.56-0.95 | 0.23-0.39 |
| Score a token's successors | 1.7-2.7 | 0.24-0.43 |
| Prepare a later turn's draft | 24-27 | 2.1-3.9 |

About 1 µs per row remains, so sharing the logits with sampling was not worth the coupling.

## Token frequencies

The filters start each dialogue's first reply on a node from nothing: after a move, at a mirror, and in most turns of a short load test. That is also where the
jitter buffer is empty. The regression that was rejected above costs 36 KB per row, but needs only to run twice per reply: a prediction for all 96 tokens before it, and
one step of recursive least squares after it, toward what the dialogue's filters have learned meanwhile.

Offline, online in time order, on 310,000 reply tokens of 311 dialogues; the last half is scored. Ranked first, in percent:

| Predictor | All | First reply | Its first 30 tokens | Context under 500 | Over 2,000 |
| --- | --- | --- | --- | --- | --- |
| Filters alone | 55.9 | 53.4 | 46.3 | 44.3 | 59.0 |
| Plus frequencies | 56.7 | 54.6 | 51.8 | 43.2 | 59.9 |
| Plus their square roots | 56.9 | 55.2 | 52.3 | 44.6 | 60.0 |
| **The same, with 400 uniform tokens added to each context** | **57.2** | **55.7** | **53.4** | **46.1** | **60.2** |
| Much the same, predicted again every 128 tokens | 57.2 | 55.8 | 53.6 | 46.1 | 60.2 |

Frequencies over the last 300 or 1,000 tokens, and the context's length, added nothing. Two samples of one token, 5-20 positions apart, differ by a variance of 0.16-0.20 each in contexts
over 2,000, and the error there is 0.24. So no predictor that ignores the position can gain much more. Like the means, the weights are shared between tenants, and hold no token sequence.

**With trees the gain is smaller,** probably because rejected rows already feed the filters. `benchmarks.draft_trees --thresholds 0.25 --warmup-dialogues 100 --dialogues 50 --turns 2`
went from 2.00 draft rows and 2.015 tokens per pass to 2.16 and 2.083. At equal rows that is 1.2% more tokens, or at equal tokens 3% fewer rows.

## Pruning rows in mid-pass: not built

A regression on the parent's hidden state after 6, 12 and 18 of the 24 layers ranks the true token
first 56.3%, 60.9% and 70.1% of the time, against 54.3%. The information arrives too late. In a
Gaussian simulation with those errors and the cost of two draft rows, pruning at layer 12 gained 1.0%
in tokens per pass, and pruning at all three gained 1.6%, before the cost of compacting a batch.

## Large vocabularies

Offline on 6,583 reply tokens of Granite at temperature 0.7, in eight three-turn dialogues. Accepted
first draft tokens per pass, at equal numbers of rows:

| Predictor | 0.25 rows | 0.5 | 1 | 2 |
| --- | --- | --- | --- | --- |
| **All earlier matches vote, weighted by length** | 0.213 | 0.308 | 0.370 | 0.413 |
| Plus the true sampling noise | 0.212 | 0.308 | 0.370 | 0.413 |
| Plus the top 8 logits at each match | 0.215 | 0.314 | 0.378 | 0.431 |
| Plus a successor table from the other seven dialogues | 0.214 | 0.306 | 0.384 | 0.447 |

The noise, which is decisive on the synthetic model, gains nothing here. A node-wide table would
improve with more text than this test had, but a tenant could probe it through token timing for
another tenant's n-grams, so it would have to be per tenant. It was not built. The small-vocabulary
means are shared between tenants: each averages up to 1,024 rows and stores no token sequence.

Chains, as draft rows and tokens per pass. The constants were chosen on this text.

| Prompt lookup | Threshold 0.55 | 0.3 | 0.15 |
| --- | --- | --- | --- |
| Before: the latest match of up to 3 tokens | 0.20, 1.14 | 0.42, 1.24 | 1.04, 1.36 |
| The latest match of up to 16 tokens | 0.21, 1.17 | 0.51, 1.29 | 1.16, 1.41 |
| **Voting** | 0.28, 1.22 | 0.68, 1.36 | 1.21, 1.43 |

Branching added nothing above a threshold of 0.3. A draft token costs about 15 µs in a context of
6,000 tokens. The gain in time on Granite was not measured.
