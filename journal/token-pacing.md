# Pacing at the entry node

## Problem

On 43 sites ([full-size.md](full-size.md)), 20% of the turns had slow gaps at 80 dialogues per core, and 87% at 145.
The home paced, so the relay's jitter went straight into the gaps, and each tick was a write to up to 128 peers. The
median turn's slowest tenth was 132 ms, against a limit of 150.

## Choosing the rule

`python -m benchmarks.pacing` replays modelled passes (log-normal, 3% with a stall, 2.3 tokens each, shorter and with more
drafts while the buffer is low) and judges each reply as the SLO does. **It is a model:** the old rule has 6% slow gaps
at 170 ms and 67% at 240, where the real run had 20% and 87%.

The options were searched with a faster copy of that model: 6,000-10,000 replies, passes of 200 ms, a draft in the first pass,
and a 10 ms grid. *h* is the number of tokens held.

| Gap after a release, ms | Slow gaps | Of replies under 100 tokens | On time |
| --- | --- | --- | --- |
| At the home: 125, or 62.5 above 9.6 tokens | 23.3% | 30.9% | 3.3% |
| 110 | 16.1% | 23.6% | 5.3% |
| 120 | 13.7% | 22.3% | 2.0% |
| 130 | 23.4% | 33.9% | 0.9% |
| 140 | 60.1% | 63.3% | 0.5% |
| 130 - 3*h*, at least 100 | 10.5% | 18.4% | 3.1% |
| 140 - 15*h*, at least 100 | 18.8% | 24.2% | 14.8% |
| **130 - 3*h*, but never later than the on-time deadline** | 11.0% | 19.5% | 14.8% |
| The same, adapted to the reply's own mean gap | 10.5-11.0% | 20.4-21.8% | 15.5% |
| The same, at least 110, and 2.5*h* | 11.0% | 20.3% | 14.6% |

- A constant pace has no good value: a fast one empties the buffer, and a slow one leaves no room for the client's jitter.
- I expected the adaptation to each reply to help most. It gained nothing, so the product has two paces, 112.5 and 125 ms.
- Any pace over 100 ms makes a buffered reply late within a few tokens. The old rule lost most of `on_time_fraction` that way.
- A limit of 6 held tokens had 15.6% slow gaps, 8 had 12.4%, and 14 had 11.6%. The product holds 12.
- Grids of 5 and 10 ms were equal, and 20-25 ms cost a point.
- Sending several tokens per event cannot improve the slowest tenth: with ten or more, it is ten times the mean gap.
- Not built: holding the first token until just before its deadline, which would shorten the first gap. It delays the user to improve a figure.

The product's rule, 4,000 replies, without a first draft:

| Pass, ms | Slow gaps: home, entry | Of short replies | Median slowest tenth, ms | On time | ms per token | Relayed items per token |
| --- | --- | --- | --- | --- | --- | --- |
| 150 | 1.0%, 0.8% | 4.5%, 3.8% | 130, 121 | 18%, 54% | 72.9, 73.0 | 0.93, 0.30 |
| 170 | 5.7%, 2.7% | 16%, 9% | 136, 125 | 8%, 30% | 81.7, 81.7 | 0.95, 0.34 |
| 200 | 28%, 14% | 44%, 30% | 144, 133 | 2%, 8% | 94.0, 93.6 | 0.97, 0.38 |
| 240 | 67%, 38% | 81%, 57% | 157, 143 | 0.2%, 1.3% | 108.4, 107.3 | 0.98, 0.42 |

What remains are buffers that run empty, at the start of a reply or because its mean gap is near the pace. Only shorter passes or more
tokens per pass remove those. Urgent passes below six held tokens instead of four gained two points in the model, which does not charge for them.

## When the home sends

The home needs no reports: it drains a model of each buffer at 115 ms per token. Items off the 250 ms grid, with passes of 200 ms:

| Tokens wait for the grid if the buffer outlasts it by | At once | On a 62.5 ms tick | Slow gaps | On time |
| --- | --- | --- | --- | --- |
| 3 tokens | 20% | | 14.5% | 8.9% |
| 1 token | 12% | | 14.5% | 8.0% |
| **2 tokens, or else a tick by half a token** | 7% | 7% | 14.4% | 8.4% |

