# Bytes and packets per token

## Problem

A token cost 14 KB, links' queues took 17-40 ms of a pass, and a packet cost a real machine's tunnel about 80 µs.

A token is 2.3 rows: 1.85 of decode and its drafts, and 0.45 of prefill. A row is sent 1.02 times per layer, as 80 bytes out and 141 back. That makes 12.4 KB.
The rest is the KV of parallel prefill, headers and copies. Replies must stay exact, so no value may be rounded.

## Options

Bits are per partial sum, on 600 tokens of text in frames of 40 rows.

| Option | Result |
| --- | --- |
| One width per frame, as before | 17.67 bits |
| **One width per row** | 16.72 bits, and 0.13 for the width: 4.6% of the responses |
| One width per 16 values | 16.42, and at least 0.2 for the widths. Not built |
| An entropy coder | At best 15.93, with scalar code under the lock. Not built |
| Subtracting each channel's mean | 15.89 against 15.93. Nothing |
| Coding the int8 inputs | They have 7.7 bits of entropy. Nothing |
| **Sending only a row's used calls** | 6 bytes per call instead of 12 per row: about 5% of the requests |
| **Segments at the home's own site** | Their KV, most of the 9% of real machines' bytes that were neither requests nor responses, crosses no link ([parallel-prefill.md](parallel-prefill.md)) |
| Keeping experts that are chosen together at one site | 1.277 sends per row of a two-site layer on the fitted topics, but 1.311 on others, against 1.318 for a split by popularity. Not built |

With equal prompts and one placement on five sites, the two format changes took a row from 5,860 to 5,574 bytes in frames of 60 rows, and from 5,833 to
5,490 in frames of 256: 5-6%. Responses are within 6% of their entropy.
What remains is rejected drafts, 35% of the rows, which buy 2.3 tokens per pass. They already
fall as a link fills.

## Packets

On the expert connections of the noisy scenario, a socket write is 1.01 data segments and 0.29 pure acknowledgements. Linux acknowledges every second
frame that it reads without a write in between, and a frame is already one packet. So only fewer frames would give fewer packets, and **these changes add some:**
two candidates 0-10%, by sharing fewer writes, and copies 2%. Eight cohorts send twice the decode frames of four. The first pass's draft saves 3%.

On 129 machines, urgent passes were 2.6% of the passes but an estimated third of the frames, and only 12 ms faster than a cohort. With eight
cohorts a new reply would wait about 11 ms for the next one. Replacing urgent passes by that is the next thing to measure; it needs a run large enough to resolve slow gaps.
On slower cores, urgent passes were 35 ms faster than eight cohorts, so it may not pay.

The emulator's fixed share of a link was left as it is. For Poisson arrivals it overstates a shared link's queue by the site's node count.
