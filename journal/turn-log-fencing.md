# Fencing and replica replacement

**Problem.** Crashes and partitions lost nothing, but three operator steps did, each reproduced on real logs
at 4ef07f7:

| Step | Result |
| --- | --- |
| A partitioned node is replaced under its name, and its old process reconnects | Two turns were acknowledged for one index. Registration was a compare-and-swap of random numbers, so the old process swapped itself back in. |
| `rebalance --lost C`, which stalls, then `--lost B --lost C` | A saved turn was lost. The first command removed C from the map at once, so the second saw one lost source. |
| One crash while a site is added | 36 of 200 dialogues were unavailable. The new member needed all three old ones before it voted. |

All three are now tests on real logs, and give one acknowledged turn, a refusal, and 0 of 200.

## Rules

The rules come from a model-checked design for one shard and one slot. `membership_races.py` has each
counterexample as a script on the real code. D replaces C, A' is A's successor, and x is a saved turn.

| Rule | Without it | Mutations |
| --- | --- | --- |
| Votes of a superseded process do not count, and it never registers again | A' and C save x; A and B miss it | `ignore_fences_in_votes`, `register_again_when_superseded` |
| Fences are durable, and merged by catch-up | A' and B save x. B is wiped, and reads A and C | `keep_fences_in_memory`, `skip_third_fence_in_sync` |
| A sync from a superseded process does not count, also if that is learned later | The same, in either order of A and C | `sync_from_superseded_source`, `count_superseded_source` |
| Raising one's generation voids earlier syncs | A delayed response lets both duplicates vote | `count_sync_of_earlier_generation` |
| Votes pair, and syncs count, within one epoch | B and C save x after D has read B | `ignore_epochs_in_votes`, `count_sync_of_earlier_epoch` |
| A paged sync stays with one process | B is wiped between D's registration and its first page | `continue_sync_at_another_process` |
| A seal merges caught-up members only | D reads the wiped B | `seal_from_restarted_source` |
| The final epoch needs two seals of this epoch | Only B holds x, and is wiped | `finish_with_one_seal`, `count_earlier_reports` |
| Catch-up in a transitional epoch reads all four nodes | x is on A and on C or D, and A is wiped | `skip_outgoing_source`, `skip_newcomer_source` |
| Only the process that the map names skips catch-up | D saves x with A, is wiped, and votes with B | `exempt_restarted_newcomer`, `newcomer_votes_before_seal` |
| The final epoch carries the sealers' fences | D copies from A and votes with it | `omit_fences_from_map` |
| A replacement starts from a final epoch | B and C hold x, and both are replaced | `overlap_replacements` |
| Any two old members make a seal; afterwards one voter is enough | One crash blocks the shard | `seal_from_all_old_members`, `newcomer_needs_every_source` |
| The epoch changes only when both staying members vote, and a working node is copied first | One crash blocks the shard during the whole copy | `promote_without_staying_voters`, `replace_working_node_before_copy` |
| A learner keeps no fences of its peers | A dead process of A registered at D alone. A catches up from B and C, and D then fences it | `keep_fences_at_learner` |
| A new replica starts empty | After a declared data loss, a returning node's longer history replaces the new one | `keep_old_copy_on_rejoining` |
| In a recovery epoch, all survivors catch up again | Two survivors vote without the third's x | `recover_without_catch_up` |

Learners, paging, the availability conditions and data loss are not in the model.

## Choices

These were decided by argument; only the chosen option was built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Scope of a generation | Per shard, so each shard is one instance of the model | Per process: raising it for a shard that is catching up would revive a superseded voter on the others |
| Scope of `fenced` | The whole process, which equals a crash | Per shard: two processes could each keep a part of a node |
| Identity of a replica | The join version is the first field of a generation. One `fences` field in the map then gives the identity, names the newcomer and carries the seal's fences | Three separate fields |
| Storage of fences | One checksummed row | Reserved keys among the heads, which sync for free: every restart would change every shard's digest |
| Repair passes | Carry one digest of the fences, and register only if it differs | Up to 1,024 reports every 2 s |
| `--lost` | The planned move without its wait for the copy | Its own path in the planner, which was the bug |
| The map's shard is lost | A new log, in the same shard | Rewriting the old log, whose slots the lost nodes may have decided |
| Full disks | Requests that lead to a new payload carry `needs_space` | Refusing all payloads: a turn that one replica accepted could never be finished, so its dialogue could be neither read nor deleted |

