# The stored turn

**Problem.** `TurnInput` was the HTTP body, the RPC payload and the disk format. It could hold only `system`, pairs and a last
message, so names, refusals and other role orders were dropped or refused. Each record held its text and its token ids. Once each
OpenAI request stores its whole history, that size counts quadratically.

**Design.** A header that retention, erasure and routing decode in microseconds, and zlib content that is inflated on demand.
Prompt ids are not stored. Sampled ids are stored only where the text does not determine them.

## Building the context

A home builds the context on its event loop at every turn.

| Option | Result |
| --- | --- |
| Keep packed ids in every record | As fast as before, but the ids are as large as the compressed text. A model change needs the path from text anyway |
| Tokenize the history at every turn | 0.9-1.4 ms at 12 turns and 4.7 ms at 100, for Granite: 20-40 times slower. Rejected |
| **Tokenize each turn once per view** | Chosen. The ids are dropped with the view, so a deletion leaves none. A new home tokenizes over 4 KB in a thread |

`benchmarks/stored_turn.py`, medians of 51, two alternating runs on a busy machine. The text is our documents; 450 tokens per
message and reply at 12 turns, 150 at 100. Granite's tokenizer ran without its weights.

| Tokenizer, turns | Bytes before | After | Context before, µs | After | At a new home |
| --- | --- | --- | --- | --- | --- |
| Synthetic, 12 | 24,444 | 9,478 | 19, 32 | 27, 35 | 232, 293 |
| Synthetic, 100 | 83,200 | 46,339 | 126, 218 | 57, 40 | 1,861, 1,429 |
| Granite, 12 | 61,943 | 22,521 | 24, 38 | 71, 84 | 916, 1,366 |
| Granite, 100 | 182,436 | 83,115 | 148, 240 | 71, 74 | 4,671, 4,813 |

That was slower than before at 12 turns with Granite, because the next turn tokenized the last one again. The home now caches
the context that it already has when it saves a turn. Two more alternating runs, in µs:

| Tokenizer, turns | Context before | After | And after the save |
| --- | --- | --- | --- |
| Synthetic, 12 | 41, 32 | 3, 4 | 10, 16 |
| Synthetic, 100 | 249, 230 | 5, 6 | 10, 16 |
| Granite, 12 | 49, 40 | 3, 3 | 26, 26 |
| Granite, 100 | 143, 264 | 4, 4 | 19, 18 |

Encoding a turn of 900 tokens rose from 26-84 to 73-165 µs, once per turn.

## Compression level

| English text | Level 1 | Level 6 |
| --- | --- | --- |
| 3 KB | 1,584 bytes, 18 µs | 1,530, 22 µs |
| 24 KB | 11,034, 180 µs | 9,898, 670 µs |
| 130 KB | 57,134, 1.4 ms | 49,183, 6.0 ms |

Level 1, because it runs on the event loop. Zstandard was not measured: it is a new dependency before Python 3.14.

## Decisions

- **No unused tool fields.** `ChatInput` and `Message` gain fields at the end without a new tag. They refuse unknown fields, so an
  older node fails instead of building a prompt without them.
- **No model revision.** The fingerprint identifies the files, and a revision does not exist for a directory.
- **`name` is a prefix,** `Orla: text`, because neither template has a slot for it. Consecutive messages of one role stay joined, so
  released requests keep their replies.
- **End tokens are the union** of both configuration files, the tokenizer's `eos_token` and the framing's suffix. Refusing such a
  checkpoint would have stopped a running cluster at its upgrade.
- **A released record has no context limit,** so a retry without `max_tokens` matches any saved value up to 256. The cost: a
  request that differs only in omitting a smaller `max_tokens` gets that turn instead of 409.
- Compression made every search for deleted text pass vacuously. They now inflate each zlib stream that they find.
- **The first version of that missed the audit's scan of running nodes.** To test the checks, a copy of the store kept each deleted payload in
  a side file. Turning `secure_delete` off was a poor mutation: the scan found 66 copies, which the scrubber then zeroed before the tests' timeout.
