# A history from the dialogue API joined another conversation

**Found by.** The tester of clients.

**Symptom.** Ann sent "Hello" as a chat completion, and Ben as a PUT. Both got the same reply. Ben resent
his history as a chat completion, which extended her dialogue, and his DELETE removed it.

**Cause.** Turns of the dialogue API had no index records, so the history counted as returned once.

**Fix.** Once a tenant has saved an OpenAI turn, a record says so. Its homes then add each turn of the
dialogue API to the [trie of prompts](bug-edited-history.md), beside the generation.

**What failed.** The first version needed that write before the save. A tester showed that an outage of the
record's shard then failed turns whose own shard was healthy. No turn waits for it now,
and the home retries a failed write in the background. An outage of the tenant's record also added 5 s
to all of its turns. That record is now read and written by one task, which turns await only in its first second.
And nothing wrote it for a tenant of an earlier release, until the scan at each start did.

**Rejected.** Indexing every tenant's turns. It would add a permanent key and a decided write per turn where no
history can ever be resent. One record per dialogue would make every later turn read the dialogues with its opening.

**Cost.** That key and write, for a tenant that uses both APIs. Otherwise one read per home and second.

**Still open.** Turns that earlier releases saved, or that precede the tenant's first OpenAI turn or follow it
within a second, are not indexed. Nor is a turn whose write is still pending; a home keeps 10,000 of those, in memory.
Indexing old turns
would need a scan of every log at a tenant's first OpenAI request, and would miss deleted dialogues.

**Tests.** `tests/openai_api/test_dialogue_api_histories.py`, whose third case is expected to fail.

The testers and the author of the fix are models, and all labels here are model-labelled.
