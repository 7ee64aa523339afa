# Parallel prefill

## Problem

No load passed the SLO, however low. Messages over 512 tokens were 64% good or less, which left
3.4-4.9% of all turns late and contexts over 16,000 under their 80%. A message's attention costs its
length times the context, and a home has two cores. Sampling the standard workload against the
kernels' costs gives the share of turns that need more than the 200 ms left after the network:

| Cores for one prompt | Compute allowed, core-ms | Late at 2.2 ns per position | At 1.5 ns |
| --- | --- | --- | --- |
| 2 | 400 | 3.9% | 2.9% |
| 6 | 1,200 | 1.0% | 0.7% |

A faster kernel alone cannot free enough of the 5% that may miss. More cores can.

## Options

Only the last was built. The others were rejected on the estimates given.

| Split | Why not |
| --- | --- |
| By heads | The default model has one KV head, and every layer would gain a round trip |
| By context, as in ring attention | The exact softmax needs each row's maximum first: two round trips per layer, 48 more waits |
| By layers | A stage needs only its own layers' KV, but a short prompt has too few chunks to fill the pipeline |
| Moving the dialogue to a larger node | There is none: every node of the benchmark has two cores |
| **By segments of the prompt** | |

Each peer takes consecutive tokens through all 24 layers, and calls the experts itself. It needs the
KV before its segment, one layer at a time, and returns its own the same way. The nodes form a
pipeline, so a hop delays the first token once instead of at every layer. The arithmetic is unchanged,
so replies are too.

The price is a copy of the context per peer: 4.3 MB at the mean context, 35 ms at 1 Gbit/s. It is
sent in 400 µs fragments at no more than 85% of the link, so an expert frame waits for at most one.
The planner uses the fewest peers that reach 210 ms, and none if even all of them would pass 270 ms.
After 0.8 s without a first token the home computes the missing part itself.

## Chunks

A prompt used to be one chunk per 256 rows, so a home's cores idled while that chunk waited for its
experts. Interactive prompts are now cut by attention time, 50 ms a chunk, and all chunks finish a
layer before any starts the next. Cutting by rows instead was worse for short contexts, because each
chunk reads the experts' weights again. Shorter prompts go first.

## A distant cloud as a home

`cloud-e` is 17-22 ms from the metros. One row waits there at few layers, but a chunk waits at all 24,
so it could not be a home and 2 of 24 cores were idle. With peers computing all but the last token, its
first tokens took 195-225 ms and its turns were 92-95% good (half of `two-metros.toml`, unverified).
On `one-metro.toml`, where it is further from its only metro, they were 3-15% good: new dialogues call
cold experts more often than the forecast's mean. So such a home needs a 40% margin on its gap, and
fills only after the others.

## Wrong guesses

- *A home that is late should always ask peers.* On 8-core machines the wait for experts dominated,
  and the KV that short prompts sent lengthened it. A prompt now stays home unless compute is the cause.
