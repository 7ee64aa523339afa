# Shared prefixes

## Problem

A support assistant sends one of a few system prompts of about 2,000 tokens with every conversation. On Granite each new
customer waited 0.7-4.3 s for it, 11 of 16 simultaneous customers were refused, and each cache held 49 MB of the same KV.

## Who owns a shared block

| Option | Eviction | Deletion | Spill files and copies |
| --- | --- | --- | --- |
| Copy the prefix from any resident cache | Unchanged | Unchanged | Unchanged. Saves no memory: 16 turns need 176 of a 1 GiB pool's 165 blocks |
| A prefix is a cache of its own, which others name | A second policy, and a dependency between caches | Needs a count of the dialogues that name it, in both tiers | New formats; a copy needs its prefix first |
| The index keeps a reference, as in vLLM | A unique system prompt outlives its conversation, unless two queues are merged | The same count | Unchanged |
| **Only caches hold references** | Unchanged: a block leaves with its least recently used cache | Unchanged: it leaves with its last dialogue | Unchanged |

The last option has no new policy at all. Its costs:

- Links and the disks of copies carry the prefix once per conversation: 49 MB with Granite.
- A client that deletes each conversation before it starts the next never gets a hit. That is the price of erasure: a system
  prompt may hold a user's data, and `cached_tokens` would confirm it after the deletion.

A lease and its release cost what they did: 156, 123 and 146 us against 155, 127 and 141, alternately, for 1,200 caches without a prefix.

## On disk

**A wrong guess:** that whole spill files would do. At 150 dialogues the cloud node's 12 GiB were full, about half of it with copies of
four prompts, so each turn wrote a whole cache again. A cache's files now have a hole for the blocks that it shares, and name a file that has them.

A hole without that file was simpler, but the cache would be lost whenever its prefix left memory, and at every restart.

| Cloud node alone, one run each | Dialogues | Reload, ms | Late first tokens |
| --- | --- | --- | --- |
| Whole files, one thread per load | 150 | 157 | 11.9% |
| Prefix files, eight threads for a large load | 190 | 34 | 3.4% |

The two changes were not measured apart.

A new conversation at first ignored those files, and computed a prefix again once its last cache had left memory. It now copies the whole blocks through any cache
that names the file, as a branch copies its parent. The rest is computed: comparing it with another conversation's tokens would confirm a prompt token by token.
Admission still expects the whole prefill, so a damaged file changes no plan. Its time on Granite was not measured.

## The last, partial block

Blocks have 256 tokens, so sharing only whole ones leaves 128 tokens on average to compute for each conversation, and nothing
for short prompts. The block in which a prefix ends is therefore copied (6 MB with Granite) from any cache that has it. It matches only
if the whole prefix does, so a caller can confirm a prompt only in steps of 256 tokens.

## Simultaneous requests

The first turn *claims* the missing blocks, and shares each once its last layer is written. Others are admitted with the prefill
that will remain, give up their start, wait, and queue again. Reasoned, not measured:

- A waiting turn that kept its reservation could hold the lane or the blocks that the computing turn is queued for.
- A claim at admission is what keeps a burst from being refused. But a rebuild may queue for minutes, so a turn whose prefix is
  under half of its prompt claims only once it has its lease.
- Waiting for the other turn's first token would include its own message, of up to 30,000 tokens. So its progress is polled.

## A copied system prompt is still saved with every request

Each OpenAI request is one record in one shard, and erasing it is one tombstone ([conversation-identity.md](conversation-identity.md)).
A prompt that is stored once needs a reference count across shards. Every save would then take a second shard's quorum, every deletion
would become a distributed transaction, and a lost decrement would leave erased text on disk. A copy per shard avoids that, but a reply
would depend on two slots, and backups, repairs and rebalancing would have to move them together. The gain is about 4 KB per turn and replica
for 2,000 tokens of English, against 49 MB of spilled KV per conversation. Not built.

## A file deleted under its load

The random test failed once in a full run, and once in 214 repeats. A lease cut its cache to a length inside the prefix file while that cache's write was running. The write then had nothing to save,
and its end deleted the file from which the lease was about to load. The load failed, so no wrong KV was used. The deletion now waits for the lease's release.
