# The independent audit

## Problem

The five promises must hold on real processes while nodes fail under load. The audit was written by
a model that wrote none of the server. [docs/guarantees.md](../docs/guarantees.md) lists the promises
and the check for each.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Linearizability | A dialogue's state only grows, so each response bounds it. One sort per dialogue. | A general search over orders: exponential, and unnecessary. |
| Durability | Read a copy of a site's files after each kill. | Only at the end: background repair has hidden every early acknowledgement by then. |
| Partitions | A TCP proxy that stops reading one direction. Old bytes arrive after healing. | `/admin/links`: two-way only, and the node knows about it. Firewall rules need root. |
| Full disk | `RLIMIT_FSIZE` 0. Real `ENOSPC` was used on the separate machines. | A small mount needs root. |
| Hitting a commit | Inject from the client's callback on the last token; commits cross a 10-14 ms link. | Random times: no evidence of which phase was hit. |
| Load | Replies of 1-8 tokens, 8 MiB of KV memory: many commits, spills and refusals. | The standard workload: far fewer turns per fault. |
| Verification | One process per core. | Threads: 39,145 short turns took about 5 minutes on an oversubscribed machine. |

## Bugs found

| Bug | How it was found | Fix |
| --- | --- | --- |
| A home cut off from two log replicas, but not from the entry node, answered 503 until the partition healed. 3 of 8 dialogues were stuck. | Reading the router. The first reproduction passed, because that home also lost its experts and was replaced for that reason. | The home reports that it has no quorum, and an entry node that has one replaces it. |
| A node killed while salvaging a corrupt log never resumed, so one damaged record became the loss of its whole replica. Its peers repaired it. | Tracing the false alarm below. | Every start salvages the keys that are still missing. |

Not fixed: damage inside an idle dialogue's entries is found by a scan of four dialogues a second,
which is 69 hours for a million. The replica counts as healthy until then. (Fixed later:
[turn-log-damage.md](turn-log-damage.md).)

## Mistakes in the audit

- The disk check read only `turn-log.sqlite`. A node killed while repairing injected damage still has
  those turns in `turn-log.corrupt`, so three runs reported `not_durable` (28, 32 and 150 times). It
  now reads both files. The disks of the first two runs were kept, and pass. The third's findings
  came from mid-run states; they match two kills within a second of the node's "turn log is corrupt"
  message, and its final disks pass either check.
- Two runs ended with "Address already in use": on those VMs the ephemeral range began at 16,384, so
  an outgoing connection took a killed node's port. Test ports now stay below the actual range.
- One client sent `system` with a skipped index, and rightly got 400.

## Does it catch a broken server?

Each mutation ran for 10 rounds (19 faults, 3,600-5,000 turns).

| Mutation | Result |
| --- | --- |
| Acknowledge 90% of log batches without committing | 35 `not_durable`. No client saw anything wrong. |
| GET from the home's memory | 4 `stale` |
| Repeat text after a change of home | 12 `wrong` |
| Count a hedged expert response twice | Turns hang; the retry timeout ends the run. |
| Ignore a spilled cache's checksum | **Missed:** a restarted site's dialogues have moved. After adding `corrupt_cache` on running nodes, 5 `wrong`. |
| Vote before catching up | **Missed:** the third replica is rarely behind. `tests/faults/test_quorum.py` scripts that state, and fails. |

## Runs

`python -m benchmarks.audit`, with the options shown. The VMs were AMD EPYC.

| Commit | Setup | Turns | Faults (in the planned phase) | Violations |
| --- | --- | --- | --- | --- |
| a7a03d5 | All rounds, seed 2, 160 clients, dialogue API only | 39,145 | 111 (106) | The 150 false alarms above |
| 89204d8 | Five 4-core VMs, each `--rounds 24 --clients 64 --think 1`, seeds 21-25 | 46,504 | 232 (225) | 0 |
| 1d443b9 | One 8-core VM, `--rounds 28 --seed 26`; 253 s | 11,842 | 53 (52) | 0 |
| 5173684 | **The default audit**, `--seed 7`; 560 s on 16 shared cores, 4.2 of them used on average | **24,096** | **123** (118) | **0** |
| ffe9d19 | **The default audit, repeated**, seed 1799380919; 565 s on 6 shared cores | **22,771** | **123** (116) | **0** |

The first four precede the salvage fix, and the first also precedes the router fix.

## The second audit

A second auditor, who wrote neither the server nor the audit, ran ffe9d19 once and compared the checks
with the contract and the documentation. The run had 55,173 requests, and 7,028 of its turns used an
OpenAI endpoint. It precedes two changes to admission, e009dcb and c5896db.

### Review of 89204d8: the disk check is less strict

Reading `turn-log.corrupt` is right for a node that was killed during a repair, but only since the
salvage fix (26710d4). Before it, the node never read those turns again, so the "false alarms" were
evidence of a real bug, which the changed check would have passed.

The change is also wider than it needs to be. On copies of one site's final disk, checked as a site
without injected damage:

| Change to the copy | `not_durable` findings |
| --- | --- |
| Zero the log's header | 5,041: suppressing `CorruptLogError` does not hide the loss |
| Rename the log to `turn-log.corrupt` | **0:** the quarantined file counts at any site |

"turn log is corrupt" is an expected error at any site too, so a node that quarantined a healthy log
would pass. **Not fixed:** both exemptions should apply only to sites with injected damage.

### Additional checks of this run's record

These were made once, and are not part of `benchmarks.audit`.

