# Independent check of 0.2.0

The log, the OpenAI storage, mirrors, admission and streams were redesigned at the same time. A reader who wrote none of that code
listed the promises, recorded what clients sent and received while nodes failed, and checked the record against each promise.
That reader is a model, like the authors, so they may share blind spots. The checker imports nothing from the package: it uses
HTTP, the commands, and the nodes' files.

## Promises

From the public contract, `docs/guarantees.md`, `docs/api.md` and `docs/openai.md`. Counts are over all recordings.

| Promise | Check | Checks | Violations |
| --- | --- | ---: | ---: |
| 1. A completed turn is saved at a quorum | `saved_on`; three sites' files; no 404 or shorter GET without a deletion | 34,398 | 0 |
| 2. Once, in order, and a retry returns the same reply | A saved turn never changes, and was sent; a key has one position; conflicts have a cause | 167,878 | 0 |
| 3. Replies equal the reference | Every saved reply and digest, and all provisional text | 30,837 | 6 |
| 4. A dialogue resumes on its saved history | No request fails for 180 s; `prompt_tokens`; the saved context was sent | 22,914 | 0 |
| 5. Refusals are explicit | `Retry-After`; a refused request is not saved; no replay is refused; the context limit | 46,329 | 0 |
| Streams, also resumed and followed ones, have no missing or repeated text | Events add up to the reply; ids count tokens | 135,074 | 44 |
| A cancellation keeps the requested text | The cut is a requested one; a response keeps what its client saw | 2,542 | 1 |
| A background turn needs no client | No 404 without a fault | 409 | 0 |
| Tenants and conversations are isolated | Ids, listings, keys and `cached_tokens` | 86,281 | 0 |
| Deletion, listing and erasure | Deleted stays deleted; listings are complete; no text in logs | 27,856 | 0 |
| Deleted text leaves every disk | The search of files | 1,700 | 0 |
| Service continues | No 503 without a fault, or at other nodes 10 s into one; nodes recover; commands succeed | 11,773 | 796 |
| Nodes stay sound | No exit, logged error or leftover turn; SIGTERM gives 0 | 7,120 | 0 |

## Method

Eight nodes at six sites, so five log replicas; two sites have two nodes, so mirrors. The model is `synthetic-small`, and caches
spill. Every link between nodes passes a TCP proxy that blocks or resets it. Clients use all three APIs under three tenants, and
send each attempt to a random node. They duplicate, compete, disconnect, delete and erase. Further clients break streams and
resume them with `Last-Event-ID` or `starting_after`, run turns in the background, follow them, and cancel them. After the load,
every dialogue is read, every node's files are searched, all nodes are killed and restarted, and every dialogue is read again.

The checker of 8a7cc97 was changed only where the contract changed:

- The search of files inflates zlib streams. The same search must find every live message at three sites, so it cannot pass by
  finding nothing. It now covers deleted OpenAI text too.
- `saved_on` must name three sites, and two lost sites no longer excuse a 503.
- Each OpenAI request must have a dialogue of one turn, and `cached_tokens` may show only its own history.
- A cancelled turn is compared with the reference at `max_tokens` = `keep_tokens`, so the reference's own cut is not trusted.
- Another request with a deleted turn's `Idempotency-Key` may get 404 instead of 409, and so may a repeated `DELETE /v1/responses/{id}`.

It detected all 26 corruptions of recording 2: the earlier 17, and 9 for the new checks.

| Recording | Commit | Experts | Attempts | Saved turns | Streams open at a fault | Faults |
| --- | --- | --- | ---: | ---: | ---: | --- |
| 1 | e013fb7 | local | 15,872 | 3,256 | 1 | Wipes of one and two sites |
| 2 | 1c76860 | local | 13,148 | 2,368 | 15 | Kill, SIGTERM, pause, wipe, old disk, drain, reset, partial partition; two sites killed and paused |
| 3 | 073c63a | remote | 9,973 | 1,620 | 114 | Full, partial, one-way and flapping partitions, pause, drain, reset, `recover`, a restart during an outage; two sites cut off and on old disks |
| 4 | d3c2eea | remote | 11,801 | 1,554 | 298 | Those partitions, kill, SIGTERM, pause, starvation, drain, reset; two sites cut off, paused and wiped |
| 5 | 457414d | remote | 9,917 | 1,666 | 148 | Full, partial and flapping partitions, pause, drain, reset, old disk, `recover`; two sites killed and cut off |

