# A history from the dialogue API joined another conversation

**Found by.** The tester of clients.

**Symptom.** Ann sent "Hello" as a chat completion, and Ben as a PUT. Both got the same reply. Ben resent
his history as a chat completion, which extended her dialogue, and his DELETE removed it.

**Cause.** Turns of the dialogue API had no index records, so the history counted as returned once.

**Fix.** Once a tenant has saved an OpenAI turn, a record says so. Its homes then add each turn of the
dialogue API to the [trie of prompts](bug-edited-history.md), beside the generation.

**What failed.** The first version needed that write before the save. A tester showed that an outage of the
record's shard then failed turns whose own shard was healthy. No turn fails for it now,
and the home retries a failed write in the background. An outage of the tenant's record also added 5 s
to all of its turns. That record is now read and written by one task, which turns await only in its first second.
And nothing wrote it for a tenant of an earlier release, until the scan at each start did.

**Pending records.** With a home cut off from two of five sites, 4 of 30 histories still joined another conversation.

| Change | Shared dialogues |
| --- | --- |
| The first token waits for the write, for up to 5 s | 4 of 30: that home had no quorum for the record |
| The home also forwards the write to a replica, or to another site | 0 of 30 |

A tenant record that could not be read within 1 s also counted as absent. Such a turn's record is now queued until the read ends.

**Cost.** For a tenant that uses both APIs, a permanent key and a write per turn. With 30 ms between sites, its first token
takes 0.18 s instead of 0.09 s, and 5 s more while the record's shard has no quorum. Other tenants cost one read per home and
second. A first token waits for that read only if the last one is over 5 s old: without this wait, a tester's first turn
at each home still joined another conversation.

**Still open.**

| The sender's turn | Why it stays open |
| --- | --- |
| Ran while its record's shard, or the tenant's, had no quorum, and the queued record is not yet written or was lost with its home | The turn must complete while its own shard has a quorum. A lookup has only the text, and so cannot find that shard. It reads the same logs, and has the same request, as if the turn had never run. |
| Precedes the tenant's first OpenAI turn, or follows it within 5 s | Indexing every tenant's turns closes this: the expected failure then passes. That gives every tenant the cost above, about 40 ms more CPU time per turn on the measured cluster, and a record per turn that neither deletion nor retention removes. It was rejected, since most of them never resend a history. |
| Was saved by a release through 29e2305 | If it was deleted or unfinished, nothing of it remains, so the request is indistinguishable from the owner's. Saved ones could be indexed by a scan of every log, during which every history must branch. That was not built. |

One record per dialogue would make every later turn read the dialogues with its opening.

**Tests.** `tests/openai_api/test_record_writer.py`, and `test_dialogue_api_histories.py`, which has two expected failures.

The testers and the author of the fix are models, and all labels here are model-labelled.