| Check | Result |
| --- | --- |
| Final disks, without the quarantined file or the exemption for damaged records | 0 findings. The mid-run states were not kept. |
| Each "turn log is corrupt" follows `corrupt_log` at that site | All 11, after 5-181 s |
| A replay of a completed turn never gets `busy` | 0 of 2,127 did; 1,913 other requests did |
| Replies equal the `numpy` reference | 108 turns of 10 random dialogues, no difference |

One quarantined file remained. Its node found the damage during the final reads, and was killed
within a second of catching up; the deletion runs every 2 s.

### What the default audit does not check

Each row of the table in `docs/guarantees.md` has the check that it describes. The gaps:

| Promise | Not checked |
| --- | --- |
| 1. Durability | `fsync`: a killed process keeps its page cache. OpenAI turns name no sites, so their disk check is only at the end, after repair. |
| 2. Exactly once | `Idempotency-Key`, `GET /v1/responses/{id}`, and altered or imported histories, other than branches by an edited request. |
| 3. Reference | The audit uses the `fast` backend, which shares the server's kernels, and only `synthetic-small`. |
| 4. Resumption | Long rebuilds: the longest context was 1,077 tokens. Partitions from only some sites. Progress during a fault is required only in rounds with one fault, 20 of 63. |
| 5. Overload | `Retry-After`. The context limit is exceeded only by `max_tokens`, never by history. Every `busy` came from KV memory, none from the decode limit or the rebuild queues. |
| Others | Tenant isolation and limits, the purge of KV caches on DELETE, retention, drain, site changes, expert slot limits, and the absence of text in node logs. |

## A run that stopped on two overlapping faults

At 0a5adcf, which limits both corruption exemptions to sites with injected damage, seed 1799381698
stopped after 3,600 turns: a request got `unavailable` for 180 s. edge-a2's log had been damaged in
one round, and it found the damage 0.4 s after the next round killed edge-b1. It could not catch up
without edge-b1, and the round kept edge-b1 down until its probe completed. That is two replicas out
of service, which the design does not cover, but the round assumed one. A single-site fault now also
ends when a site reports damage that was injected earlier. The weakness that remains in the product
is that latent damage can surface during another site's outage.

**Independent review.** One run of the same seed at 6154123, on six cores: **20,118 turns, 46,349
requests, 123 faults (116 in the planned phase), no findings.** The seed repeats neither the timing nor
the target sites, so this run does not reproduce the stall or show recovery from it.

- **The diagnosis holds.** In the failed run's record, all 83 `unavailable` responses to the probe
  report no quorum among edge-b1-1, edge-a2-0 and edge-c1-0. edge-a2 logged the damage, then failed to
  sync with edge-b1, which was never restarted. One correction: it logged the damage 0.6 s after the
  kill, which is 0.4 s after it detected the kill. That run ended before the final checks, so it is no
  evidence of correctness.
- **0a5adcf is stricter.** It only removes exemptions. A site stays in `corrupted_sites` after its
  repair, however; by the end of this run that was four of six sites.
- **3d6f003 is as strict for true single faults.** Without a new corruption report from a site with
  injected damage, the fault still lasts until its probe completes. The 180 s timeout and the checks of
  replies and disks are unchanged.
- **Its condition is broader than necessary.** It does not check that the reporting node is a replica of
  the probe's shard, and `faults.jsonl` does not mark a fault that ended early. Such a round could miss
  a failover bug. The node logs show the condition in one of this run's 20 single-site rounds
  (`old_disk`, replica, prefill). That probe completed 1.3 s after the kill, saved on two other sites,
  and the restart completed at 4.9 s.

Verdict: both changes are accepted. The product's weakness remains, and is listed under "Limits" in
`docs/guarantees.md`.

## Closing four gaps

These additions were written by the model that also changed the log's [repair of damage](turn-log-damage.md).

| Gap | Addition |
| --- | --- |
| Long contexts | Four more clients send 1,000-4,000 tokens a message, with every behaviour of the others. Twelve faults hit a 3,000-token prefill on 3,000 tokens of history. The context limit rose from 4,096 to 12,288, and KV memory from 8 to 12 MiB to hold it. |
| `Idempotency-Key` | Half of the OpenAI requests have one. Two requests race for a key, and both are then resent: exactly one may be served. |
| Tenants | Three. A fifth of the dialogues run in two tenants at once, with one id and the same keys, and half of those start with identical requests. Any leak then fails an existing check. Probing for 404 would miss a shared history index. |
| Partitions | `partial_partition` and `partial_one_way` cut a site from a random proper subset of the others, which includes the probe's home. |

Three checks became stricter. A single-site fault no longer ends when old damage is reported. An oversized
turn now exceeds the limit only by its history. And ending a partition used to heal every concurrent one,
which shortened them; each now removes only its own blocks.

One short run on three shared cores, `--rounds 10 --clients 32 --long-clients 2 --seed 3 --turns 500`:
1,860 turns and 18 faults, no violation. 47 turns had a long message and 326 a key; the longest prompt had
9,525 tokens. A second run, with 64 clients and nine chosen faults (five partial partitions, six in a long
prefill, one with damaged entries), found none in 2,272 turns. It had only 2 `busy` responses; the first had 42.

That left the tenants' KV caches, tenant limits and `GET /v1/responses/{id}` unchecked.

## The third audit

A third auditor, who wrote neither the server nor the checks above, compared them with the contract and
the documentation. It covers parallel prefill, handover, standby copies, prefill during a reload and the
log's repair. **Five runs of 1dfb0a1 had 358,176 turns, 656 faults and no violation.**

### Gaps and additions

