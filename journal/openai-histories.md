# Finding the dialogue of a resent history

Derived ids and write-once records were later replaced: see [conversations.md](conversations.md).

## Problem

An OpenAI client sends text, with no dialogue id and no retry key. Any entry node must find the saved
turn that ends this text, or each turn prefills its whole history, on other token ids than were sampled.

## Decisions

These were settled by reasoning and tests; the rejected designs were not built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Locating a history | A write-once turn-log record from the hash of the text to its last turn. | The hash of the first message as the id: all dialogues that open with "hi" collide, and finding a branch takes a lookup per turn. A table at the entry node: lost when a client roams. Session headers: the SDK and guidellm send none. |
| When the record is written | Before `finish_reason`. | In the background: a request and its retry could disagree on whether it exists, and apply twice. |
| An edited history | A new dialogue whose turn 0 has a `history` field. | A saved turn per imported reply: not atomic, and `reference --verify` would reject replies that the model never wrote. A link to the parent: deleting the parent would break the branch. |
| A branch's cache | Copied from the parent at the parent's home, if that has headroom. | One shared cache: siblings would wait for each other and overwrite each other's tokens. |
| A stripped reply | An edit. | Matching without whitespace would silently run on another history. |
| Token ids of a stopped reply | The encoding of its text. | The sampled ids: a stop string may begin inside a token. |

The first cache copy hung its turn: it left `lease.num_cached_tokens` at 0, so prefill waited for
positions that were never marked as present. Only the test on real processes showed it.

## Measured

All runs used `one-metro.toml` on CPUs that other jobs also used (load average 37 to 77 on 32 cores).
Absolute figures are inflated, and only the comparisons are meaningful.

### CPU

    python benchmarks/api_overhead.py cluster.json --streams 40
    python benchmarks/api_overhead.py cluster.json --streams 20 --history-bytes 1000 --tokens 64 --roam --repeats 6

Microseconds of node CPU per reply token, above the idle rate, in alternating runs. The three APIs
gave identical replies.

| Run | API | Each repeat | Mean |
| --- | --- | --- | --- |
| 5,600-token history, 350-token reply | Dialogue | 3,664, 4,498, 3,618 | 3,927 |
| | Chat | 3,721, 3,987, 4,359 | +2.4% |
| | Responses | 4,245, 3,822, 3,805 | +0.8% |
| 1,000-token history, 64-token reply, roaming | Dialogue | 7,779, 7,912, 7,138, 7,950, 7,595, 7,617 | 7,665 |
| | Chat | 8,326, 8,843, 8,483, 8,295, 7,917, 8,187 | +8.8% |
| | Responses | 7,572, 8,324, 7,930, 7,746, 7,883, 7,938 | +3.0% |

The first run's spread exceeds its differences; it also started all streams at once, which the script
no longer does. In the second, two of six chat repeats cost over 10% more than their dialogue repeat.
Chat's extra work is per turn (an index read, prepare and accept), so its share grows with shorter
replies, and near capacity, where batching makes a token cheaper. It was not measured at capacity.

In the roaming run the median first token took 146-170 ms with the dialogue API and 152-171 ms with
chat. The stream ended 10-17 ms and 35-48 ms after its last token; the difference is the index write.

### Load generators

The commands of `docs/openai.md`, all four at once, each at its own entry node. Each made 40 turns
without an error, and aiperf reported 76.2% cached prompt tokens. Means in milliseconds, beside that
node's `/metrics` for the same turns:

| Tool | Endpoint | First token: tool, node | Token gap: tool, node |
| --- | --- | --- | --- |
| aiperf | Chat | 175, 164 | 74.6, 74.6 |
| aiperf | Responses | 185, 176 | 112.5, 111.6 |
| guidellm | Chat | 160, 150 | 98.1, 98.1 |
| guidellm | Responses | 177, 166 | 99.4, 99.4 |

The node's timer starts after the request is parsed and its history is located. An earlier comparison
with a `stickymoe bench` trace of the same sizes was inconclusive (median gaps of 152 ms against
81-131 ms): the clients ran at different moments and the machine's load changed between them.

## Measured again, on Zen 4

Commit f96c57c, with the seven nodes of `one-metro.toml` on four CPUs that other jobs also used. The
APIs gave identical replies. Microseconds of node CPU per reply token:

| Run | API | Each repeat | Mean |
| --- | --- | --- | --- |
| 1,000-token history, 350-token reply, 24 streams | Dialogue | 5,208, 4,659, 5,202, 4,872, 5,104 | 5,009 |
| | Chat | 5,236, 4,840, 5,402, 5,280, 4,859 | +2.3% |
| | Responses | 4,995, 5,078, 5,096, 5,231, 4,998 | +1.4% |
| 5,600-token history, 350-token reply, 24 streams | Dialogue | 4,242, 5,273, 3,814 | 4,443 |
| | Chat | 4,815, 5,163, 5,561 | +16.6% |
| | Responses | 4,964, 4,778, 5,154 | +11.8% |
| 1,000-token history, 64-token reply, roaming | Dialogue | 5,944, 6,395, 7,043, 6,069, 5,365, 7,403 | 6,370 |
| | Chat | 7,854, 7,556, 6,466, 7,365, 7,359, 8,281 | +17.4% |
| | Responses | 7,074, 5,601, 5,009, 7,412, 6,621, 7,819 | +3.4% |

The first run (`--streams 24 --history-bytes 1000 --repeats 5`) is the steadiest, and meets the 10%
limit. The second misses it, but its dialogue repeats differ by 38%, and the event loops, where the
APIs differ, account for 3 points of the excess. **With 64-token replies chat misses the limit**: it
cost more in five of six repeats, and 25 ms more per turn on the event loops alone. That is presumably
the index read and write; it was not profiled.

The commands of `docs/openai.md` ran unchanged, one at a time, with aiperf 0.13.0 and guidellm 0.8.1.
Each made 40 turns without an error, and aiperf again reported 76.2% cached prompt tokens.

| Tool | Endpoint | First token: tool, node | Token gap: tool, node |
| --- | --- | --- | --- |
| aiperf | Chat | 131, 122 | 42.4, 42.4 |
| aiperf | Responses | 114, 106 | 42.8, 42.1 |
| guidellm | Chat | 131, 121 | 39.7, 39.8 |
| guidellm | Responses | 121, 113 | 39.4, 39.4 |

## Measured on an idle Zen 5 machine

Commit 1dfb0a1, `benchmarks/api_overhead.py --repeats 5`: 60 streams, 5,600-token histories and
350-token replies, on `one-metro.toml` with pinned nodes. The APIs alternated and gave identical replies.

| API | CPU us per token, each repeat | Mean | First token, ms | Last token to end, ms |
| --- | --- | --- | --- | --- |
| Dialogue | 2,259, 2,320, 2,229, 2,143, 2,198 | 2,230 | 129-135 | 11-12 |
| Chat | 2,216, 2,293, 2,340, 2,171, 1,840 | -2.6% | 123-138 | 27-32 |
| Responses | 2,084, 2,210, 2,214, 2,056, 2,087 | -4.5% | 129-132 | 11 |

Both meet the 10% limit; the worst pair is +5.0%. The negative means are noise or an effect of the
fixed order, since these APIs do more work. Replies of 64 tokens were not measured again.