Recording 1 was stopped before the final reads and the search of files. Recording 2 had few streams open at its faults, because
local experts make replies short in time. Later ones use remote experts and more stream clients.

## Violations

No saved turn was lost, doubled, reordered or wrong, no text reached another conversation, and no deleted text was found, in
60,711 attempts, 10,464 saved turns and 52 faults. The faults include four kills of the whole cluster.

| Finding | Seen | State |
| --- | --- | --- |
| A Responses stream's `error` event took the `sequence_number` of a later character. A client that resumed after it lost or repeated text. | 43 completed and 6 provisional streams, in recordings 1 to 3. They are all 6 violations of promise 3. | Fixed in 457414d, with a test. Recording 5 had only one such error event, so it says little about the fix. |
| On a shared machine, the nodes that used least CPU were marked slow, shed their turns, and so stayed slow. Busier neighbors counted as healthy although their timers were late too. | 794 of the 796 service violations, in recordings 1 to 3 | Fixed in 680aa2f and 12f12be. Recording 5 had no such refusal. Recording 4 had 52, 52 of them at the node that it starved on purpose. |
| A 503 for an unreachable expert, at another node, while two sites restarted on old disks. | Once, in recording 3 | Not investigated. Half of the nodes were restarting, and two more had been marked slow. |
| `recover` exited with 2 and said that the log was frozen, after one node was silent for 1.6 s during the commit. The cluster served without a second run. | Once, in recording 3 | 9e0965e repeats the requests. The command succeeded in recording 5. |
| `POST /v1/responses/{id}/cancel`, at a node whose links were flapping, saved 1 token although the client had received 20. From the code: if the cancellation moves the turn, the new home has no tokens, and keeps one. | 1 of 138 in recording 4 | Open at 457414d |
| Two `token` events shared an id. The first held back a possible stop string, and a cancellation at that token then released it. A client that resumes between them gets that text only in `complete`. | Once, in recording 4 | Open at 457414d |
| A follower gets 404 for a background turn that still runs, while its home is unreachable or being replaced. Sending the request again gives the right reply. | In recording 5: once during a kill, and probably once during a reset. The table counts only turns without a fault. | Open at 457414d |

## Adapted reproductions

Nine earlier reproductions were adapted to format 3 by an author of the change, and read again here.

- `accept_data_loss_erases_learner_copy` was not as strict: it searched for uncompressed text, and chose its dialogues for three
  replicas in a topology that now has five. It was run with inflation, `log_replicas = 3`, and an assertion that survivors hold copies.
- `damaged_head_keeps_deleted_text`, `live_backup_keeps_deleted_text` and `former_holder_keeps_deleted_text` got an assertion that the
  search finds the text before its deletion.
- `lost_node_at_new_address_unblocks_nothing` now tests another remedy, `recover --lost`. It does not show that a node can return at a new address.
- `erasure_misses_turns_after_accept_data_loss`, `stale_history_after_accept_data_loss`, `failed_copy_stops_voting` and
  `salvage_drops_intact_dialogues` are as strict as before.

All nine passed, in one run each, at 0ff2589 or b0aa909.

## Not covered