| Gap | Addition |
| --- | --- |
| A shared cache changes no reply, so no check could see one. OpenAI usage was discarded. | A fourth tenant repeats others' requests and histories, and names their dialogue and response ids. A tenant's first request for a dialogue must have no `cached_tokens`. |
| Status codes and `Retry-After` were not recorded; the client substitutes 1 s for a missing header. | Both are recorded and checked. |
| A replay could get `busy`, or report another `home` or `usage`. | Checked, with `GET /v1/responses/{id}` as one more replay. |
| The default topology hardly reaches a standby copy: 10,000 tokens nearly fill its 12 MiB. | `large-caches.toml`, and twelve faults on the home of an 11,000-token context. |
| Nothing showed whether a mechanism ran. | `coverage` in the report, from the nodes' counters and logs. |
| Messages or keys in node logs. | Checked. |
| One load client's retry timeout ended the run before any check. | It is now a violation, and the run continues. |

### Does it catch a wrong record or server?

Fourteen corruptions were each put into a real record at five random positions, and all 70 were reported:
a lost turn, a changed reply and a digest changed consistently everywhere (each for both APIs), a doubled
turn, swapped turns, one saved site, a stale GET, `busy` for a replay, no `Retry-After`, a cache hit for
another tenant, and a GET of another tenant's dialogue. The unchanged record passed.

A server whose cache key omits the tenant got 5 `not_isolated` in 716 turns, and no finding from the
earlier checks. Only 4 of 13 outsider turns had a hit, since a hit needs the same home.

### Runs

Each is a local cluster on one 8-core AMD EPYC VM. Every run that was started is listed. C, D and E ended
at their `--time-limit`, before the last rounds.

| Run | Options |
| --- | --- |
| A | `--seed 80740` (the default audit) |
| B | `--seed 80742 --clients 48 --long-clients 2 --think 1`, `large-caches.toml` |
| C | `--seed 80741 --clients 400 --think 0.5 --time-limit 1320`, `large-caches.toml` |
| D | `--seed 80758 --clients 256 --think 1 --time-limit 480` |
| E | `--seed 80759 --clients 128 --long-clients 8 --think 1 --time-limit 480`, `large-caches.toml` |

| | A | B | C | D | E |
| --- | --- | --- | --- | --- | --- |
| **Violations** | **0** | **0** | **0** | **0** | **0** |
| Rounds run, of planned | 81/81 | 93/93 | 70/93 | 52/81 | 60/93 |
| Faults (in the planned phase) | 159 (153) | 171 (163) | 124 (118) | 99 (96) | 103 (94) |
| Requests | 75,964 | 44,182 | 526,653 | 160,672 | 99,427 |
| Turns | 32,820 | 20,012 | 201,144 | 60,299 | 43,901 |
| of which OpenAI | 10,179 | 5,796 | 61,814 | 18,707 | 13,318 |
| Longest prompt, tokens | 11,347 | 15,097 | 15,159 | 11,297 | 15,481 |
| `busy` for KV memory | 1,133 | 0 | 42,907 | 28,668 | 605 |
| `busy` for compute | 0 | 0 | 31,821 | 0 | 0 |
| `busy` for queued prefill | 0 | 0 | 84 | 0 | 14 |
| Slowest turn with its retries, s | 16 | 12 | 113 | 75 | 25 |
| Handovers | 971 | 20 | 3,300 | 858 | 1,046 |
| Parallel prefills (failed, so the home computed the prompt) | 1,053 (302) | 851 (197) | 9,169 (2,459) | 2,364 (372) | 1,663 (286) |
| Cache loads, GB (failed loads) | 7.0 (210) | 0.3 (11) | 31.4 (139) | 14.6 (262) | 6.6 (51) |
| Standby probes that moved: from a copy, rebuilt | | 7, 0 | 0, 3 | | 2, 5 |
| Log damage found (repaired by a copy) | 15 (4) | 11 (3) | 8 (1) | 7 (1) | 12 (1) |
| Outsider turns checked for cache hits | 415 | 248 | 2,501 | 752 | 508 |
| Other tenants' response ids refused | 170 | 98 | 898 | 262 | 188 |
| Turns also checked with the `numpy` reference (short dialogues) | 60 | 57 | 99 | 74 | 62 |

Two observations cost time, not correctness, and their causes were not traced:

- Under load, 8 of 10 long contexts were rebuilt after their home's loss. A node takes no copy unless its
  pressure leaves room for it, and an 11 MiB copy is a third of this topology's KV memory.
- 24% of parallel prefills failed, with constant faults and nine workers on eight cores.

### Still not checked

