# Deleting a request that is not saved

**Problem.** All requests with one `Idempotency-Key` compete for slot 0 of one log. Deleting a stopped one wrote a tombstone there, so every later request with
that key got 404. While another request ran, no tombstone could be written at all: every node was told to stop the deleted request, and if the other one then stopped too,
a retry of the deleted one was saved. With one node unreachable, the deletion got 503.

| Option | Judgement |
| --- | --- |
| A tombstone per request, in a second log | Not built. It is not atomic with the append, so it still needs every node's answer. Each keyed request reads a second shard |
| Close the log, and continue the key in a derived one | Not built. A running request has sent its id, which names the closed log |
| **A revocation entry in the same log** | Chosen. It competes with the turn for the slot, so a quorum decides. The turn moves to the next slot, and `DialogueLog` hides that |

A request that nobody deletes costs no further log operation. Nodes are still told to stop the request, but only to free its KV at once: one that
does not answer fails at its append, or finds the revocation within 10 s if the request has stopped.

An erasure knows the end user and the log, but not the request. So it revokes the end user, and that key stays unusable for that end user alone, as after the erasure of a saved turn.
Its index bucket is not marked as erased, because the end user can still add a later turn to another request's dialogue.

The same tombstone was written for a keyed request whose `previous_response_id` had been deleted, where it also blocked other requests. That is now a revocation too.

**Costs.** A revocation does not expire. It needs disk space that a tombstone does not, so on full disks the deletion still tombstones the key.

## An id that a client secret chose

A secret's dialogue has a prefix for the tenant. A tenant's `DELETE` of the bare id got 204, like any unknown id, and the text stayed.

| Option | Judgement |
| --- | --- |
| 404 for every unknown id | Releases promise 204, and clients take 404 for "already deleted" |
| List the claimants, and delete them | Two end users can choose one id. A repeated deletion of the tenant's own dialogue would destroy an end user's |
| **One marker per chosen id, and 400** | Chosen. It is written once, beside the first turn's index entry, and read only by the deletion of an id that the tenant has never used |

## Left as they are

- **A retry that omits `max_tokens`, of a turn saved before 8a7cc97.** Those records have the resolved value but not the context limit, which could be any integer from 16. So
  "100, by default, with 100 tokens left" and "100, as sent" are the same bytes. A 409 would refuse a true retry. Keyed OpenAI retries were looser than that: an omitted limit
  matched any saved one, also of 8a7cc97. They now use the dialogue API's comparison.
- **A Responses cancellation across a partition.** The saved text has every token that the client had when it cancelled, and the stream that passes it ends with the contract's `turn_conflict`.