- Load and latency. The nodes shared two CPUs, with about 30 clients, so `busy` was rare and no SLO was judged.
- Contexts over 8,192 tokens, standby copies, and moves that saturation causes. Mirrors were on, but no check shows that one was used.
- Real checkpoints, and so replies whose characters span tokens. Tools. HTTPS.
- A different request that takes the `Idempotency-Key` of a stopped one. d84637d fixed a leak there, which these clients could not find.
- Commits after 457414d.
- Under load: power loss, full or damaged disks, clones, upgrades, `rebalance`, three replicas, and three sites lost at once.
- The search of files runs once, 30 s after the load. It finds no KV, and no compressed fragment that has lost its start.
- The contract names features that do not exist yet: client secrets, `backup` and `restore`, `tombstone_days`, `replace_after_s`, and
  a tenant's fresh seeds. It also wants 503 from a draining node's `/health`, where `docs/api.md` says 200.

`patches/independent-check-kit.patch` has the changes to the load script and the checker.

# Second check: entry processes, shared prefixes, secrets and healing

Another model, which wrote none of the code, repeated the check with the same kit. Every node had two entry processes. The contract's five promises and the
table above still apply. These are new, from the contract, `docs/guarantees.md`, `docs/api.md`, `docs/kv-cache.md` and `docs/turn-log.md`:

| Promise | New check |
| --- | --- |
| A prefix is shared only within a tenant and `cache_salt`, and not between secrets | Eight scopes send one system prompt twice to one node, on all three APIs. A scope's first request has no `cached_tokens`, and the second is the control |
| A structured reply is like any other | Keyed requests with a schema, penalties or `logprobs` are broken, duplicated and replayed. Each is saved once, matches its schema, and equals the reference |
| A client secret reaches only its end user's data | Another end user's secret, or the same name's under another tenant, names saved and running turns on every route, and claims their ids and keys. It must see, change, cancel and block nothing |
| Deleted KV leaves every disk | Spill files are searched for the token ids of deleted messages and system prompts. The same search must find live ones |
| A node ends with its entry process | It exits with an error, and no other node's request fails for that |
| Lost replicas are replaced | With `replace_after_s = 8` and seven sites, two are lost and replaced, and then two more. The other three keep serving. All return, on empty disks but for one node |

## Results

Counts of checks are over all recordings.

| Promise | Checks | Violations |
| --- | ---: | ---: |
| 1. Saved at a quorum, and never lost | 82,558 | 0 |
| 2. Once, in order, and a retry returns the same reply | 344,228 | 0 |
| 3. Replies equal the reference, also structured ones | 69,503 | 0 |
| 4. A dialogue resumes on its saved history | 47,321 | 0 |
| 5. Refusals are explicit, and truncate nothing | 45,379 | 0 |
| Streams, cancellations and background turns | 268,977 | 2 |
| Tenants, salts and conversations are isolated | 150,312 | 0 |
| Client secrets | 10,264 | 4 |
| Deletion, listing and erasure | 52,183 | 0 |
| Deleted text and KV leave every disk | 10,857 | 0 |
| Service continues | 36,804 | 18 |
| Nodes and responses stay sound | 62,025 | 0 |

Attempts include those at stopped nodes. Each recording also ends with a kill of the whole cluster. The counters are the nodes' own.

| Recording | Commit | Attempts | Saved turns | Streams open at a fault | `mirror_turns` | Most `shared_bytes`, KiB | Experts and faults |
| --- | --- | ---: | ---: | ---: | ---: | ---: | --- |
| 1 | 7d086dd | 7,790 | 1,250 | 98 | 36 | 0 | Remote. An entry process killed and paused, drain; two sites paused, killed and wiped |
| 2 | 7d086dd | 9,347 | 1,570 | 34 | 55 | 1,080 | Local. An entry process killed, kill, reset, drains; two sites paused and cut off |
| 3 | 7d086dd | 5,282 | 528 | 1 | 2 | 1,080 | Local. Two sites lost and replaced, then two more |
| 4 | 7d086dd | 35,920 | 6,633 | 539 | 80 | 1,296 | Remote. An entry process killed, reset, drain; two sites paused and killed |
| 5 | 7d086dd | 28,528 | 3,995 | 14 | 96 | 4,104 | Local. Partial, one-way and flapping partitions; two sites cut off, wiped, paused and on old disks; four lost in sequence |
| 6 | c884988 | 25,766 | 4,522 | 307 | 134 | 2,808 | Remote. An entry process killed and paused, SIGTERM, drain, starvation, full, partial and flapping partitions; two sites wiped |
| 7 | dd16ca8 | 11,742 | 2,024 | 145 | 104 | 2,592 | Remote. Two entry processes killed; two sites paused and wiped |
| 8 | 0504cff | 14,652 | 2,465 | 97 | 119 | 2,376 | Remote. An entry process killed, drain; two sites killed, cut off and wiped |

