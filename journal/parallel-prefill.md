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
The planner uses the fewest peers that reach 200 ms, and none if even all of them would pass 270 ms.
After 0.8 s without a first token the home computes the whole prompt itself.

## Chunks

A prompt used to be one chunk per 256 rows, so a home's cores idled while that chunk waited for its
experts. Interactive prompts are now cut by attention time, 25 ms a chunk, and all chunks finish a
layer before any starts the next. Cutting by rows instead was worse for short contexts, because each
chunk reads the experts' weights again. Shorter prompts go first.

## Gain

A probe sent prompts of 200, 350 and 550 core-ms of attention to a loaded `two-metros.toml` (105
dialogues per core, Zen 4, 3 ns per position), at contexts of 3,000-30,000, and changed the planner's
constants before each prompt. Median first token and the share over 300 ms; 16-22 prompts per cell,
not verified:

| Variant | 200 | 350 | 550 | All |
| --- | --- | --- | --- | --- |
| No peers, 50 ms chunks | 206 ms, 6% | 611 ms, 72% | 613 ms, 91% | 61% |
| Peers for 210 ms, 50 ms chunks | 199 ms, 12% | 231 ms, 24% | 290 ms, 50% | 31% |
| Peers for 150 ms, 50 ms chunks | 214 ms, 6% | 311 ms, 56% | 291 ms, 45% | 38% |
| Peers for 210 ms, 25 ms chunks | 166 ms, 0% | 263 ms, 33% | 276 ms, 48% | 29% |
| Peers for 150 ms, 25 ms chunks | 172 ms, 6% | 246 ms, 28% | 257 ms, 41% | 27% |

Peers halve the late share. More peers than needed gain nothing, and shorter chunks gain about 35 ms
where one or two nodes suffice. The estimate was 20-25 ms too low without peers and 45-65 ms with
them, so a hop now counts 7 ms instead of 4.

What remains: a node gives a prompt only 1.0-1.3 of its two cores, because peers' expert calls go
first; every chunk waits for the slowest earlier chunk at each layer; and beyond 24,000 tokens the
copy of the context alone takes 200 ms.

## A distant cloud as a home

`cloud-e` is 17-22 ms from the metros. One row waits there at few layers, but a chunk waits at all 24,
so it could not be a home and 2 of 24 cores were idle. With peers computing all but the last token, its
first tokens took 195-225 ms and its turns were 92-95% good (half of `two-metros.toml`, unverified).
On a host with half the prefill speed 25% of its first tokens were late, against 7.4% elsewhere, and
on `one-metro.toml`, where it is further from its only metro, 3-15% of its turns were good. So it
becomes a home only once the others have about 130 dialogues per core. Before that rule, the few
dialogues that a site loss or a handover sent there were 24-27% good, mostly because a home with so few
streams did not pace them. It now always does.

