# Conversations with identical text, and end users

Superseded by [conversation-identity.md](conversation-identity.md), apart from the lists of end users.

## Problem

A dialogue's id was the hash of its first request ([openai-histories.md](openai-histories.md)). Two
end users who both sent "Hello" got one dialogue: one read and deleted the other's turns, and a
4-token turn waited 11 s for the other's reply. A sliding-window client left a message in 4 of its 8
dialogues, which nobody could find.

## What cannot be done

Ann and Ben both receive the same first reply, and one of them continues. The server cannot tell
which, so deleting the continuation must keep both first turns. No design erases shared turns through
the latest handle alone. For the same reason, whoever resends a text that only one conversation
received is that conversation, unless `user` differs.

## Decisions

Rejected designs were reasoned through, not built, unless the next section has them.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Handles | A random dialogue id, which only its own conversation extends. | A handle per turn over shared storage: deleting needs truncation and reference counts, and a program that deletes the first id that it saw would get 204 and erase nothing. |
| A history that several received | Each continuation branches. Conversations that are identical for s turns store s²/2 exchanges, and are linear afterwards. | Claiming one of the equal dialogues: needs handles per turn, and an unbounded list for "Hi". |
| An unkeyed repeat | Generated again, as a copy. | A replay if the history is unique: it would hand out another's id if an application shares replies. |
| Token ids of a shared history | In its record, encrypted under the text. | Read from the first dialogues: once others delete those, a retry runs on other ids and gets another reply. |
| Checking that a history is unique | A quorum read before the turn, also where the record was cached. | Beside the prefill: a wrong guess puts one person's message in another's cache. |
| A keyed request whose index is running another turn | The key's log decides between "branch" and "a retry uses the index". | Branching freely: if the other turn is cancelled, a retry saves the request twice. |
| A branch's cache | Copied up to the last message that matches in full. | The longest common prefix: `cached_tokens` spelled out another's next message. |
| An end user's dialogues | A hash trie of logs with 32 ids each, written by the home during generation. | One log: 65,535 entries, and every home competes for it. Chained segments: the last one is still contended. |
| Erasure | Delete each listed dialogue, and mark finished buckets. | Deleting the index: a tombstoned key cannot be reused, and a concurrent turn could be unlisted. |

## What failed

- **Recording streamed text after a disconnect.** A client that stopped on the last token and sent
  its next message at once extended the other conversation in 10 of 10 tries, and in 3 of 3 after a
  crash of its entry node. The window had been judged too short to matter. The home now writes the
  stream to a log named by the prompt, during the prefill: 0 of 10 and 0 of 3. The saved reply goes
  to the same log, so a chat turn still adds one key.
- **Reusing the next message's cache whenever it matched in full.** After a Stop, a conversation branches from
  another's dialogue, so `cached_tokens` confirmed a guess of that one's next message. The audit's checker saw it
  once. The reuse now needs a history that only the sender can have received.
- **Plain appends to a contended record.** With 28 first turns of one end user at seven nodes, 1 to 11
  turns per run got 503: the proposer's eight attempts back off for less than a round trip at first.
  Batching each node's ids, with a retry after others' progress, left 1 in five runs; a randomized
  retry for 5 s left none in five.

## Measured

`one-metro.toml`, unpinned, at load averages of 40 to 100 on 32 cores, so only comparisons are
meaningful. `benchmarks/api_overhead.py --streams 5 --tokens 8 --turns 5`, with 4ef07f7 and this
change alternating three times. The new side includes the release's other changes. Median (range), ms:

| History, entry node | API | First token, before | After | Last token to end | Event-loop CPU per turn |
| --- | --- | --- | --- | --- | --- |
| 200 bytes, fixed | Dialogue | 155 (153-156) | 159 (155-164) | 16 to 17 | 24 to 25 |
| | Chat | 158 (149-162) | 170 (165-174) | 41 to 42 | 35 to 58 |
| | Responses | 160 (148-162) | 164 (160-164) | 15 to 44 | 24 to 51 |
| 2,000 bytes, roaming | Dialogue | 172 (171-175) | 165 (164-181) | 15 to 17 | 35 to 33 |
| | Chat | 179 (160-186) | 190 (166-209) | 43 to 47 | 48 to 67 |
| | Responses | 160 (158-167) | 226 (177-233) | 16 to 57 | 33 to 69 |

Isolation is not free. A streamed OpenAI turn has one more log write. A turn chained by
`previous_response_id` now also reads its dialogue and adds a key, because its client may resend the
text later; without that the model test fails. The last row's 226 ms did not recur: a second series of
the roaming runs gave first tokens of 167 to 176 ms (dialogue), 175 to 175 (chat) and 163 to 177.

`benchmarks/end_users.py`, one run on pinned nodes:

| Dialogues | First token without, with `user` | All pages | Erasure | Repeated erasure |
| --- | --- | --- | --- | --- |
| 20 | 120, 127 ms | 0.06 s | 0.4 s | 0.05 s |
| 200 | 102, 109 ms | 0.4 s | 2.1 s | 0.06 s |
| 2,000 | 99, 102 ms | 3.8 s | 13.8 s | 0.75 s |

The model test failed when any of four rules was removed: branching on a shared history, its stored
token ids, recording chained turns, and comparing request ids.
