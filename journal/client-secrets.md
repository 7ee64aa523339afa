# Client secrets

**Problem.** A phone cannot hold the tenant's key. Its key must reach one end user's dialogues, and must not claim an id that another will use.

**Signing.** Nodes hold only hashes of keys, and share no other secret. A secret is a JWS signed with its key's hash, so it works at every node without a log
read, and ends when that key is revoked. The cost: `api-keys.json` can now create secrets. A key pair per key would avoid that, but existing keys have none.

| Ids of new dialogues | Judgement |
| --- | --- |
| One namespace; the first turn owns the id | A phone could take `ticket-7` before the backend uses it for someone else, or tombstone it |
| **A prefix per end user** | Chosen. The tenant needs the listed id, or `?user=`. Each request of a secret reads one or two logs first |
| That, and an index from the bare id to its claimants | Every tenant's `DELETE` would depend on a read and on the index, and two claimants are ambiguous |

A tenant's `DELETE` of the bare id is [refused](request-revocation.md#an-id-that-a-client-secret-chose).

A secret may continue a dialogue that the tenant began for its end user. So it may only ask for an index whose predecessors are saved: otherwise it could
wait for another end user's running turn, and get a reply that depends on it.

**Replays.** "The turn was saved before this request" would bill a duplicate that joins a running turn, and miss a turn whose home failed after saving it.
So each request has a random id that is saved with the turn. The OpenAI endpoints mark replays in a header, which keeps their bodies equal.

**Limits per end user** use 2,097,152 hashed slots in the entries' shared memory. Colliding names share a limit, and nothing has to be evicted.

**`order=recent`** reads all of an end user's dialogues per page. An index by time would cost a log write per turn.