Recording 1 had none of the new clients. Recording 4 was the overload, with about 300 clients: 4,194 attempts got `busy`. In recording 5 most faults outlasted
`replace_after_s`, and the shard map reached version 71. A scope's second request found the prefix cached in 586 of 857 cases, so the check of the
first requests could fail. In all, 102 requests of another secret named a running turn.

The checker detected all 34 planted violations: the earlier 26, and 8 for the new checks. The first 26 were planted in recording 5, which had no `busy` to corrupt, and the rest in recording 6.

No saved turn was lost, doubled, reordered or wrong. No text or cache reached another tenant, salt or end user, and no deleted text was in a log or a spill file,
in 139,027 attempts, 22,987 saved turns and 53 faults.

| Finding | Seen | State |
| --- | --- | --- |
| After an entry process was killed, its node took up to 24 s to exit. Meanwhile erasures, cancellations and followers at healthy nodes got 503: they ask every node for a running turn, and that node passed on its closed channel's error. | 12 requests in recordings 2, 4 and 6. Six of them fail two checks | Fixed in 26f0e5a. None in the later recordings |
| A follower that resumes with `Last-Event-ID`, after another request has taken the index, gets that reply from the same token on, and no error. Its text then joins two replies, until `complete` gives the right one. A follower names no request. | Once, in recording 6. It fails two checks | Fixed in 1eae3ae |
| A secret's `PUT` of turn 0 gets 404 for an id that the tenant has used, and 200 for an unused one. So it can tell that an id exists. | Whenever it was tried | As the contract says. Not counted |

The checker or its clients were wrong three times:

- It counted the error that a node logs for its killed entry process.
- It counted four cached tokens of an edited retry as a foreign prefix. They were those of its own dialogue's stopped request.
- In recording 5, a secret sent two different requests for one id of its own, and got 409 four times. The table includes those.

## Not covered

- Latency and capacity. The nodes shared two to eight CPUs with other work.
- `backup` and `restore`, expiry and revocation of secrets, limits per end user, CORS, tools and HTTPS.
- Real checkpoints and large experts. Contexts over 8,192 tokens, and so standby copies.
- No counter shows that a reply backup was used, or that a mirror started before its log read. Drafts were made, but no counter shows that one had branches.
- The reference uses the server's kernels. A structured reply is recomputed from its saved grammar, so only the check against the schema is independent of that.
- Prefix files have no token ids, so the search cannot see them. It runs once, 30 s after the load.
- Under load: power loss, full or damaged disks, clones, upgrades and three replicas.
- Commits after the last recording's.

# A ninth recording, after the fixes to followers and deletions

At 26199d3, with remote experts: two sites killed twice and wiped twice, two partial partitions, a drain, and the kill of the whole cluster. **No violation in 13,205 attempts and 1,988 saved turns.**
115 streams were open at a fault's start, and 71 resumed streams completed.

The checker is unchanged, but the author of those fixes ran it, and changed two things in its clients. A follower sends its whole event id back. The follower of a background turn starts at the
first token, because a `PUT`'s id is no longer a follower's. Its clients do not take a stopped request's `Idempotency-Key`, so only tests cover revocations beside another request.

# Third check: mirrors at other sites, expiry and the operator's procedures

Another model, which wrote none of the code, repeated the check. The promises above still apply. These are new:

