# One dialogue per OpenAI request

Replaces the inference of [conversations.md](conversations.md).

## Problem

A request's text decided which dialogue it extended. A client that rewrote its history to equal another's continued, read or
deleted that conversation, and erasure missed the copy in another end user's branch. Each fix had added an index: histories,
prompts, suffixes, streamed suffixes, tenants and claims, 1,991 lines in ten files. A chat turn took 11 log operations on five to
eight shards, and with 14.5% of the shards blocked, 58-73% of continuing chat turns failed.

## Options

| Option | Why not |
| --- | --- |
| Shared history by block hashes | Deletion becomes reference counting across shards, and `cached_tokens` confirms any prefix piecewise |
| Append by handle or by `user` | One `user` has parallel conversations, so the inference stays |
| **Each request is its own record** | Chosen. Storage grows with the square of a conversation's length |

Only the third was built.

## Measured

`python -m benchmarks.conversation_cost`: 12 streamed turns of 650 + 256 bytes, at three entry nodes in rotation. The control is
8a7cc97. Bytes are payloads per replica, without SQLite's cost per log. "After" includes the compressed turn of
[stored-turn.md](stored-turn.md), which by itself takes the dialogue API's turns from 24.7 KB to 12.6 or 8.8.

| API | Operations per turn | Logs | KB, random text | KB, English | KB left by deleting every id |
| --- | --- | --- | --- | --- | --- |
| Dialogue | 3.2 → 2.1 | 13 → 1 | 25.7 → 12.6 | 25.7 → 8.8 | 1.0 → 0 |
| Chat | 11.0 → 2.0 | 38 → 12 | 29.1 → 63.2 | 29.1 → 34.0 | 4.1 → 0 |
| Chat with `user` | 10.8 → 3.0 | 38 → 13 | 29.8 → 64.3 | 29.8 → 35.0 | 4.2 → 0.4 |
| With `user` and a key | 14.7 → 4.0 | 50 → 13 | 34.4 → 64.5 | 34.4 → 35.2 | 7.7 → 0.4 |
| `previous_response_id` | 7.8 → 3.8 | 37 → 12 | 29.3 → 64.7 | 29.2 → 35.5 | 4.1 → 0 |

At 3bc047d the "after" figures were within 2% of these.

The last column leaves out tombstones, of which a chat conversation now has 12 instead of one. So the cost is real: twice the
payload bytes for the benchmark's incompressible text, and 17% more for English, at this length. At 32,000 tokens it is about three
times that.

Stickiness, with `stickymoe bench` on three sites of two nodes that share two CPUs of a busy machine. One turn in five roams.
Each row is one 60 s run per API with one seed, dialogue API → chat completions. No run had a violation.

| Run | Turns | Good | Prefilled tokens | Rebuilds | CPU ms per token |
| --- | --- | --- | --- | --- | --- |
| 42 dialogues | 126 | 98.4% → 98.4% | 27,862 → 28,014 | 0 → 0 | 2.07 → 2.12 |
| 72, the busiest site killed for 25 s | 221 | 78.7% → 72.4% | 125,610 → 135,109 | 33 → 36 | 2.08 → 2.82 |
| The same, in the other order | 220 | 74.1% → 75.9% | 97,572 → 101,066 | 29 → 30 | 2.59 → 2.22 |

The token counts are the evidence; the times follow the machine's other load. With fake engines, a turn cost the event loops of five
nodes 9.5 and 11.7 ms on the chat API, against 9.7 and 9.4.

The audit found no violation in its plans `deletions` (2,170 turns), `conversations` (519),
`shared-histories` (581) and `faults` (3,340 turns, 15 faults).
Its checks were adapted together with the code, so they are no independent record.

## At 80% of the capacity

The standard workload on `one-metro.toml` at 0cbcfc0, with its seven nodes and the generator on eight pinned Zen 5 CPUs of a busy machine. The dialogue API
was 94.7% good with 420 dialogues, 71.5% with 595 and 44.0% with 770, in one window of 100 s each. I took 415 as its capacity; no lower load was tried for that.

    stickymoe bench --workload scenarios/standard-workload.toml --api chat --dialogues 332 --seed 2 \
        --history-templates --lead-in 25 --duration 160 --drain 8 --verify-fraction 0.005