A third grid of 500 ms came later, since four nodes per site spread a home's streams over twice as many connections. In the last section's model, with a reserve of six tokens,
items per token fell from 0.34 to 0.25 at passes of 170 ms, and from 0.37 to 0.32 at 210. Slow gaps and replies on time did not change. A reserve of four gave 0.22, for 0.2 points of slow gaps.

At first a home with under eight turns was not paced, as before. On the noisy scenario at a light load, 25% of the turns then had slow gaps at
51 ms per token. The probable cause, not isolated, is that passes of 120-160 ms were the gaps. A home is now paced whenever its passes exceed 80 ms.

## On a cluster

`benchmarks.noisy_run --dialogues-per-core 80`, 70 s windows. Both builds ran at the same time on halves of one 32-core machine, which were
swapped for the second seed. They differ only in the pacing. **That load was far too high for the machine:** 25-37% of the turns were refused.

| Seed | Good: home, entry | Slow gaps, of turns with a first token in time | On time | Median ms per token | CPU ms per token |
| --- | --- | --- | --- | --- | --- |
| 1 | 21%, 25% | 41%, 28% | 0.9%, 4.3% | 114, 113 | 4.65, 4.49 |
| 2 | 32%, 43% | 34%, 12% | 0.2%, 3.8% | 113, 108 | 4.17, 4.16 |
| 3 | 34%, 39% | 37%, 20% | 1.2%, 2.5% | 110, 111 | 3.70, 4.14 |

No run had a violation. The CPU time per token did not fall measurably: these small nodes relay little. [event-loop.md](event-loop.md) has the busiest entry node.

**The cost.** The median gap was 63-125 ms, and is now 112; a fast reply has several tokens per event. Text in mid-reply is about 12 tokens behind the model.

## The on-time deadline, and stalled entry nodes

The deadline once bounded the next release only while the buffer held a token, so one that arrived at an empty buffer could be made 25 ms late. Always applying it raised
slow gaps from 2.7% to 3.4% at passes of 170 ms. **The cause was at the home:** it drained its model of the buffer at 115 ms, while an on-time reply drains at 100, so it
drafted too little for replies whose buffer was in fact empty.

A Numba copy of the model had the present draft sizes, and the fitted stalls of `cpu_steal.py` at the entry node and the client. Cells are percent with slow gaps / on time,
of 6,000 replies; the last column weights seven conditions like a run on 43 sites:

| Rule | 170 ms, 6% steal | 170 ms, 20% | 170 ms, 40% | 210 ms, 6% | 280 ms, 6% | Weighted |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 0.6 / 48 | 3.0 / 18 | 94 / 0 | 2.8 / 13 | 18 / 0 | 5.5 / 37 |
| The deadline always applies, 10 ms earlier | 1.2 / 63 | 3.4 / 34 | 94 / 1 | 3.7 / 22 | 18 / 1 | 6.1 / 49 |
| Instead up to 50 ms earlier, by the buffer; 100 ms gaps from 8 tokens | 1.2 / 64 | 3.2 / 47 | 93 / 4 | 3.6 / 22 | 19 / 1 | 6.0 / 52 |
| + the home drains at 110 ms | 0.9 / 68 | 2.4 / 52 | 92 / 5 | 3.9 / 25 | 17 / 1 | 5.6 / 56 |
| 10 ms earlier, 100 ms gaps, and the home at 104 ms | 0.7 / 73 | 1.9 / 40 | 93 / 2 | 3.1 / 31 | 17 / 2 | 5.4 / 58 |

The product has the third rule, and 105 ms. **The cost** is about 4% more draft rows, 0.7 more urgent passes per turn, and 8% more writes to clients. It was not run on a cluster.

- **No pace helps an entry node that loses 40% of its time.** Even gaps of 62-100 ms left 85% slow. Only sending its clients to another node does.
- Wrong guess: that the home's batches caused the empty buffers. Reserves of four and six tokens changed nothing.
- Giving up the deadline once a reply's gaps near the limit, a gap of 137 ms, and holding 16 tokens each gained nothing.
- Holding the first token until 200 ms gained 0.4 points, and until 230 ms 0.7. It is still not built: it delays the user to improve a figure.