| Promise | Check |
| --- | --- |
| A turn that switches to a mirror, runs at a second node after a refusal, or moves is like any other | All earlier checks, with the nodes' counters as proof that those ran. `six-skewed.toml` gives two sites KV memory for one context, so they refuse while others have room |
| Deleted KV leaves mirrors at other sites | The search of spill files. It found most live messages at exactly two sites |
| A tombstone lasts `tombstone_days`. Its expiry loses no turn, and restores no deleted one | `expiry.py`: two sites miss deletions, their expiry and the reuse of the ids by another end user. They were killed, paused or cut off, or return on an old disk, or with KV but no log |
| Healing, backups, and changes of sites and nodes lose no turn, and all but healing fail none | `benchmarks.audit.procedures`, with 8 clients. Its author wrote those features, so it was read first |

## Results

**No saved turn was lost, doubled, reordered, wrong or leaked, no stream missed or repeated text, and no deleted text was found or returned.** One separate scenario, below, erased a saved turn's copy.

| Recording | Commit | Attempts | Saved turns | `busy` | `mirror_turns` | `fallback_turns` | `moved_dialogues` | Faults |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| 1, skewed | e9e35cd | 23,778 | 4,615 | 36 | 280 | 22 | 0 | Starvation, partial and flapping partitions, drain; two sites killed, paused and wiped |
| 2, remote experts | d53d1da | 28,003 | 5,946 | 432 | 941 | 0 | 50 | Starvation, kill, SIGTERM, reset, one-way partition; two sites cut off |
| 3, skewed | ac2b1ed | 21,340 | 4,765 | 73 | 398 | 82 | 0 | Kill, pause, reset, partial, one-way and flapping partitions |
| 4, remote experts | 96cbefb | 24,224 | 4,821 | 315 | 541 | 0 | 43 | Starvation, partial partition, old disk, drain; two sites killed, paused and wiped |
| The audit's `two-sites` on `partners.toml`, with 300 clients | e9e35cd | 45,163 | 10,371 | 13,095 | 1,062 | 0 | 81 | Four rounds of two sites: killed, cut off, wiped, on old disks |

Each ran once. Recordings 1 to 4 use all three APIs, and end with a kill of the whole cluster. The checker detected all 34 planted violations in recording 2. One of them first
planted a count within the system prompt, which is no violation, and was corrected.

| Procedure, at e9e35cd | Saved turns | Failed attempts | Violations |
| --- | ---: | ---: | ---: |
| `healing` | 1,117 | 21, which its crashes allow | 0 |
| `backup`, with 165 restored turns | 337 | 0 | 0 |
| `site` | 3,342 | 0 | 0 |
| `node` | 3,590 | 0 | 0 |
| `expiry` | 831 | 0 | 0 |
| `expiry.py`: 120 deletions and 60 reused ids, and then `recover` and a kill of all nodes | 600 | Not judged | 0 |

In the last, the absent nodes had 238 of the 240 deleted messages in their logs, and all in their spill files. None remained 30 s after their recovery.

| Finding | Seen | State |
| --- | --- | --- |
| A quarantined file's age was judged by its period alone. So a file of a younger history, whose turn was a minute old, was erased within seconds. It may be the only copy. | Found by reading. `quarantined_log.py` reproduced it: an aged cluster starts once on empty disks, and one node then keeps a copy of that directory | Fixed in ac2b1ed. The script and its control pass there |
| A follower got 404 for a background turn. The connections of its entry node were being reset, and that was probably also its home. | Once in recording 2, by a check that is only informative | As documented: both were lost. The repeated request completed |

No other way to lose a turn was found in `core/expiry.py`, the proposer, the recovery's inventory, the backup's listing or the lists of end users. Two documented limits remain.
A quarantined file of the current timeline is erased `tombstone_days` after its last use, not after its quarantine, which can end the only copy after a whole cluster's rollback.
A file from before a recovery is never erased by age, and can keep deleted text.

## Not covered