**That rule was removed.** On Zen 5 machines `cloud-e` got 4-10% of the turns exactly when the others
were busy, and busy peers decline segments. Its turns were 12.5% good at 215 per core, 66% at 200, 21% with
1% loss and 33% with live KV at three times memory. Even messages under 100 tokens had a median first token
of 353 ms at 215. Its low pressure also attracted a third of all [handovers](handover.md#moves-under-load),
and a dialogue that had moved there stayed. So it is a home only if no site meets the SLO, and 2 of the 24
cores serve only the log and standby copies. Moving a turn's decode there after its first token would avoid
the late prefill, for at most 9% more capacity; that was not built.

## The site's other nodes

On 129 machines, messages over 1,000 tokens were 44-71% late. Every peer was at another site, so a copy of the context took a node's share of
a link: about 170 ms at the mean context. The home's three siblings, on a free link, were not peers at all. They now are, and are tried first.

**Idle engines.** Three 3-core nodes, four more sites, links of 3.5-6.5 ms and 750 Mbit/s, and equal segments. Median first token of three prompts, in ms:

| Context | Message | Home alone | One sibling | Two |
| --- | --- | --- | --- | --- |
| 2,000 | 500 | 165 | 169 | 168 |
| 2,000 | 4,000 | 201 | 199 | 204 |
| 2,000 | 8,000 | 468 | 427 | 269 |
| 12,000 | 2,000 | 202 | 202 | 204 |
| 12,000 | 4,000 | 535 | 269 | 239 |
| 12,000 | 8,000 | 1,040 | 921 | 481 |

Compute hides behind the wait for experts, as the estimate assumes. It ignored that a node has only 16 chunks in flight, and now counts a second wait
beyond 4,096 tokens per node. A sibling's hop costs about 3 ms.

**Under load.** Three sites of four one-core nodes, with stalls, at 70 dialogues per core, by the [method of rotating variants](node-choice.md#method).
Work is estimated core-ms; an 8-core node is in the same position with eight times as much. Cells give the median first token, the share over 290 ms, and the count.

| Variant | 200-400 of work | Over 400 | All turns late | KB per token, with the site's own |
| --- | --- | --- | --- | --- |
| Other sites only | 279, 35%, 17 | 608, 100%, 18 | 5.5% | 12.0 |
| Siblings first | 257, 28%, 29 | 334, 77%, 13 | 4.8% | 13.8 |
| **Siblings, up to an estimate of 400 ms instead of 270** | 229, 14%, 29 | 266, 43%, 7 | 2.4% | 13.4 |
| Siblings whenever they gain, for seven times the splits | 212, 12%, 26 | 329, 72%, 18 | 3.6% | 24.9 |

Siblings halve the longest prompts' wait. The differences among the last three rows are within the noise. The higher limit was kept for another reason too:
with passes over 240 ms, no split could meet the lower one. Splitting eagerly doubles the bytes, because each sibling needs the whole context.
A mirror already holds that context, so using it is the next step.

A prompt's priority now falls with its duration on this node, not with its core-seconds. That is the same on two cores, and was not measured on eight.

## Wrong guesses

- *A home that is late should always ask peers.* On 8-core machines the wait for experts dominated,
  and the KV that short prompts sent lengthened it. A prompt now stays home unless compute is the cause.

## Refused segments at full size

At 200,000 dialogues (b924cb6, one run), the nodes logged `prefill segment failed` 29,433 times. Every one was a peer's refusal, before it computed anything.

| Phase | Parallel prefills | Failed | Refused: the peer has a backlog | Refused: the peer is at its load limit, or lacks an expert |
| --- | --- | --- | --- | --- |
| First history load (counters: until the first window) | 81,355 | 50,217 | 28,259 | 1 |
| Window of the standard workload | 4,205 | 512 | 16 | 505 |
| Window with a wiped site | 1,666 | 270 | 12 | 265 |
| Window that ends in overload | 2,282 | 60 | 5 | 55 |
| Other lead-ins, drains and history loads | | | 14 | 301 |

An offer has no backlog in it, and is refreshed at most every 4 s, by a prompt that still uses the old one. After a refusal, the home aborts the other segments,
drops that peer and plans again. In the windows that cost a round trip for 842 prefills, about 0.1% of the turns, so it was left.

The history load is worse: 62% failed, and about 22,000 of them without a refusal. The only such path is the timeout for progress, which is not logged
and discards computed layers. How much of the load's 530 s that cost was not measured.

**The fix: no segment for a peer with a backlog.** Only interactive prefills were announced, and only to the sender's own nearest peers. A node with 48 chunks in flight also gives a new
segment one chunk at a time, so it completes no layer, which probably explains the timeouts. Offers now carry the backlog, and every prefill is announced to the nodes that hold an offer. Timeouts are logged.

140 real histories on seven one-core nodes in three sites, one run each on a busy machine:

| Build | Parallel prefills | Failed | Load, s | Idle |
| --- | --- | --- | --- | --- |
| 0cbcfc0 | 83 | 43 | 74.7 | 35% |
| Backlogs in offers and notices, which expire by their estimate | 51 | 20 | 70.0 | 30% |
| **Notices to the offers' holders, and a backlog excludes until the next offer** | 21 | **0** | 68.4 | 31% |

**Long messages stay late.** At the full-size run's quiet generators and 110 per core, 32% of the messages of 2,049-4,096 tokens were late, and 81% of the longer ones: 0.6 points. Their median
work was 0.65 and 2.0 core-seconds, beside a first pass of 126 ms. No change of the split was tried.