Each pair ran back to back on fresh clusters and the same CPUs. Dialogue API → chat completions:

| Seed, first API | Turns | Good | On time | Rebuilds | Prefilled tokens | CPU ms per token |
| --- | --- | --- | --- | --- | --- | --- |
| 2, dialogue | 472 | 96.6% → 96.2% | 96.4% → 95.8% | 0 → 0 | 98,201 → 101,573 | 3.00 → 3.08 |
| 3, chat | 444 | 98.2% → 98.2% | 97.7% → 98.2% | 0 → 0 | 70,773 → 70,859 | 3.06 → 2.47 |
| 4, dialogue | 461 | 96.7% → 97.0% | 95.7% → 96.7% | 0 → 0 | 92,716 → 92,601 | 2.98 → 2.76 |

Chat completions are within half a point of good turns, and need at most 3% more CPU time. Their lower times follow the machine's other load, and are no gain.
The report has no sum of prompt tokens, but seed 2's 43 longest contexts alone have over 688,000, so its 3,372 extra tokens are under half a point of cache hits.
No run had a violation. The dialogue API missed the SLO with seed 4, because 31 of its 39 turns with a long context were good.

Three earlier pairs on Zen 3, at an unknown share of the capacity: 91.1% → 89.5%, 88.3% → 87.3% and 87.6% → 87.6% good, with 0-9% more CPU time.

## Decisions on the way

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where checkpoints live | In memory, derived from the record that names the cache | In the spill manifest: a restart and a move read the log anyway, so that would be a second source of truth |
| How much of a match is reused | The request's own token count through the matching reply | A count stored with the checkpoint: a reply that is tokenized shorter than it was sampled would let the limit reach into the next message |
| Which replies are checkpoints | Only saved ones | Every imported reply: an invented history would confirm a prefix of another's request |
| A stable cache key beside the log key | Rename the cache | Every watch, move and recovery would need a second key |
| A stopped turn's cache | Keeps the unsaved id for 60 s, and is then cut and renamed back | Renaming back at once: a client that keeps timing out would never finish its prefill |
| Copies | Placed by the digest of the first reply, and renamed by a list of former keys | Renamed by digest: a regeneration, or an equal greeting, would take another cache's mirror |
| Hints | At three replicas of the digest's shard, and at the entry node | Only at the replicas: a round trip in every first token. A home that lacks the last checkpoint asks them, which corrects an entry node's stale hint |
| A hint for trimmed histories | None | It finds the home, but no position's KV is still valid there |
| Confirming a `previous_response_id` | During the stream, before the append | Before the stream: three round trips and an fsync in the first token, and a flag that had to travel with each failover |
| Key types | `DialogueKey` alone | A `CacheKey` too: a cache has its dialogue's name, so each engine call would only convert one to the other |
| A running turn on a leaving node | Moves after 10 s, by a redirect that its entry node follows with the tokens so far | Failing it with `unavailable`: the entry node then excludes the whole site, and with it the mirror |
| The id of a keyed request | The key's log, plus a tag of the request that reads and deletions check | The log's name alone: a stopped request's id reached the next request with its key. The end user in the name: no 409 across users, and no help without `user`. A claim in a second log: a second shard and an append per request |
| Released keys | The rebuild after `recover` writes an alias under the derived id. Until it ends, a request converts its own key | 503 until the rebuild ends, or a hook in `upgrade`, which sees one node's shards |

4ef07f7 stored only a request's digest under its key, and found the turn through the history index. A retry [repeats that derivation](bugs/legacy-branch-retry.md).

## Wrong guesses

- A drained node keeps its cache as the new home's mirror. That copy matched the last checkpoint, so an entry node with a stale
  hint would have kept the conversation on the drained node. Only a primary cache now counts as resident.
- The cache of a request that is still copying its prefix was a copy source itself, and the newest, so a third request found it empty.
- A renaming ended the watch of the former key, and left that key in the spill manifest. The audit then found a deleted
  dialogue in the cache of a stopped request whose id no client had received. Such a cache now checks its source every 10 s.