- Second attempts with remote experts or for lack of compute: all 104 were in the skewed topology. Under a general overload none is made.
- Latency, real checkpoints, contexts over 16,384 tokens, tools and HTTPS.
- Certificate revocation, model changes, upgrades, the healing of full nodes, the rate of catch-up, and a salvage of quarantined files. Some of their tests were read.
- A request that takes a stopped one's `Idempotency-Key`. Revocations beside another request still have only tests.
- Expiry with three replicas, wrong clocks, damaged disks or the OpenAI endpoints, beyond what the `expiry` procedure's clients send. A fault during a backup, a restore, or a change of sites.
- Recordings 1 to 4 search the files once, 30 s after the load.

# Fourth check: quarantine, retention, and operations under faults

Another model repeated the check on the final source, 20a235c. Before its recordings it wrote none of the code, and since then two lines (7b85026). The promises above still apply. These are new:

| Promise | Check |
| --- | --- |
| The new attention kernel changes no reply | The reference of recordings 2 to 6 is that of 0cbcfc0, which has the earlier kernel. One turn with over 10,500 prompt tokens was also recomputed with NumPy |
| A quarantined file loses deleted text by its age, but keeps turns that a rollback abandoned | `operations.py rollback` and `first_period`, and a reading of the rule |
| Retention deletes an id without a saved turn, and never early | `operations.py retention` |
| A backup runs with sites down. Revocation, a model change and an upgrade lose no turn | The other scenarios of `operations.py` |

## Results

**No saved turn was lost, doubled, reordered, wrong or leaked, and no stream missed or repeated text,** in 142,965 attempts, 25,959 saved turns and 68 faults. The violations concern availability.

| Promise | Checks | Violations |
| --- | ---: | ---: |
| 1. Saved at a quorum, and never lost | 97,839 | 0, and 23 false reports |
| 2. Once, in order, and a retry returns the same reply | 471,301 | 0 |
| 3. Replies equal the reference | 68,632 | 0 |
| 4. A dialogue resumes on its saved history | 39,657 | 0 |
| 5. Refusals are explicit, and truncate nothing | 51,080 | 0 |
| Streams and cancellations | 333,141 | 0 |
| Tenants, salts, secrets and conversations are isolated | 191,303 | 0 |
| Deletion, listing and erasure | 59,259 | 0 |
| Deleted text and KV leave every disk | 11,428 | 0 |
| Service continues | 36,251 | 23 |
| A background turn survives one node's fault | 1,545 | 4 |
| Nodes and responses stay sound | 88,053 | 0 |

Each recording ran once, uses all three APIs, and ends with a kill of the whole cluster. The first ran at 7b85026, and the others at 20a235c, beside the test suite.

| Recording | Attempts | Saved turns | `busy` | Streams open at a fault | `mirror_turns` | `moved_dialogues` | Faults |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| 1, partners | 40,279 | 7,039 | 702 | 792 | 279 | 119 | Starvation, partial and flapping partitions, reset, drain; two sites killed, paused, wiped and on old disks |
| 2, partners | 24,196 | 4,138 | 482 | 692 | 40 | 152 | The same, and two sites cut off |
| 3, overload with about 300 clients | 23,580 | 4,149 | 3,056 | 977 | 52 | 67 | Reset, drain, pause, wipe, partial and flapping partitions; two sites killed |
| 4, skewed | 34,039 | 6,811 | 58 | 64 | 293 | 0 | Kill, SIGTERM, pause, an entry process killed, one-way partition, `recover`, a restart during an outage; two sites on copied disks |
| 5, long contexts, three replicas, standby copies | 4,807 | 693 | 1 | 70 | 0 | 0 | Kill, drain, pause, partial partition, wipe |
| 6, partners, light load | 16,064 | 3,129 | 6 | 183 | 99 | 2 | Starvation, pause, kill, partial partition, reset, drain; two sites killed |

The checker detected all 34 planted violations: 33 in recording 3, and in recording 2 the one for which recording 3 had no suitable request.

