# How large a reply's drafts are

## Problem

On [43 sites](43-sites.md) at 80 dialogues per core, 27% of the turns had slow gaps. Homes with passes of 300-400 ms yielded 2.3 tokens per
pass, as fast homes did, although they had idle CPUs. A slow network counted as congestion, which *raised* the threshold. Only urgent passes drafted
deeply, and their limit was reached as soon as most buffers were low. Those passes were 3.7% of all, but a third of the decode frames.

## The first rule

A tree with the threshold *p* has about 0.63 / *p* rows and yields 1 + 0.82 ln(1 / *p*) tokens ([draft-prediction.md](draft-prediction.md)). A pass should yield what
leaves the jitter buffer meanwhile, plus a fifth of the buffer's shortfall. That gives *p*, down to a floor that rises with utilization and context length.

The options were searched in a model of one reply: Poisson acceptance, log-normal passes, stalls by prefills, and the entry node's pacer. **It is a model,** and it
lets 60% of the old rule's low buffers have an urgent pass, which flatters that rule on slow homes. Cells are slow gaps in percent; rows per token; urgent passes per turn.

| Rule | Passes of 180 ms | 210 | 260 | 330 |
| --- | --- | --- | --- | --- |
| Before | 3.0; 1.57; 2.0 | 5.6; 1.63; 3.5 | 15; 1.93; 18 | 76; 2.20; 48 |
| 15% of the shortfall, floor 0.05, no urgent passes | 3.7; 1.56; 0 | 5.5; 1.70; 0 | 7.9; 2.12; 0 | 20; 3.24; 0 |
| The same, urgent below 1.4 spare tokens | 2.9; 1.58; 1.2 | 4.7; 1.67; 1.5 | 5.5; 2.14; 2.4 | 12; 3.23; 7.0 |
| 25% of the shortfall | 2.7; 1.59; 0.9 | 3.5; 1.70; 1.2 | 4.5; 2.22; 2.0 | 11; 3.30; 6.7 |

**The floor bounds a feedback.** From 80 to 145 per core, a pass grew as about the square root of the decode rows, and the rule's rows per token grow faster than
the pass. Without a floor that loop has a gain near 1. For the same reason selection and admission count at most 2.2 tokens per pass: a home that hides slow passes
behind drafts still has late first tokens.

**Wrong guess: urgent passes could go.** The model said so. On three 4-core sites at 200 per core, deleting them saved 36% of the socket writes and 5% of the CPU time, but
slow gaps rose from 1.1% to 5.5% of the turns (one run each). A new reply waited about 80 ms for a cohort, twice the model's figure, and then behind prefills.

## On 43 sites, at 145 per core

Passes took 223 ms and yielded 2.25 tokens from 4.2 rows. Homes with passes over 260 ms had 3.6-7.3 rows and 2.2-2.6 tokens. Most of them were at 0.5-0.76 utilization, with 26-82 ms of queueing
per pass, because they served a starved sibling's turns and expert calls. So their floor held the drafts back as intended. 32% of the turns with under 500 tokens of context had slow
gaps, against 20% of the others: at a threshold of 0.1 such a reply yields 1.9 tokens, and others 2.5. Its probabilities are well calibrated.

| Tried | Result |
| --- | --- |
| Residuals that drift faster in short contexts, in four variants | Within 2% of the tokens at equal rows |
| Each reply's own tokens per nat, instead of 0.82 (model) | Slow gaps 6.3% to 5.7% at 220 ms, for 5% more rows |
| A floor that is proportional to a short context's cost (model) | No change at 220 ms; 12% to 10% at 260, for 3% more rows |
| A floor of 0.06 instead of 0.085 (model) | 6.3% to 6.0% at 220 ms; 12% to 9.5% at 260, for 4-6% more rows |

None was kept: each only buys gaps with rows, and the busiest links were nearly full.

## Wide trees for low buffers

One threshold for all depths maximizes the *mean* tokens of a pass. A gap fails when a pass yields too *few*, so a reply with an empty buffer wants its first two
tokens far more than its fifth. A row is now worth its probability times its token's value. That value is 1 / `min_probability`, plus a refill value that falls by e for
every 2.2 tokens before it in the buffer. The refill value falls with the row's cost, the node's utilization and its headroom. The first pass is the case of an empty buffer, so its constant went too.

**A model** drew each tree from the drafter's recorded probabilities, and ran the pacer of that time. Passes had a median of 168 ms, and 6% of the homes took 1.3-2.3 times as long. It
charged attention, rows and 4 ms per urgent pass. Each row has 30,000 replies:

| Rule | `min_probability` | Slow gaps | On time | ms per token | Rows per token | Decode CPU, ms per token |
| --- | --- | --- | --- | --- | --- | --- |
| First | 0.25 | 1.62% | 42% | 85.7 | 1.69 | 0.619 |
| First | 0.33 | 2.30% | 33% | 91.8 | 1.51 | 0.585 |
| **Value 30, decay 2** | 0.3 | **1.31%** | 42% | 88.9 | 1.62 | 0.603 |
| Value 15, decay 3 | 0.3 | 1.72% | 43% | 87.7 | 1.61 | 0.607 |
| Value 30, decay 3, a third of it after 20 tokens | 0.3 | 1.67% | 46% | 88.1 | 1.62 | 0.609 |
| The same, and thresholds that fall with the pass and rise with the context | 0.5 | 1.47% | 47% | 87.6 | 1.64 | 0.602 |

At equal CPU time the first rule has about 1.9% and 38%. The wider first draft made 0.1-0.2% more first tokens late. A search over nine constants found nothing clearly better
than these rows, so the one with the fewest was kept.

**On three 2-core sites** at 170 per core, side by side with the control for one run, and with the [new drafter](draft-prediction.md#token-frequencies): urgent passes fell from 2,326 to 1,121, CPU time
from 1.345 to 1.314 ms per token, and 86% of turns were on time instead of 82%. Of 835 turns, 98.0% were good against 98.8%, with 3 slow gaps against 1 and 14 late first tokens against 9; that resolves nothing.
On 64 VMs, among many other changes, a token had 1.69 rows against 1.67, and urgent passes fell by only 9%.