- Prefill during a reload has no counter. Every load takes that path, but the overlap itself is not measured.
- `fsync` (last checked on [separate machines](#separate-machines), before these mechanisms), and any model
  but `synthetic-small`.
- Contexts over 16,384 tokens, tenant limits, retention, expert slot limits, and the purge of KV caches on
  DELETE. Drain and site changes run only in `tests/faults`.
- Progress during a fault is required only of the probe turn, in rounds with one fault.

## The fourth audit

A fourth auditor, who wrote none of the server, audited the source of c9bd91c. **Nine runs had 584,430
turns, 1,398,428 requests and 461 faults. They reported three findings, all traced to two errors in the
audit's own checks, and no violation by the server.** Every reply was compared with the reference.

### Gaps and additions

| Gap | Addition |
| --- | --- |
| No node was pinned, so no worker was. | `--pin`. Coverage counts the status samples of nodes with several pinned workers. |
| No fault slowed a site, and groups of two sites cannot exclude one. | `--plan slow-sites` on `one-group.toml`. |
| Random damage seldom ends in a copy (4 in run A), and no fault aimed at one. | `--plan log-repairs`. It checks the new file at once, with no exemption for damage. |
| Every link was slow enough for reads on the delivery timer, so no node had both kinds of channel. | A 1 ms link in `one-group.toml`. In run E, `/proc/PID/fdinfo` showed 12 channels per node, of which 2 were urgent at that link's ends and none elsewhere. |
| Expert limits were not checked. | Each node's status is checked twice a second. |
| Nothing showed which condition for handover had occurred. | Samples with `is_overloaded`, and with `memory_pressure` over 0.9. |

### Runs

Two to four clusters ran side by side on one 32-vCPU Zen 4 VM, on 8-10 CPUs each, partly shared. Every
run that was started is listed here or under the mutations. `GROUP` is `--plan slow-sites --pin --clients 48
--long-clients 1 --think 1 --turns 0` on `one-group.toml`. A and B used the audit before these additions.

| Run | Options | Rounds | Turns | Faults (in phase) | `busy` | Handovers | Findings |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A | `--seed 101801` (the default audit) | 81/81 | 34,912 | 159 (156) | 1,068 | 1,159 | 0 |
| B | `--seed 101802 --clients 400 --think 0.5 --time-limit 420`, `large-caches.toml` | 20/93 | 80,357 | 40 (36) | 35,558 | 2,126 | **2** |
| C | `--seed 101803 GROUP --rounds 2`, a draft with only the tenfold slowdown | 2 | 8,264 | 3 (3) | 0 | 0 | 0 |
| D | `--seed 101822 --plan log-repairs --long-clients 1 --think 0.5 --turns 0` | 20/20 | 155,130 | 36 (36) | 3,110 | 4,824 | 0 |
| E | `--seed 101811 GROUP --time-limit 1000` | 5/10 | 40,849 | 8 (8) | 1 | 33 | 0 |
| F | `--seed 101808 GROUP --time-limit 1000` | 4/10 | 42,349 | 7 (7) | 0 | 26 | **1** |
| G | `--seed 101840 --pin --clients 400 --think 0.5 --time-limit 660`, `large-caches.toml` | 30/93 | 105,398 | 60 (53) | 63,700 | 2,510 | 0 |
| H | `--seed 101841 --pin --clients 256 --think 1 --time-limit 720` | 71/81 | 84,141 | 140 (128) | 52,550 | 2,178 | 0 |
| I | `--seed 101807 GROUP --rounds 4 --time-limit 700` | 4/10 | 33,030 | 8 (8) | 0 | 29 | 0 |

The faults: 52 `kill`, 45 `pause`, 36 `partition`, 36 `block_outbound`, 34 `block_inbound`, 34
`partial_partition`, 35 `partial_one_way`, 32 `full_disk`, 34 `corrupt_cache`, 27 `wipe`, 27 `old_disk`, 25
`corrupt_log`, 20 `damage_entries`, 13 `slow`, 2 `starve` and 9 `cluster_restart`.

- **Slow sites.** E, F and I cover all ten scenarios. All 13 slowed sites were excluded for their queue
  delay, six of them coordinators, and all returned, usually after about three minutes.
- **Log copies.** In D, all 16 second faults hit a copy in progress, and all 20 repaired sites held every turn.
- **Pinned workers and handover.** G and H had 4,343 samples with several pinned workers, 897 with
  `is_overloaded` and 2,005 with memory pressure over 0.9.
- 512 turns of short dialogues, from every run but C and D, also equal the `numpy` reference.

### Two errors in the checks

**B: two `not_purged`.** Both replicas had a purged head and no entry row. The match was the tombstone's
key in the index of `heads`: its bucket ends with the byte `<`, and both row ids start with `>`. The
marker in messages was `<tenant/id>`, so the key looked like one. It is now `<tenant:id>`, which has the
same length and position, and which no key contains. Runs F to I used it.

**F: one `stalled`.** The new check waited for a "changing placement" entry with the whole group. The site
had returned, but that plan moved no expert and so logged nothing. 110 s before the timeout, its
`forecast.meets_slo` was true, and in 2 s it served 25,910 expert calls and decoded 128 tokens. The check now
waits for `meets_slo`, which is false while a coordinator calls the site slow, with the same timeout.
Run I used it. This is indirect: it does not show that the planner uses the site again.

Both changes were [reviewed later](#the-last-check): the second is less strict than the check it replaced.

### Does it catch a wrong record or server?

| Mutation | Result |
| --- | --- |
| The log's copy ends after its first pass (seed 101830, three rounds) | 38 `not_durable` |
| A delayed site is never included again (seed 101815, one round) | `stalled`, once with each version of the check |
| The third audit's fourteen corruptions, five times each, in C's record | All 70 reported, and the unchanged record passed. A first attempt used another topology's context limit, and so rejected that record too. |

### Observations that cost time, not correctness

- **Two coordinators can compete for two minutes.** After a 4 s partition of one member in E, that member
  took the coordinator for a flapping site and logged 211 plans in 120 s, most of them the same repair. In
  C, a recovered coordinator and its successor replanned against each other for 55 s. The cause of the
  member's view was not traced.
- **A copy under writes is slow.** It took about 70 s for 79 MB, and 113 s after 155,000 turns, on shared
  CPUs. A longer run would exceed the check's 120 s.
- Under overload, the slowest turn took 125 s with its retries (G), against the audit's limit of 180 s.

### Still not checked

- `fsync`, separate machines, any model but `synthetic-small`, and contexts over 14,638 tokens.
- Tenant limits, retention and the purge of KV caches on DELETE. Drain and site changes run only in `tests/faults`.
- Expert limits between two samples, and over all nodes of one site.
- Whether a given handover was caused by memory or by overload: the nodes count both together.
- Resumption from a standby copy: both counted probes, in B, were rebuilt.
- The old `copy_store` was not run, so `log-repairs` is not shown to reach its livelock.
- The SLO capacity and the scale of the design's target. The audit checks no latency.

## The last check

A fifth auditor, who wrote none of the code, audited f0fcae7 once. Its source differs from c9bd91c only
in the longer `Retry-After`. **38,859 turns, 125,231 requests and 27 faults (24 in phase) had no
violation.** Every reply was compared with the reference.

```sh
python -m benchmarks.audit --topology benchmarks/audit/large-caches.toml --seed 111207 --pin \
    --clients 400 --think 0.5 --time-limit 310
```

The run completed 15 rounds on 14 CPUs of the Zen 4 VM, five of them shared with the mutation below. It
had 40,702 `busy` responses and 814 handovers, and 11,421 responses had a `Retry-After` of 25 s. The
audit's clients ignore that delay, so the run says nothing about the waits of clients that honour it.

**The marker (65dd20d): the explanation holds, and the check is as strict.** The bucket of the reported key
is 0x8c3c, which ends with `<`. One `heads` row with that key, row id 0x3eb2 and no text matches the old
pattern but not the new one. In this run's files, the new pattern found all 1,848 undeleted dialogues of the
dialogue API, and none of the 737 deleted ones. Neither pattern matches the OpenAI clients' markers.

**The return of a slow site (d795e2a): the explanation is plausible, but the check is less strict.** A plan
that moves no expert does log nothing, so the old check could report a correct server. F's logs no
longer exist, so its trace was not repeated. The new check shows only that no coordinator has called the
site slow for 30 s. A mutated coordinator that clears this status, but never plans with the site again,
**passed it** (seed 101815, one round). Its last plan had four of five sites, which the old check rejects.
Run I therefore shows that a site can take new dialogues again, but not that it is back in the plan.

**Its replacement (5891e33) detects that mutation, but is not as strict as the old check in every case.**
It also requires the latest `planned sites changed` entry to name the whole group. A sixth auditor ran
`GROUP --rounds 1` three times, on 12 CPUs each. Every run finished:

| Coordinator | Seed | Turns | Result |
| --- | --- | --- | --- |
| Unmodified | 112021 | 8,942 | No violation. The excluded site was planned again after 177 s, and experts moved 11 s later. |
| Omits a once-excluded site before it logs the entry | 101815 | 18,595 | `stalled`, as expected. |
| Omits it after it logs the entry | 101815 | 8,694 | **Passed.** Its last `changing placement` entry had four of five sites, which the old check rejects. |

The entry precedes `_plan_target`, so it shows that the coordinator selected the site, not that a plan
with it was computed. Logging the sites after `replan_placement` returns would close that gap. The
source change only adds the log entry, and alters no state or decision of the coordinator.

The entry was then moved there (9165611). One round with seed 113309 had 6,954 turns, one excluded site that
returned and no violation. That round was run by the change's author, and the mutations were not repeated.

**A later review found that check still less strict than the first.** It applied both predicates to the logs of four
real coordinators in one process, after a delayed site had recovered:

| Coordinator | First check | With 9165611 |
| --- | --- | --- |
| Unmodified | Rejected: no expert moved, as in run F | Passed |
| Omits the site in `_plan_target` | Rejected | Rejected |
| Lists the site, but never has a search budget again | Rejected | **Passed** |

The entry is logged in the first round after the return, whose budget is 0. The check now also requires the latest
`placement search finished` entry to name the whole group; the last mutation never logs one. It still does not show
that the planned moves were applied, and neither did the first check. One round with seed 124501 had 2,213 turns, one
site that returned and no violation. It was run by the change's author.

Since then the slowdown uses the load generator's `throttle_processes`, with the same intervals, and the expert limits
are checked by the same function as in the benchmarks. Neither shares code with the server.

**`Retry-After` up to 25 s (f0fcae7): no effect on correctness was found.**

- Memory is bounded: one key per dialogue refused in the last 37.5 s, instead of 10 s.
- One admission in about thirty still goes to a retry. Retries have no order, as before, so a single
  client's wait has no bound. At 25 s, `ClusterClient` makes about five attempts in its 120 s, instead of about 19.
- Refused clients count as waiting for longer. After 300 refusals at once, the limiter's margin ends
  52.5 s later instead of 25 s (the real gate and limiter, with a simulated clock).
- No client in the repository assumes 6 s.

## The seventh audit

A seventh auditor, who wrote none of the server, covered slow nodes, cache recovery, the drain, the new overload
gate and urgent passes. **No run had a wrong, lost or doubled turn, or a `busy` for an applied one. Three runs
failed on liveness, and two of them used the final source.** Every reply of A to L, except H, was compared with
the reference.

It added `--plan shedding`, `--plan restarts`, a check of every node's spill files for deleted dialogues after the last
restart, and a count of nodes that became slow without a slowdown. That count was 0 in B to L (not in A or H).

### Runs

One or two clusters ran at a time on a 32-vCPU Zen 4 VM, with `--pin` on 10-14 CPUs each. `OVERLOAD` is `--clients 400
--think 0.5`, `LARGE` is `large-caches.toml`, and `GROUP` is `one-group.toml` with `--clients 48 --long-clients 1 --think
1`. Plans other than `faults` had `--turns 0`. Runs with fewer rounds than planned had a `--time-limit`. bd3b5cc has the
final source, that of a801d4f.

| Run | Commit | Seed | Plan and options | Rounds | Turns | Faults | `busy` | Findings |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | f1a0674 | 131401 | `faults LARGE OVERLOAD` | 19/93 | 101,519 | 42 | 48,945 | 0 |
| B | 245561a | 131402 | `restarts LARGE --clients 160 --think 1` | 13/13 | 19,434 | 18 | 125 | 0 |
| C | 5a501fa | 131403 | `shedding GROUP` | 7/7 | 10,365 | 13 | 0 | 0 |
| D | c42caf7 | 131404 | `slow-sites GROUP` | 7/10 | 26,178 | 12 | 0 | 0 |
| E | c42caf7 | 131405 | `restarts OVERLOAD` | 11/13 | 63,084 | 16 | 115,218 | **4** |
| G | e628c14 | 131409 | `faults` | 81/81 | 32,085 | 159 | 799 | 0 |
| H | e628c14 | 131410 | `slow-sites GROUP`, killed when the source changed | 3/10 | | | | Not checked |
| I | bd3b5cc | 131405 | `restarts OVERLOAD`, after the fixes for E | 13/13 | 47,557 | 18 | 92,940 | **2** |
| J | bd3b5cc | 131411 | `slow-sites GROUP` | 7/10 | 22,555 | 13 | 0 | 0 |
| K | bd3b5cc | 131412 | `faults` | 81/81 | 36,564 | 159 | 771 | 0 |
| L | bd3b5cc | 131413 | `shedding LARGE OVERLOAD` | 2/7 | 38,043 | 4 | 2,249 | **1** |

An OpenAI request that times out is reported twice, as `stalled` and as `rejected`. A further run with added logging
(seed 131407) reproduced E's drain, and was killed. Two runs without faults (seed 131408, 480 clients, about 36,400
turns each, no finding) compared the waits under memory overload. The slowest turn of the dialogue API took 177 s at
09fe74b and 157 s at 49d34ec, and 93 and 54 turns took over 60 s.

### Findings

| Finding | Found by | State |
| --- | --- | --- |
| A drain's copy stayed at its target if no adoption followed, and DELETE missed it | Reading, then an in-process test | Fixed in ba9bd51, unless the log is unreadable at the expiry |
| DELETE misses a home that adopted a dialogue, saved no turn and was replaced | The same | Documented |
| A replay at a slow entry node got 503 | The same | Fixed in 49d34ec |
| A drain did not end in 180 s: no target had memory to copy or compute one cache | E; in the reproduction it had 9,124 tokens | Fixed in a801d4f: every drain of I ended. Over a link slower than prefill, a refused computation is still repeated without a limit (not reproduced) |
| Two short, warm turns got `busy` for 180 s, because retries had no order | E | Fixed in a801d4f: I's slowest short turn of the dialogue API took 83 s |
| A rebuild of 7,832 tokens, 7.6 of a node's 12 MiB, got `busy` for 181 s | I | **Open,** and listed under "Limits". Rebuilds had no order at 09fe74b either |
| Under overload, a slow node answered neither a new turn nor a replay in 15 s | L, in one of two rounds | **Open,** and listed under "Limits". Since 49d34ec each refusal there costs a quorum read; whether that is the cause was not tested |

No check was eased, so I and L can fail again. Other observations:

- In L, the starved nodes became slow only after 41 and 52 s, and missed heartbeats meanwhile. J's verification
  shared the CPUs during the first. Five caches of deleted dialogues were on disks until L's last restart; their cause
  was not traced. The other runs from B on had none. Caches that are only in memory are not seen.
- In D, a node that was meant to run 43% of the time measured 0.225 once, and became slow.
- In A, a rebuild of 11,687 tokens took 130 s, with other tests on the same CPUs.
- In B, one probe lost its cache in a drain without a second fault. The cause was not traced.

### Changed tests

| Change | Verdict |
| --- | --- |
| `test_overload.py` | As strict: it caught five of five mutations. The new margin for retries had no test (5a501fa) |
| `test_decode_limiter.py` | **Weaker:** removing the floor of the reported pressure, or its cap, passed. Restored in 037e817 |
| `test_pacing.py` | **Weaker:** 64 starting tokens instead of 8 passed. Restored in 037e817 |
| The simulated clock in `test_manager.py` | As strict: the original passes on the new code (5 of 5), and both agree on three mutations, of which they catch one |
| The view count in `test_lifecycle.py` | As strict: it catches an unbounded view cache |
| The one-hour expiry, the flap detector, the remembered latency | Deleted with their behaviour. `test_restart.py` catches a recovery that drops nothing |
| The sample counts in `test_telemetry.py`; the waits of a59a3a8 and bd3b5cc | As strict, by reading |
| The graceful stop in `test_recovery.py` | It now also requires the cache, but no longer covers a new home that has not heard of the stop |
| The audit's search after a return (b6e1a84) | Stricter. A search before the exclusion could satisfy it, so entries now count from the exclusion |

## End users, deletions and operator commands

Seven audits passed a release that lost and exposed turns. Their clients never sent each other's text,
no round ran an operator's command, and caches were checked only after a restart.

| Decision | Reason |
| --- | --- |
| An unkeyed OpenAI request may complete at several positions, but only in its own conversation's dialogues. | The old rule, one position per request, required the sharing that the contract now forbids. A keyed request keeps that rule, and each copy is still checked against its history and the reference. |
| An unkeyed repeat may get `busy`. | The server cannot tell it from a new request. |
| Rounds check the purge at known points. | A continuous monitor would have to excuse each node for 30 s after every fault, which in the default plan is most of the time. |
| KV is searched for as 32-byte chunks. | A reused block has no token ids of its former owner. |
| A successor gets its own ports, and the proxy chooses which process a site reaches. | The old process must stay alive, so it keeps its address. |

### Does it find the release's faults?

On 4ef07f7, without `user` on the dialogue API, which that release refuses:

| Plan | Found |
| --- | --- |
| Any | Dialogues named to up to five conversations, chains broken by another's DELETE, keyed retries saved again after a deletion, and no fresh seeds |
| `conversations` | A short turn waited for another's 1,000 tokens, in 2 of 2 rounds |
| `deletions` | Token ids on disk 30 s after a drain, and up to 92% of a deleted dialogue's KV in other files |
| `retirements` | 124 dialogues on a retired disk; 81 of 200 unreadable after one crash |
| `lost-sites` | 10 `lost` findings |
| `replacements` | Both processes acknowledged turns, and some were lost |
| `full-disks` | 16 of 17 deletions failed, then 115 of 115 reads after the restart; no state named the disk |
| `kernel-caches` | 27 `wrong` findings |

Two first versions found nothing. A crash at a random map version missed the fault in four rounds: it
needs a command that resumes after every copy is complete, so the `interruption` phase was added. Two
`--lost` commands lost no turn until the lagging site stayed cut off for 8 s more, which lets pending
writes expire, and the probes were read before the lost sites returned.

### Runs during the fixes

These ran on successive commits, on a machine with a load of 25-60 on 32 cores.

| Plan | Turns | Seconds | Violations |
| --- | --- | --- | --- |
| `conversations`, before and after the fix below | 1,637; 2,127 | 113; 189 | 9; 0 |
| `deletions` | 9,136 | 425 | 0 |
| `retirements` | 10,800 | 457 | 0 |
| `additions` | 12,303 | 496 | 0 |
| `lost-sites` | 6,310 | 377 | 0 |
| `replacements` | 3,684 | 315 | 0 |
| `full-disks` | 3,429 | 311 | 0 |
| `kernel-caches` | 7,016 | 260 | 0 |
| The default, `--time-limit 420` (62 faults) | 25,274 | 599 | 0 |
| `log-repairs`, four rounds, twice with seed 1799441757 | 18,343; 10,731 | 450; 324 | 1; 0 |

| Finding | State |
| --- | --- |
| A client that stopped on the last token and continued at once extended another conversation's dialogue, in 10 of 10 tries. After a crash of its entry node, it did so after a pause too. | Fixed: a stream is recorded before its first token. |
| The copy of a damaged log had not ended after 120 s. Side by side, copies took 37-68 s, and up to 29 s on 4ef07f7. A node had 1.6 times the keys for 1.14 times the turns. Without load or pauses the copy takes 1.5 s. | No turn was lost. The copy is now paced by CPU time, and this seed passes: see the last section. |

Three errors in the checks gave false findings. Turns of a deleted user were expected on disk, a
keyed request that was stopped and never retried was not attributed to its saved turn, and a full
disk's log message counted as unexpected.

Still not checked: retention with a wrong clock, retiring a failed disk, an operator's change of the
topology during a fault, and a request with both `user` and `safety_identifier`.

## Separate machines

Commit a7a03d5, dialogue API, emulator off: six 4-core VMs with one site each, and 160 clients on a
seventh for 400 s. The 37 faults were 9 power losses (3 of all six machines), 10 partitions (4 one-way,
2 partial), 11 periods of packet loss (2% everywhere, or 20% with reordering and duplication at one
site) and 7 full disks. **29,703 turns had no violation.** After one more power loss of all machines,
each of the 24,148 undeleted turns was in the files of its `saved_on` sites. No mutation was run to
show that this setup detects a missing `fsync`.

The same VMs, idle, with round trips of 4 ms inside a metro and 10-14 ms between metros
(`python benchmarks/idle_latency.py --rounds 1 --seed 1`; one run of six turns each):

| Links | First token, median (range) | Token gap, median (range) |
| --- | --- | --- |
| Emulator, on the undelayed network | 124 ms (121-130) | 42.2 ms (38.7-46.5) |
| Delay applied by the network | 138 ms (125-174) | 48.3 ms (42.6-54.4) |

The forecast floor was 42.3 ms. The delayed network overshot its setting: an HTTP round trip inside a
metro took 4.6-5.8 ms, against 0.2-0.6 ms locally. That is about the size of the 14% difference in
token gap. These links are tunnels between VMs, not a wide-area network, and their speed varies.

## The audit after the fixes for operator commands, end users and deletion

Commit 719c5dd, by a reader who wrote neither the fixes nor the checks. Each plan ran once, three at a
time, with a load of up to 68 on 32 cores. Of the 313 faults, 114 are operator commands.

| Plan | Seed | Turns | Faults | Violations |
| --- | --- | --- | --- | --- |
| The default, `--time-limit 420` | 1799444554 | 22,668 | 65 | 0 |
| `log-repairs`, `--time-limit 420` | 1799441757, which had failed | 28,983 | 17 | 0 |
| `conversations` | 1799445488 | 1,110 | 24 | 0 |
| `lost-sites` | 1799445153 | 5,716 | 40 | 0 |
| `replacements` | 1799445322 | 3,569 | 13 | 0 |
| `full-disks` | 1799445361 | 1,628 | 8 | 0 |
| `deletions` | 1799445082 | 6,611 | 31 | 0 |
| `retirements` | 1799445011 | 10,475 | 54 | 0 |
| `additions` | 1799444557 | 11,363 | 59 | 0 |
| `kernel-caches` | 1799445419 | 5,725 | 2 | 0 |
| Total | | 97,848 | 313 | 0 |

With pacing by CPU time, the nine rounds' copies ended 9, 16, 41, 54, 27, under 33, 30 to 37, 48 and
39 s after the damage was found; the limit is 120 s. Two figures are bounds, because the damaged rows
were gone and the round killed the node before it had logged the end of its copy.

### Checked by hand

These are promises that no plan checks. They ran on six sites made with `init` and `serve`, by the
steps of `docs/operations.md`.

| Step | Result |
| --- | --- |
| `--retire` of a site whose writes fail, with and without a failed write before it | Ends in 5 s and warns that the data remains. After a failed write, `status` and the metrics name the disk. |
| `--lost` of two sites, then `--accept-data-loss`, `init --change-sites` and a rolling restart | Refused without the option. With it, 60 of 60 dialogues verify and continue. |
| A lost site, another node's restart, and the lost node's start on an empty disk | `rebalance` waits and names the remedy, and then completes. No turn is lost. |
| Retention of 43 s | Every dialogue is readable after 15 s. After 75 s all get 404, and no file has their text. |
| Both `user` and `safety_identifier` | Either lists the dialogue. After its erasure, a keyed retry gets 404. |
| A guess of another conversation's first or second message | `cached_tokens` does not confirm it. |

Fifteen reproduction scripts gave their expected results. Two needed a moved import, and the one for
checkpoints had to continue after each refusal.

### Changed checks

| Change | Verdict | Stricter check, made once |
| --- | --- | --- |
| Unkeyed repeats may leave copies or get `busy` | The contract allows both, but the check could be stricter. It does not compare the replies of the copies, and one attempt without a position justifies any number of them. | All 4,344 repeated requests had equal replies, and none had more copies than attempts. One apparent excess was a keyed turn with the same message. |
| After shard moves, two disks replace `saved_on` | Necessary, but weaker than promise 1. The check after each kill is skipped too, and the last one follows a catch-up, so a turn acknowledged on one disk would pass. | All nodes were killed at once during each of six rebalances. All 2,053 acknowledged turns were on two disks before any restart. |
| Disk and fence errors are allowed at the faulted site | Acceptable. The allowance lasts for the whole run, and covers the successor too, whose votes are checked separately. | All 41 such errors were logged within 1 s of their fault's interval. |
| The setup of `test_slow_node.py` and `test_cache_moves.py` | As strict as before: only a precondition changed, and `test_selection.py` covers the choice of the entry node. Two other tests in `test_cache_moves.py` still assume that choice. | |

Still not checked by any plan or by hand: wrong clocks, the periodic integrity check, damaged model
files, the built-in page, `bench` on a trace, and data from 4ef07f7, which are left to the test suite;
`/health` of a node that is cut off; power loss with the new storage code; and a change of the topology
during a fault.

### Copies during a rebalance

The second reader found that, once shards have moved, copies were counted only after catch-up. The `retirements` and
`additions` plans now have a round that kills all sites during a rebalance and counts copies first. Its first run reported 465
turns on no disk, all from the OpenAI endpoints: the round compared state digests, which those responses lack. Comparing
their replies instead, the same seed (1799445717, three such rounds, 1,115 turns) had no violation.

### The `restarts` plan with 400 clients on four CPUs

One run each, with seed 131405. The second has the fixes for silent OpenAI requests, slow catch-up, the log's batch limit and
restarted waits; their gains were not measured separately.

| Source | Turns | Violations | Waits over 90 s | Attempts silent for 15 s | Errors without a quorum |
| --- | --- | --- | --- | --- | --- |
| 21ed652 | 78,138 | 1 stall | 84 | 1,249 | 3,227 |
| ccdc6d7 | 68,336 | 0 | 10 | 199 | 1,130 |

The second run's longest wait was 124 s of `busy`. One of its nodes was briefly saturated twice, and refused 110 requests.

A third run, at 61b2c7e, had no stall in 70,874 turns, but failed with two findings about one 409. Two requests raced for one
`Idempotency-Key`. The claim's log, equal on three disks, shows that the first bound the key, was refused and freed it, and that the
second then bound it. The first one's entry node was killed before its refusal reached the client. The checker excused such a 409 only
beside a `busy` that it had seen, so this was a false alarm. It now [reads the claims from the disks](bugs/audit-false-key-conflict.md).

A fourth run, at 818c800, followed further changes to the OpenAI path. It had no violation in 67,503 turns, and four waits of over 90 s.

Two later runs shared the machine with other tests, at a load average of 50 to 105. One, at 824176f, ended without a verdict: the audit's
own process paused for 6 s, which expired its connect timeout. The other, at 3ac111e, failed with two stalls in 77,333 turns. Both were
chat completions with 8,400 tokens of history, which mostly got `busy` for KV memory, also after their 45 s; that was not traced.
It had 55 waits of over 90 s.

Three runs side by side, on a quieter machine, then separated the source from the load. Long waits did not increase, but a stall remains possible.
648b8a1 raises the silent attempts of unstreamed OpenAI requests without a key from 24 to 235.

| Source | Turns | Violations | Waits over 90 s | Attempts silent for 15 s |
| --- | --- | --- | --- | --- |
| 0e587cf | 69,339 | 0 | 15 | 446 |
| 064bf70 | 67,656 | 0 | 14 | 700 |
| 064bf70 without 648b8a1 | 66,853 | 1 stall | 7 | 540 |