| Procedure or scenario, at 20a235c | Turns | Result |
| --- | ---: | --- |
| `healing`: two of seven sites lost, healed, and two more lost | 1,077 | 0 violations. 11 attempts failed, which its crashes allow |
| `backup`, `site`, `node`, `expiry` | 357, 2,416, 2,210, 884 | 0 violations, and no failed attempt |
| `expiry.py`: two sites miss 72 deletions and their expiry | 216 | 0 violations |
| `rollback` | 1,240 | An old copy lost its deleted text. After a rollback of all nodes, a newer copy kept its turns through an expiry. `recover` refused to choose, and `--accept-data-loss` brought them back |
| `first_period` | 956 | **Both copies from the first period kept deleted text,** which is the documented limit. `status` named them |
| `retention`, while two sites restart | 38 | Of 28 unsaved ids, the 16 that were retried within the period worked, and 11 of the later 12 were deleted |
| `backup`: two sites killed during it, and a node during the restore | 942 | Both commands succeeded. The 545 restored turns include all that preceded the backup |
| `revocation` | 746 | A process with the revoked certificate ran, and got no turn |
| `model_change` | 276 | 104 turns of the earlier model are unchanged, and all equal the reference |
| `upgrade`, after a kill of 8a7cc97 under load | 288 | Its 220 turns are unchanged, and its clients continued |

| Finding | Seen | State |
| --- | --- | --- |
| A replica could begin to vote without a quorum of voters and record no cold start, if its peers already had its mark. An abandoned turn's only copy was then erased by its age. | Found by reading. A simulated race failed with all 10 seeds, for three and for five replicas | Fixed in 7b85026 |
| Since fdf91e0, an old copy from a cluster's first period keeps deleted text. | A test of the suite failed | A documented limit. This reader's fix, e28837d, judged a rollback to files without marks too rare to matter. [A second reader](tombstone-expiry.md) showed the loss, and 51ddcb7 reverted it |
| When two sites return to a busy cluster, turns at other nodes get 503, "an expert has no reachable replica", for up to 7 s. From the code: a home is alive before its engine has started, and the entry node replaces it only if another node admits turns. | 21 counted in recordings 1 and 2. The check ignores those during a fault's first 10 s, and there were about 200 in all | Open, and a known issue. It may be the first check's uninvestigated 503 |
| Two requests took 197 and 201 s, where the audit allows 180. Each met about ten consecutive faults in an overloaded cluster, and then completed correctly. One resumed stream waited 50 s for three characters. | Recording 2 | Open. Whether the smaller share of retries (4131f6c) contributed was not measured |
| A background turn failed during a partial partition, so that its follower got 404. At that time, homes refused background turns for lack of KV memory. | Four times in recording 3. The two with a `PUT` completed when it was repeated | Open. Under overload, such a turn may not survive the loss of its home |

The checker or its scenarios were wrong three times:

- The search of files missed 23 live messages in recording 5. It cannot inflate a turn that spans two pages. All 21 that were traced compress to about 4 KiB or more, and were read after the kill of the cluster. So it would miss such deleted text too.
- `rollback` first expected `recover` to succeed without a flag.
- `model_change` first gave the reference the wrong model.

## Not covered

- Latency and capacity, real checkpoints, tools, HTTPS, and contexts over 16,384 tokens.
- No counter shows that a stream was paced, that its jitter buffer was full, that a retry had repeated tokens, or that a home lookup fell back. The recordings show only that the text was right. `Timeouts` ran with its defaults.
- `operations.py` has eight clients, which use only unstreamed turns of the dialogue API, and retry every 503.
- Upgrades from 4ef07f7 and 5d0fafb, and the release fixtures: only the suite runs them. Faults during a change of sites, a model change or an upgrade.
- A rollback of only some shards on real nodes, which is the case of 7b85026. Power loss, full or damaged disks, and wrong clocks.
- The five procedures of `benchmarks.audit` use their author's checker.