A newcomer that missed the seal copies its whole shard from one voter before it votes. Merging one dialogue
at a time would make that wait independent of the data's size; it is not built.

Durable fences cost something: a replica whose disk has failed cannot record a registration. A node that
restarts meanwhile now waits for it, as it does for a site that is down.

## Wrong guesses

- Three scripted races first passed without their rule. A wiped source was rejected for its low generation, not
  for its role; a full disk met the deleted key before the one that did not fit; and the learner had not yet
  received the map. Only the rule-removal check showed that they tested nothing.
- The first long random run lost a turn, and another lost a map. In the trace, the schedule had discarded the second
  disks of two duplicated nodes at once, which is two losses. It now runs one duplicate, and counts its end as a loss.
- Learners first merged fences like any replica, since more fences seemed harmless. They are safe, but 2 of 12,000 random
  schedules ended with a node's only process fenced.
- The command first changed its coordinator after each step without progress. During a change of sites, nodes
  with different configurations would then have moved shards back and forth. It now changes only without a quorum.
- A test overwrote 4,096 bytes of an entry and assumed consecutive pages. Rewritten fence rows leave free
  pages, so the bytes also hit the fence table, which was structural damage. Using those pages up first made the test pass,
  and an independent review rightly called that easing it. The test is as it was, and a copy now repairs the row from memory.

## Independent review

A reviewer who had not written the code found no lost or changed turn, and six faults outside the simulation.

| Fault | Measured | Fix |
| --- | --- | --- |
| A salvage began beside a failed disk, which cannot store its fence | 16 of 16 dialogues unreadable | It waits until every peer can write |
| A salvage made a fenced process a new one | The successor was fenced | `is_fenced` outlives the salvage, which first syncs with every peer |
| A rejoining node erased its old copy in one transaction | Stuck on a 90% full disk | One commit per page |
| The copy that removes damaged rows needed the old file's size | `--retire` never ended on a 58% full disk | It needs room for the used pages |
| Half-accepted turns exceeded two full disks' reserves, and then all nodes restarted | 56 of 140 other dialogues unreadable | `PARTIAL_VOTER` abstains on those keys only |
| Shards that advance by themselves make many map versions, and each step read them all | 419 versions to grow from 76 to 172 nodes (modelled); no quorum at 2,700 | A new log every 32 versions |

## Random schedules

After those fixes, 30,000 schedules (seeds from 40,000) and 10,000 with `--damage` (from 70,000) had no violation:
475,199 saved turns, 392,057 empty or old disks, 14,000 duplicate processes, 58,922 full or failed disks,
36,257 nodes declared lost and 83,115 map versions.

## Cost

4ef07f7 against 8c3c654, which also has the disk reserve, deletion watches and self-tests. Three alternating runs each on
one idle 32-vCPU machine without VNNI: `benchmarks/short_run.py` on two metros at 14 per core (163 turns), and
`benchmarks.turn_log operations`. The changes were not timed one by one.

| Measure | Before | After |
| --- | --- | --- |
| Good turns, % | 98.2, 97.5, 98.2 | 98.2, 98.2, 98.2 |
| CPU ms per token | 5.69, 5.57, 5.74 | 5.70, 5.69, 5.89 |
| Median first token, ms | 124, 120, 125 | 122, 125, 123 |
| CPU ms per append, 64 at once, over all nodes | 4.2, 3.4, 3.4 | 4.5, 4.8, 4.4 |
| The whole command, s | 346, 336, 343 | 378, 416, 358 |

An append costs about 1 ms more. The longer wall time, at equal CPU time, was not traced.
