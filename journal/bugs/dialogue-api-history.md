# A history from the dialogue API joined another conversation

**Found by.** The tester of clients.

**Symptom.** Ann sent "Hello" as a chat completion, and Ben as a PUT. Both got the same reply. Ben resent
his history as a chat completion, which extended her dialogue, and his DELETE removed it.

**Cause.** Turns of the dialogue API had no index records, so the history counted as returned once.

**First fix.** Once a tenant had saved an OpenAI turn, its homes added each turn of the dialogue API to the
[trie of prompts](edited-history.md), beside the generation.

**What failed.** The first version needed that write before the save. A tester showed that an outage of the
record's shard then failed turns whose own shard was healthy. So the home retried
a failed write in the background. An outage of the tenant's record also added 5 s
to all of its turns. That record is now read and written by one task, which turns await only in its first second.
And nothing wrote it for a tenant of an earlier release, until the scan at each start did.

**Pending records.** With a home cut off from two of five sites, 4 of 30 histories still joined another conversation.

| Change | Shared dialogues |
| --- | --- |
| The first token waits for the write, for up to 5 s | 4 of 30: that home had no quorum for the record |
| The home also forwards the write to a replica, or to another site | 0 of 30 |

A tenant record that could not be read within 1 s also counted as absent. And a first turn at an idle home
trusted an old read, so a first token now waits for that read if the last one is over 5 s old.

**Fix.** Four kinds of turn still had no record. We had left three of them for their cost, which was the wrong order of priorities.

| The sender's turn | Change | Shared dialogues |
| --- | --- | --- |
| Precedes its tenant's first OpenAI turn | Every tenant's turns are indexed. The save waits up to 5 s for the write. | 12 of 12, now 0 |
| Ran at a home that could not read the tenant's record, as a tester showed in a partial partition | The write no longer depends on that record. | 16 of 16, now 0 of 8 |
| Was saved by an earlier release | A turn stores whether it and its predecessors are indexed. Each node's start-up scan indexes the others, as does the rebuild after a data loss. | 0 of 12 after an upgrade from 21ed652 |
| Ran while its record's shard had no quorum | If the tenant has an OpenAI turn, the turn gets `unavailable` and no text, as an OpenAI stream does. | 7 of 22 with two of five sites down, now 0 of 17. The other 5 fail after 15 s. |

The scan first had a completion record, which hid the turns that were saved without an index later: a tester's downgrade
and second upgrade shared 12 of 12. Every start now scans its replica, and reads the records of each unflagged dialogue again.

The scan doubled a tester's log, filled every disk and retook the space that deletions freed. It now pauses while its node's free
space is under half of the log's size. It does not know its peers' free space, so nodes with larger disks can still fill a smaller one.

**Rejected.** One record per dialogue: every later turn would read the dialogues with its opening, and a trimmed history has
another opening. Branching every history of a tenant that has used the dialogue API: one PUT would end the promise
that a conversation keeps its dialogue, for ever.

**Cost.** Every turn of the dialogue API adds a log key of about 1.4 KB per replica, which neither deletion nor retention removes. Five sites, 30 ms apart, on
three shared CPUs; 60 turns of 16 tokens by a tenant without OpenAI turns; three alternating runs:

| | First token, s | `complete`, s | CPU time per turn, ms |
| --- | --- | --- | --- |
| Before | 0.038-0.039 | 0.106 | 35-36 |
| After | 0.038-0.039 | 0.204-0.207 | 50-54 |

The rebuild after a data loss, which erasures await, also reads or writes one record per turn. A longer reply hides the write. While two replicas of a record's shard are down or full, that turn takes 5 s more. For a tenant
that uses both APIs it fails instead, and its first token always waits for the write: 0.18 s instead of 0.09 s.

**Still open.**

| The sender's turn | Why it stays open |
| --- | --- |
| Ran before its home knew of the tenant's first OpenAI turn, and its record is still queued, or was lost with that home. If the turn was saved, a replica's next start indexes it. | A lookup has only the text, so it reads the same logs as if the turn had never run. The only remedy is to send no text without the record. For a tenant without OpenAI turns, that doubles the time to the first token, against the 300 ms budget, and stops dialogues whose own shard has a quorum. |
| Was saved by an earlier release, and is deleted, unfinished or not yet scanned | Of the first two nothing remains, so the request is indistinguishable from the owner's. Branching every history during the scan would take hours on a large log, and a node that never returns would never end it. A turn that an old node saves after the scans of all three replicas waits for the next start of one. |

**Tests.** `tests/api/openai/test_record_writer.py`, and `test_dialogue_api_histories.py`, with expected failures for a pending record and for a peer's small disk.

The testers and the author of the fix are models, and all labels here are model-labelled.
