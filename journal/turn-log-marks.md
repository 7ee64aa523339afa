# Five replicas, marks, quarantine and the address check

**Problem.** Six known ways lost saved turns, and about 200 single fixes had not closed them. In each, a running node guessed which
of two histories was right, and erased the other. Directory trust, claims, withheld copies, recovery epochs and process ages all served that guess.

**Decision.** A node no longer chooses. It tolerates any minority, detects what it can of a quorum's faults, keeps a stale file
aside, and otherwise waits for `stickymoe recover`. [The manual](../docs/turn-log.md#stale-disks) has the rules.

| Rule | Without it | Mutations |
| --- | --- | --- |
| Catch up from a quorum of other *voters*, or from all | A, B and C save x. A and B are restored, and A reads B, F and G | `count_abstaining_sources`, `catch_up_from_too_few_voters` |
| Every two votes of a quorum pass the fence check | C pairs with the old B and with F, which knows B's successor | `compare_fences_with_first_vote_only` |
| Merge a source again once it votes | A merged the starting B, G died, and A waits for G beside three voters | `merge_each_source_once` |
| A quorum of incomplete files waits | Successors on empty disks catch up from each other | `count_incomplete_disks`, `trust_copied_directory` |
| Marks have a sequence and a clock | Two snapshots of one process look equal; an abandoned history looks newer | `omit_sequence`, `omit_clock`, `use_only_clock` |
| Sources store the mark before the first vote | A former directory counts as complete | `vote_before_sources_store_mark` |
| A stale file is not merged | Its abandoned deletion erases later turns | `merge_stale_disk`, `ignore_later_marks` |
| Ask other nodes before using the file | An abandoned map reaches a node that has no marks | `skip_survey` |
| A non-voter reads only a verified source | An empty B reads the former A before A has reached C | `merge_unverified_source` |
| A later timeline needs two sites | One copy of an abandoned recovery makes every node quarantine its file | `follow_later_timeline_of_one_site`, `ignore_later_timelines` |
| The address selects the process, and a quorum lets it rejoin | An old process fences its successor, which stays fenced | `accept_process_at_any_address`, `never_rejoin`, `rejoin_after_one_route` |

Half of the random schedules ignore marks, because a minority's faults must lose nothing without them. Otherwise nearly every old disk
would be quarantined, and the merge of old disks would go untested. Three scripted races indeed stopped failing without their rule, for that reason.

## Where the design changed

- **The sequence is raised when a mark is sent,** if the keys' digest has changed, and not by each commit. Peers learn it only then, so
  they detect the same copies, and a commit writes no extra page.
- **Verified sources are new.** The model's steps were atomic. With messages, a stale node that first reaches only an empty one passes its check.
- **A node without shards takes a start number too.** Otherwise its copy could bring back an abandoned map.
- **A start asks its peers and 16 others,** not all nodes: only peers have its marks, and 172 nodes would open 29,000 connections.
- **An empty file adopts the highest mark** instead of being quarantined each time a peer shows a higher one.
- **The address is checked on a new connection** if the open one reaches another process. After a DNS change, the open one leads to the old machine.
- **A fenced process rejoins only when a quorum finds it.** With one peer, a split route let two processes fence each other in turn.

## What the simulation refuted

- A replica of a later timeline answered with its higher epoch. Proposers then stopped waiting for the other votes, and tried to fetch its
  map without end: one abandoned copy made a healthy shard unavailable. It now answers without an epoch.
- A process on an empty disk, with a lagging clock, took its predecessor's start number. Its disk was later found stale while another node had
  lost its own, and the shard waited (1 of 300 schedules). The first guess, a random step, only separates clones. The cause was that
  a file without a map ignored its peers' marks.

## Costs

- A copied or moved directory is no longer reused: it needs room for a second log, and a full copy. A moved cluster needs `recover`.
- Marks are per node, not per shard. If a successor on an empty disk has voted on any shard, the original directory is stale for all.
  `recover` then merges it, but asks for `--accept-data-loss`. Two moved directories first needed that flag too, since each new file's
  marks outdated its own quarantined predecessor. A file now stores the highest mark that it found, and `recover` counts a predecessor with that mark.
- A sync pass has two round trips instead of one, and under load a small write on each side.
- With 172 nodes, groups of four shards give a node 27.5 peers on average, against 32.1 with three replicas, and 28 to 32 shards.
