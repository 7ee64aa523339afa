# Hot experts, slow sites and lossy links on running clusters

## At 80% of the capacity

Commit cd420c9 on the [split Zen 5 machines](capacity-on-vms.md#second-round), at 176 dialogues per core. Every reply
was verified, and no sample showed a site over its limits. With topic shifts, 98.5% of 10,936 turns were good,
93.2% of the long contexts, and 0.1% had slow gaps. At f0fcae7 and 192 per core, 98.6% of 12,040 were.

### A slow site looked like slow links

With `edge-b5` slowed tenfold at 152 per core, the other sites' dialogues were 88.6%, 76.8% and 86.3% good. In the last
of these runs its metro waited 200-250 ms per pass for 80 s, against 80-130 before. Queue delay was a call's latency minus
the ping's, and a starved event loop delays every ping. So no node measured a queue delay, the planner saw slow
*links*, and its 854 loads made the wait longer. Only the site's second missed heartbeat, as flapping, ended that.

- A link's round trip is now that of the fastest *call*: the workers of a slow node answer some at once.
- A site at which most nodes measure a queue delay is left out of the plan like a flapping one, if it is the only
  such site. Four full sites cannot exchange experts step by step, but the repair after a site's loss fills them at once.
- The delay's half-life while rising fell from 10 to 5 s.

Together they ended the long waits after 20 s; their separate gains were not measured. The first version raised an
error in every round once a site of the *backup* group was the delayed one; a review found that. Most of the
capacity and overload runs' logs were searched for exclusions and failed rounds, and had none. Two other logs matched and were
not read: one from a noisy set that ran 1% loss and the small KV budgets, and the other metro's in the first run below. So a
healthy site may have been excluded there.

| Slow site | Population | Others | With its own clients | Steal on the worst machine, CPUs |
| --- | --- | --- | --- | --- |
| edge-a3 | Fresh | 96.9% | 92.8% | Not read |
| edge-b5 | Seventh run | 90.2% | 87.3% | Not read |
| edge-b5 | Fourth run | **73.3%** | 66.9% | 1.0-2.3, in the same metro |
| edge-b5 | Fifth run | **52.0%** | 49.9% | Up to 0.8 |
| edge-b5, first version, 175 per core, not verified | Sixth and seventh runs | 91.0%, 90.4% | 88.1%, 85.7% | Not read |

**The target of 90% is met on undisturbed machines, with little margin.** Ten homes then carry 211 per core and the
displaced dialogues' rebuilds. In the run with 52%, the slow site was excluded in time, but the *other* metro's
waits rose to 60 ms over their floors, and the cluster began to refuse; steal only partly explains that.

A slow home still kept its dialogues, with first tokens of about 5 s, and a slow entry node answered its own clients after
2 s to over a minute. Only 31-92% of the displaced dialogues had a first token in 15 s. [slow-sites.md](slow-sites.md) continues from here.

## On two metros

The [Zen 4 machine](capacity.md) and the population of its last run, at 64 dialogues per core, with
20-30 s lead-ins. No site was sampled over its limits.

- **Topic shifts,** 185 s: 94.9% of 2,396 turns were good, and 80.7% of the long contexts. Every miss was
  a late first token, as on the standard workload; no gap was slow while 489 experts were loaded.
- **`edge-b5` slowed tenfold,** 120 s: the other homes' dialogues were 86.2% good, and 91.1% of those that
  entered elsewhere. All 172 errors went to clients of the slow node itself, which could no longer finish
  a TLS handshake. Its 503s took 2-52 s, and those clients moved only then. 96.2% of its 110 dialogues recovered in 15 s.

## With parallel prefill

`one-metro.toml` (1-core nodes) on one 8-vCPU VM, with 40 s lead-ins and 150-180 s windows. A tenth of
the dialogues was verified, with no violation, and no site was sampled over its limits. *Others* are
the dialogues that never entered at the slow site and were never homed there.

| Workload | Load per core | Good | Target |
| --- | --- | --- | --- |
| Topic shifts | 80 | 97.8% of 718 | 95% |
| `edge-a5` slowed tenfold | 80 | Others 93.5% of 726 | 90% |
| `edge-a2` slowed, later code | 90 | Others 95.8% of 640 | 90% |
| `edge-a5` slowed, later code, no hedging | 90 | Others **88.9%** of 742 | 90% |
| [1% loss](lossy-links.md), three runs | 90 | 92.9, 92.7 and **89.8%** | 90% |

- The others' misses are spread over the window, not at its start. Four sites have no spare slot,
  and without the central `edge-a5` their floors are 85-126 ms. They also take the site's dialogues.
- The fourth run reused the third's population, in which nine dialogues had gone to `cloud-e`; their
  turns are 1.5 points of its misses. It slowed another site, so it says nothing about hedging.
- The slow site is still declared dead and alive every few seconds. Each return made it the nearest
  holder and prefill helper again, so the later code keeps its measured latency. That code also has
  new kernels, pacing and handover, and this change's own gain was not measured.

At full size, each scenario is one command; `LOAD` is in dialogues per core:

```sh
python -m benchmarks.policies default --workload scenarios/hot-experts-workload.toml --load LOAD
python -m benchmarks.policies default --workload scenarios/slow-site-workload.toml --load LOAD --drain 30
python -m benchmarks.policies lossy --load LOAD
```

## Earlier runs

| Target | Result |
| --- | --- |
| 95% good through topic shifts | 95.2% at 50 dialogues per core. Missed at 70 (92.5%) and 100 (91.3%), on first-token time. Naive: 7.4% and 0.1% |
| No pause, no site over its limits | No `stall` outcome on an undisturbed VM; no sample over a limit |
| A slow site leaves the other dialogues 90% good | 92.0-93.8% on one metro (89.6-89.9% counting dialogues that left the site). Missed on two half-size metros: 88.4% |
| 1% loss leaves 90% good | 91.9-97.9% on two VMs. Missed in the other runs: 86.1% on two half-size metros |

The full-size `two-metros.toml` was **not** run, and no load is a measured 80% of its capacity.

## Method

```sh
python -m benchmarks.policies VARIANT --topology scenarios/one-metro.toml \
    --workload scenarios/hot-experts-workload.toml --load 70 --drain 20 --verify-fraction 0.1
```

`benchmarks/policies/variants.py` defines the variants. Loads are dialogues per core. Each run had one
8-core VM (AMD EPYC, family 26), generator included; `half` runs had one VM per metro. **Every node
here has one core**, so long messages alone make 2-8% of turns miss the first-token limit.

The VMs are noisy. The same run cost 1.6 CPU ms per token on one and 2.7 on another, and the hypervisor
took up to 39% of a VM's time (*steal*; not recorded for codes 1 and 2). Compare rows of one VM.

Over the 79 runs here and in `policy-comparison.md`, every history was checked, and 16,625 of
157,573 saved turns were verified against the reference, with no violation. None of 653,514 samples
of a site's `/admin/status`, two per second, was over `expert_slots` or `max_experts_per_layer`.

Latencies are p50/p95, in ms. "Not good" lists causes of 1% or more. Engine tuning continued between
the versions of the code, so a difference between codes is not one change's own gain.

| Code | Last change that concerns this entry |
| --- | --- |
| 1 | `0cf6577`: several connections per peer on lossy links |
| 2, 3 | `3fc472a`: a site with a queue delay takes no new dialogues. Code 2 has an older engine |
| 4, 5 | `cf09551`: a flapping site is excluded. Speculation now stays on under load |
| 6 | `84e0902`: hedge only to holders that are near enough |
| 7 | `5f5e83c`: a retried rebuild is planned as a rebuild. The broader `c99f810` has replaced it |

No run includes the adaptive decode limit or the separate rebuild queues, which came later.

## Topic shifts

Windows are 300 s. "Loads" counts experts loaded during the whole run. VMs 83 and 17 used seeds 2 and 3.

| Code | Topology | Variant | Load | VM | Steal % | Good % | Not good | First token | Gap | Loads | Verified turns |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | one-metro | `default` | 100 | 7 |  | 91.3 | ttft 8.1 | 145/618 | 96/134 | 729 | 267 of 2777 |
| 2 | one-metro | `naive` | 100 | 8 |  | 0.1 | ttft 44.9, gaps 48.8, busy 3.7, held_up 2.4 | 297/519 | 273/361 | 0 | 221 of 2147 |
| 5 | one-metro | `default` | 70 | 83 | 3 | 83.1 | ttft 9.9, gaps 6.5 | 136/561 | 83/120 | 1759 | 214 of 1933 |
| 5 | one-metro | `striped` | 70 | 83 | 36 | 0.0 | ttft 18.8, gaps 3.0, stall 1.4, busy 51.1, held_up 25.7 | 503/2030 | 177/802 | 0 | 133 of 1347 |
| 6 | one-metro | `default` | 50 | 17 | 0 | 95.2 | ttft 4.8 | 132/294 | 69/112 | 763 | 139 of 1400 |
| 5 | two-metros | `half` | 70 | 71+72 | 7 | 92.5 | ttft 7.4 | 135/459 | 88/116 | 1167 | 4384 of 4384 |
| 5 | two-metros | `half+naive` | 70 | 73+74 | 3 | 7.4 | ttft 50.4, gaps 38.1, busy 2.5, held_up 1.5 | 303/653 | 139/294 | 0 | 298 of 3041 |

The naive policy fails on latency: its 24 layers make up to 33 serial waits per token. The default's
misses are long messages; in the fully verified run, 100% of turns with up to 128 message tokens were
good. Both runs on VM 83 collapsed once its steal rose past 20%, the first in its last 50 s.

**Wrong guess:** a dominant topic was expected to make experts hotter. The five hottest took 29.9% of
calls over a window, against 30.7% on the standard workload; single shifts were not measured.
So these runs show that moving experts does no harm, not that following traffic is what cures the naive policy.

## One site slowed tenfold

`slow-site-workload.toml` with `--duration 180` lets one edge site run for 1 ms in every 10. That also
slows its HTTP, dialogues and log. "Elsewhere" is the good share of turns that neither entered nor were
homed there. "Others" is that of dialogues that never used the site: it also leaves out the later,
held-up turns of dialogues that left it. It was added after reading code 5's turns.

| Code | Topology | Variant | Load | VM | Steal % | Good % | Elsewhere % | Others % | Not good | Hedges |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | one-metro | `default` | 100 | 9 |  | 60.4 | 72.0 |  | ttft 9.0, gaps 6.1, stall 1.2, busy 4.7, unavailable 2.9, error 7.4, held_up 8.3 | 7124 |
| 1 | one-metro | `no-hedging` | 100 | 10 |  | 22.9 | 26.4 |  | ttft 11.3, gaps 33.6, stall 1.4, busy 16.4, unavailable 2.5, error 3.7, held_up 8.3 | 0 |
| 2 | one-metro | `default` | 100 | 11 |  | 19.4 | 22.0 |  | ttft 5.5, gaps 21.5, busy 38.7, unavailable 2.6, error 3.3, held_up 9.0 | 6750 |
| 2 | one-metro | `no-hedging` | 100 | 12 |  | 16.2 | 18.8 |  | ttft 4.1, gaps 28.6, stall 1.2, busy 29.3, unavailable 3.0, error 5.4, held_up 12.2 | 0 |
| 4 | one-metro | `default` | 60 | 7 | 0 | 69.1 | 79.7 |  | ttft 9.9, gaps 1.1, stall 2.1, busy 1.4, unavailable 2.9, error 8.8, held_up 4.7 | 4272 |
| 4 | one-metro | `no-hedging` | 60 | 8 | 4 | 78.0 | 91.2 |  | ttft 10.1, busy 1.2, unavailable 3.2, error 4.3, held_up 2.6 | 0 |
| 6 | one-metro | `default` | 60 | 7 | 13 | 42.4 | 48.0 | 51.6 | ttft 17.6, gaps 23.4, stall 1.4, busy 3.3, unavailable 3.5, error 3.3, held_up 5.0 | 4509 |
| 6 | one-metro | `no-hedging` | 60 | 8 | 0 | 78.3 | 97.0 | 97.6 | ttft 16.6, gaps 1.1, stall 1.1, error 1.5 | 0 |
| 7 | one-metro | `default` | 60 | 3 | 1 | 74.6 | 89.6 | 93.8 | ttft 13.3, busy 2.0, unavailable 1.7, error 4.2, held_up 4.2 | 2258 |
| 7 | one-metro | `no-hedging` | 60 | 5 | 0 | 78.0 | 89.7 | 93.8 | ttft 8.7, busy 1.1, unavailable 2.6, error 4.0, held_up 5.0 | 0 |
| 7 | one-metro | `default` | 60 | 18 | 1 | 74.3 | 89.9 | 92.0 | ttft 14.2, busy 1.8, unavailable 1.7, error 5.2, held_up 2.5 | 2295 |
| 6 | two-metros | `half+no-hedging` | 70 | 4+6 | 5 | 75.3 | 86.5 | 90.9 | ttft 9.9, stall 1.2, busy 1.9, unavailable 5.4, error 1.9, held_up 4.3 | 0 |
| 6 | two-metros | `half` | 70 | 13+14 | 6 | 70.8 | 80.2 | 85.8 | ttft 8.4, stall 1.3, busy 2.1, unavailable 4.7, error 5.4, held_up 6.8 | 6732 |
| 7 | two-metros | `half` | 70 | 75+76 | 6 | 73.1 | 83.6 | 88.4 | ttft 8.6, gaps 2.6, busy 1.9, unavailable 6.1, error 2.0, held_up 5.5 | 10098 |

- **Codes 1 and 2 failed.** The plan was to detect the site by its queue delay, and code 2 gained nothing.
  The site's event loop starved, so it was declared dead and alive every few seconds. Each return
  erased its measured delay and moved up to 1,047 experts. Seeing its peers as dead, it also replanned
  the group for two or three sites.
- **Code 4** leaves a site that failed twice in 120 s out of the plan, and refuses its assignments. Slow
  gaps fell to about 1% of turns, though at a lower load.
- **Code 7.** One healthy home at a time still stalled for seconds. Hedging was the first suspect, and
  code 6 did not help. A displaced client timed out during its rebuild and retried, and the retry was
  admitted as a short prefill, ahead of all decode. Stalls fell from 1.1-2.1% of turns in five of
  six runs to at most 0.2% in four.
- **Hedging shows no gain** once the experts have moved: 93.8 and 92.0% with it, 93.8% without. On two
  metros it was worse, in one pair on different VMs (85.8 against 90.9%).
- The slow site's own turns are almost never good. Its dialogues move only while it counts as dead.
  On two metros it was the busiest entry site, with 23% of the turns.

Two more runs (codes 5 and 6, `default`, load 60) ended before verification because of a bug in a
debugging hook; "others" were 89.7% and 86.1% good. The runs started after them were restarted before
any result, and one VM was lost during a topic-shift run.

## 1% loss on every link

Standard workload; windows are 180 s, or 300 s for codes 5 and 6. `lossy` has 8 connections per peer.
The `default` row is a control without the added loss.

| Code | Topology | Variant | Load | VM | Steal % | Good % | Not good | First token | Gap | Hedges |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | one-metro | `lossy+connections-1` | 100 | 13 |  | 54.2 | ttft 11.5, gaps 32.7, busy 1.3 | 183/573 | 127/170 | 66950 |
| 2 | one-metro | `lossy+connections-1+no-hedging` | 100 | 14 |  | 42.9 | ttft 10.4, gaps 41.9, busy 4.2 | 188/484 | 138/182 | 0 |
| 2 | one-metro | `lossy` | 100 | 15 |  | 0.0 | ttft 4.5, gaps 9.8, busy 66.0, held_up 19.2 | 242/1479 | 198/421 | 27905 |
| 2 | one-metro | `lossy+no-hedging` | 100 | 16 |  | 90.4 | ttft 9.0 | 160/454 | 99/136 | 0 |
| 2 | one-metro | `lossy+connections-16` | 100 | 17 |  | 89.2 | ttft 8.6, gaps 1.2 | 158/429 | 105/140 | 56830 |
| 4 | one-metro | `lossy+connections-1` | 60 | 15 | 14 | 12.4 | ttft 18.4, gaps 45.6, busy 19.7, held_up 3.6 | 229/898 | 143/239 | 34821 |
| 4 | one-metro | `lossy` | 60 | 15 | 39 | 2.6 | ttft 49.1, gaps 9.3, busy 24.9, error 1.4, held_up 12.6 | 385/1190 | 225/549 | 14936 |
| 4 | one-metro | `lossy+no-hedging` | 60 | 15 | 1 | 80.5 | ttft 12.3, gaps 6.4 | 186/876 | 118/144 | 0 |
| 4 | one-metro | `lossy` | 60 | 18 | 2 | 91.9 | ttft 8.0 | 159/365 | 83/116 | 46900 |
| 4 | one-metro | `lossy+no-hedging` | 60 | 18 | 1 | 92.9 | ttft 6.9 | 150/350 | 77/115 | 0 |
| 4 | one-metro | `lossy+connections-1+no-hedging` | 60 | 18 | 0 | 92.2 | ttft 7.8 | 161/369 | 80/116 | 0 |
| 4 | one-metro | `lossy+no-hedging` | 60 | 19 | 0 | 97.6 | ttft 2.4 | 133/237 | 24/113 | 0 |
| 4 | one-metro | `default` | 60 | 19 | 0 | 97.9 | ttft 2.1 | 114/185 | 24/112 | 2391 |
| 4 | one-metro | `lossy+connections-16+no-hedging` | 60 | 19 | 0 | 97.9 | ttft 2.1 | 135/238 | 24/112 | 0 |
| 6 | one-metro | `lossy` | 60 | 16 | 7 | 87.2 | ttft 11.6, gaps 1.0 | 185/542 | 108/139 | 37101 |
| 5 | two-metros | `half+lossy` | 70 | 75+76 | 4 | 86.1 | ttft 12.5, gaps 1.2 | 173/636 | 112/138 | 147242 |

- **Connections.** A loss blocks its connection for two round trips, and a prefill frame of about 40
  packets is likely to suffer one. At load 100, one connection left 33-42% of turns with slow gaps, and
  8 or 16 left about 1%; each row is another VM. At load 60 on one VM they gain almost nothing
  (92.2 against 92.9%). Sixteen gain nothing over eight. VM 15 was disturbed in most of its runs; a
  spot check during its code 2 run showed 16% steal.
- **Hedging does not help against loss.** The retransmission arrives after three round trips of 2-5 ms;
  a hedge starts after two and usually needs a holder 6-22 ms away. On VM 18 it cost 1 point and 9% more
  CPU. It stays on because it replaces a 50 ms timeout when a peer falls silent. Code 6's own gain was
  not isolated.
- **A hedge to the same peer** was not built. It would answer after three round trips too.
- **Datagrams are not warranted.** They would remove head-of-line blocking, which eight connections
  already do. What remains is the retransmission in each prefill layer: on VM 19, 19 ms of the median
  first token and 52 ms of its p95. Only forward error correction could remove that. Neither was built.

## Gather site

Standard workload, 90 s or 100 s. Frames and bytes are expert traffic of all nodes per generated token.

| Code | Topology | Variant | Load | VM | Good % | First token | Gap | Turn, s | Frames | Bytes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | hub-and-spoke | `default` | 60 | 19 | 92.6 | 105/356 | 65/86 | 11.1/34.7 | 56.4 | 22886 |
| 2 | hub-and-spoke | `gather-home` | 60 | 19 | 68.1 | 91/355 | 48/169 | 13.7/46.1 | 29.2 | 13862 |
| 6 | hub-and-spoke | `gather-home` | 40 | 10 | 58.5 | 159/383 | 56/152 | 12.8/44.1 | 31.1 | 16089 |
| 6 | hub-and-spoke | `default` | 40 | 10 | 94.7 | 116/296 | 67/94 | 10.3/32.2 | 51.3 | 26782 |
| 2 | thin-link | `default` | 60 | 18 | 94.6 | 136/330 | 77/125 | 14.4/46.0 | 28.0 | 14098 |
| 2 | thin-link | `gather-home` | 60 | 18 | 94.9 | 120/314 | 74/104 | 14.1/43.2 | 21.8 | 11479 |
| 6 | thin-link | `gather-home` | 40 | 9 | 97.3 | 127/241 | 56/96 | 10.5/33.6 | 24.8 | 12985 |
| 6 | thin-link | `default` | 40 | 9 | 96.9 | 130/238 | 61/112 | 11.6/34.2 | 36.1 | 16455 |

- **Hub and spokes.** Relays gain 24 and 36 points of good turns, and take the p95 gap from 152-169 to
  86-94 ms. They do not save bytes overall: the second hop adds 65%, and the hub ran at 85-93% CPU.
- **Thin link.** Relays gain no time at these loads and add 23-27% to the bytes. Without them, home
  selection gave `edge-a2` no dialogue and it idled at 12-14% CPU; with them it took its share. That
  should matter near capacity, which was not measured.

## With layouts, on a half-size paired metro

`paired-metro.toml` with one core and half the KV per node, at 90 dialogues per core, on 14 CPUs of a machine whose other CPUs were overloaded. `benchmarks.noisy_run --steal-scale 0`,
with history templates, and one window of 70 s and about 650 turns per row. About 1% of the turns were recomputed, without a violation. Sites' limits were not sampled.

| Scenario | Good | Target | On time | First token, ms: half / 95% | Cohort pass, ms |
| --- | --- | --- | --- | --- | --- |
| Flat workload | 98.3% | | 98.0% | 141 / 237 | 106 |
| Hot experts, shifting every 30 s | 96.6% | 95% | 91.5% | 154 / 258 | 153 |
| 1% loss on every link | 97.2% | 90% | 94.1% | 145 / 255 | 143 |

**This is not the full scenario, and the load is not a measured 80% of its capacity.** Queueing at the homes and frames' lateness rose in the last two rows, as did the machine's other load,
so the passes' differences are not the scenarios' alone.
