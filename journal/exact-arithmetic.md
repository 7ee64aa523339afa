# Exact arithmetic

## Problem

A reply must have the same bits for every batch, chunk size and expert site, which rules out float
reductions. The same arithmetic must be cheap under VNNI, and keep Granite at 97% top-1 agreement
with float32 and within 2% of its perplexity. docs/model.md has the specification.

## Result

Granite, teacher-forced on replies that float32 transformers generated:

```sh
python -m benchmarks.record_float32_replies ibm-granite/granite-3.1-1b-a400m-instruct f.json --greedy
python -m benchmarks.model_accuracy ibm-granite/granite-3.1-1b-a400m-instruct f.json
```

| Replies | Prompt | Reply tokens | Top-1 agreement | Perplexity, int8 / float32 |
| --- | --- | --- | --- | --- |
| `--greedy` | one sentence | 2,184 | 97.25% | 1.3716 / 1.3682 (+0.25%) |
| `--greedy` | 8,036 tokens | 2,000 | 98.05% | 1.2504 / 1.2457 (+0.37%) |
| temperature 1, `--seed 0` | one sentence | 2,000 | 96.70% | 2.6234 / 2.5970 (+1.02%) |
| temperature 1, `--seed 1` | one sentence | 2,000 | 96.25% | 3.0437 / 3.0126 (+1.03%) |
| temperature 1, `--seed 1` | 8,036 tokens | 2,240 | 96.07% | 11.4170 / 11.3446 (+0.64%) |

Perplexity is within 2% everywhere. **Agreement reaches 97% on greedy replies and misses it on sampled
ones**, whose flatter distributions have more near ties. The standard error of each agreement is
about 0.4 points, so the first row passes by less than its noise. A third of one long greedy reply
repeats itself, which makes that row easier.

The seed 0 row ran on NumPy and on the kernels, with identical figures. To save time, the other rows
took their hidden states from the kernels.

## Wrong guess: int16 scores

The first version saturated scores to int16, a range of 355 nats, so that the softmax could run 32
lanes wide. Granite scored **77.60%** and +51% perplexity (seed 0).

The first suspect was the folding of norm weights, some of which are near zero on outlier channels.
But unquantized norm inputs still gave 82.6%, and in a float simulation no single rounding cost more
than 2 points. That left the integer softmax: the row maxima of one KV head of layer 0 are 57,795 to
285,077, up to 3,000 nats, while no later layer passed 3,300. int32 scores alone gave 96.70%. The
kernels keep their int16 loop and subtract an offset for rows outside its range, which is exact.

## Where the remaining error is

A throwaway float32 simulation rounded one kind of tensor at a time (360 tokens):

| Rounded to int8 | KL divergence, rotation folded into weights | Rotation after the norm weight, at run time |
| --- | --- | --- |
| Normalized inputs | 0.0018 | 0.0018 (0.0028 in groups of 64 channels) |
| Query, key and value weights | 0.0016 | 0.0016 |
| Gate, up and router weights | 0.0020 | 0.0013 |
| Output projection weights | 0.0007 | 0.0005 |
| Down weights | 0.0009 | 0.0014 |
| Output head | 0.0001 | 0.0001 |
| Queries and keys | 0.0016 | |
| Values | 0.0010 | |
| Attention outputs | 0.0011 | |
| Expert activations | 0.0008 | |

No source dominates. With every rounding on (480 tokens; each "+" row adds to the row named):

| Variant | Mean total variation from float32 |
| --- | --- |
| A. Folded rotation (chosen) | 0.0237 |
| A + equalized query and key channels | 0.0232 |
| B. Run-time rotation | 0.0224 |
| C. B + rotation across attention heads | 0.0218 |
| C + float32 router weights | 0.0224 |
| C + full-width expert rotation and equalized channels | 0.0214 |

All of them together remove a tenth of the error, and need three more transforms in the kernels, so
the folded rotation stayed. Not tried: calibrated weight rounding (GPTQ), and 16-bit activations,
which would halve GEMM throughput. Those are the next steps toward 97% on sampled replies.

## Decided without a measurement

- **15-bit attention weights.** At 8 bits, a token below 1/510 of the largest weight counts for
  nothing, which at 8,000 tokens can be most of the context. 8 bits were not run on Granite.
- **Value scales as logarithms.** The numerator has its own maximum, so a sink token with a small
  value does not use up the weights' range. It costs a second table lookup per score.
- **No intermediate converted file.** A layer converts in 0.6 s, so the packed file is the only one,
  and the NumPy backend converts from the checkpoint, which also checks the packing.

## Speed of the NumPy reference

A 3,600-token prefill of `synthetic-small` took 25 s, 14 s of it in the operating system: glibc
returned every temporary array and faulted it in again. Raising malloc's thresholds gave 13 s.

`reference --backend numpy --verify` of a 32,000-token dialogue, on 16 cores with a load average of
15 to 70, so that wall times are not comparable:

| Smallest attention tile | Threads | CPU time | Wall time |
| --- | --- | --- | --- |
| 4 queries | 4 | 1,156 s | 17 min |
| 16 queries (chosen) | 8 | 928 s | 10 min |

Both runs equalled the kernels. The second kept only 1.5 cores busy; how much of that is the load
and how much the GIL was not measured.
