# Calibration of the synthetic models

## Problem

Capacity is measured on a synthetic model, so that model must not flatter placement or speculation.
The five hottest experts of a layer must take 28-32% of its calls, at least 60 experts must be used,
two of the five must change with the topic, and a draft from the hottest quarter of the experts must
pick the true token at most half of the time.

```sh
python -m benchmarks.synthetic_calibration --dialogues 6 --turns 4 synthetic-small down_gain=0.5
```

Dialogues have the standard workload's topics and mean lengths, with the model's own replies.

## The draft check depends on the draft

A draft can reroute a call to a hot expert, or skip it. On random text with the true KV cache:

| `down_gain` | 0.3 | 0.5 | 0.8 | 1.2 | 2 |
| --- | --- | --- | --- | --- | --- |
| Agreement, rerouting | 65% | 37% | 26% | 16% | 17% |
| Agreement, skipping | 71% | 46% | 35% | 21% | 20% |

Skipping is always better, so the check takes the better of the two. This table suggested that 0.5
was enough. That was wrong: on the model's own replies, 0.5 gave 54%.

## Options

| Model | `down_gain` | `router_skew` | Dialogues x turns | Draft | Top five | Fewest used | Changed by topic |
| --- | --- | --- | --- | --- | --- | --- | --- |
| small | 0.5 | 0.225 | 6 x 4 | 54.0% | 27.1% | 62 | 3.58 |
| small | 0.6 | 0.18 | 6 x 4 | 42.9% | 23.9% | 62 | 3.65 |
| small | 0.8 | 0.2 | 6 x 4 | 33.1% | 23.5% | 62 | 3.33 |
| small, `output_gain` 0.6 | 0.8 | 0.12 | 6 x 4 | 50.3% | 26.4% | 64 | 3.88 |
| small | 0.8 | 0.28 | 8 x 8 | 31.4% | 27.6% | 62 | 2.86 |
| small | 1.0 | 0.31 | 8 x 8 | 28.6% | 29.3% | 61 | 2.34 |
| small | 0.7 | 0.285 | 16 x 12 | 37.7% | 28.5% | 62 | 2.74 |
| **small** | **0.7** | **0.3** | 16 x 12 | 36.0% | 29.3% | 63 | 2.66 |
| large | 0.8 | 0.28 | 8 x 8 | 30.3% | 27.0% | 63 | 2.63 |
| **large** | **0.7** | **0.3** | 8 x 8 | 38.0% | 28.7% | 63 | 2.56 |

Stronger experts weaken the draft but flatten the routing. The bias restores the skew, but makes the
hot experts depend less on the topic. The chosen values leave a margin on all three.

With them, replacing the first turn changed 100 of 100 replies at 4,000 tokens on the small model and
40 of 40 on the large one, and the digest at 32,000 tokens on both. 100 of 100 and 39 of 40 replies
stopped within 256 tokens. No 16-character sequence repeated within any of eight 1,000-token greedy
replies of either model.

Golden replies freeze the calibrated models at the commit tagged `baseline`.
