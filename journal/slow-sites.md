# Slow sites

## Problem

`slow-site-workload.toml` stops one edge site for 9 ms of every 10. Such a node still sends most
heartbeats, so it kept its dialogues and its clients. [Earlier work](hot-experts.md#a-slow-site-looked-like-slow-links)
only moved its experts, after about 20 s. In run 1 below, its own dialogues had 5 s first tokens,
and a refusal took 2.7 s at the median.

The cause is the node's event loop. It needs about a sixth of a core, and shares a tenth of two with the
workers. One iteration then takes 0.7-1.1 s, judging by the spacing of its log lines.

## Options

| Design | Finding |
| --- | --- |
| Peers judge by the queue delay of expert calls | Exists, and takes 20 s. It cannot tell starvation from overload or a noisy machine, so it must not move dialogues or refuse clients. Kept for the placement only |
| A site that fails twice is excluded (the flap detector) | Deleted. Each node had a private 120 s memory, and a site that never misses a heartbeat twice stays in use |
| A node judges by its event loop's lag | Not built: an overloaded node lags too |
| **A node measures the CPU time that it can get, and compares it with its peers'** | Chosen. Overload does not lower it, and a shared machine lowers all alike |
| Copy caches from the slow home | Not built. The displaced dialogues' turns need about 3 caches per second, of 5 MB on average, through the starved event loop. The median rebuild waits only 1.4 s |
| The slow node keeps relaying for its clients | Not built: relaying is a large part of that loop's work. Each client instead loses one first attempt |

The verdict is one flag, flooded like a change of liveness. Everything else is the existing handling of a
site's loss, with one exception: a slow site keeps serving experts if its group needs the slots.
[docs/transport.md](../docs/transport.md#slow-nodes) has the conditions.

## Runs

`two-metros.toml` at 176 dialogues per core on four 8-vCPU machines and a generator, laid out as in the
[capacity runs](capacity-on-vms.md#second-round), with 200 s windows and `--drain 30`. *Others* are the turns of dialogues that were homed
elsewhere, without and with the slow site's own clients; the target is 90%. *15 s* is the share of displaced
dialogues with a first token by then. *Steal* is the worst machine's mean, in CPUs. Each row is one run with
its own seed and slow site, so differences of a point or two mean nothing.

| Run | Code | Slow site | Found after | Others | With its clients | 15 s | p95 wait | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 09fe74b, before | edge-a3 | | 94.1% | 92.0% | **70.2%** | 60.7 s | Not read |
| 2 | Two rounds of calls to peers | edge-b5 | 9.3 s | **76.1%** | **75.3%** | **58.8%** | 129.6 s | 0.3-0.5 |
| 3 | One round of calls; minority delays ignored | edge-b2 | 26.8 s | 94.9% | 92.8% | **88.7%** | 22.5 s | 0.1 |
| 4 | Notifications | edge-a4 | 3.1 s | 95.7% | 94.8% | 100% | 4.9 s | 0.6 |
| 5 | 95b0552: the probe counts its running time | edge-a3 | 3.2 s | 98.2% | 96.3% | 100% | 4.0 s | 0.1 |

Run 2 reused run 1's population after a restart of every node; the others had fresh ones. All 17,904 turns
of run 4's population were verified. The other runs were not.

- **The clear gain is in the displaced dialogues' wait.** Runs 1 and 5 slowed the same site on the same machines, and
  the others gained 4 points. Neither run 4 nor run 5 had a badly disturbed machine.
- **Run 2 was overloaded before its fault.** The other metro's homes waited 35-65 ms over their floors.
- **The return.** After run 4, the site was in the plan again 10.6 s after the throttle ended. The next 70 s
  were 98.2% good, with no rebuild. Checks are now rarer, so this takes up to 20 s.
- **A site-loss run at 192 per core is void.** A machine with three sites was lost 30 s into the window, before the
  planned fault. With four sites gone, 28% of the others' turns were good.
- A slow node's 503 took about 50 ms at the median in run 4, and 0.4 s at p95.

## What failed

- **The check ran on the loop that it was checking.** Each `await` cost an iteration, and the first version had about 20.
  In run 3 the calls to peers timed out, and a 10 s backoff followed. Peers are now asked by
  notifications, the last probe blocks the loop, and the backoff starts at 1 s.
- **A ratio alone is not enough.** With all four nodes of a test throttled, one measured 0.037 by chance and
  became slow. The peers must now have a third of their cores, and the node is probed again after their answers.
- **A probe in another thread overstates the speed.** A one-core node at a tenth of its speed measured up to 0.45, and was
  found slow late or never. The first guess was the CPU time of the stop signals, 3% for each of 11 threads. Bounding the
  speed by the probe's own running time cured unpinned nodes (0.08-0.16), but not pinned ones. There a thread runs
  on until the main thread has been scheduled to handle the signal: 0.39-0.42, against 0.09 on the main thread. The deciding
  probe therefore runs there. This came after run 5.

## Placement

None of these changes was measured alone under load.

- **Planning for noise made a metro slower.** In run 2 the metro without the fault loaded 893 and 638 experts,
  and the floors of two homes rose from 106 and 93 to 129 and 121 ms. One of its machines was losing CPU. The likely cause is
  that a queue delay of 4 ms at any one node entered the plan, and stayed for minutes. Only delays that most of the group
  measures now do. The later runs' plans had under 70 loads, except for the repair and the return.
- **Plans that never started.** Four sites of 384 slots hold exactly one copy, so no expert can move. The planner
  no longer searches then. Exchanging experts through the backup group was not built: offline, for each of the ten
  edge sites' loss, a thorough search found nothing 1% better than the repair.
- **Two coordinators.** A member that had lost the coordinator twice in 120 s took it for a flapping site, which
  no other node did. Two short partitions reproduce this at 09fe74b, and no longer do.
- **A site that was excluded for its queue delay** returns sooner: the delay's half-life fell from 60 to 20 s.
  An audit round that stops a site for 20 ms of every 35 took 261 s before, and 143-147 s in three rounds after.

## Audits

`--plan slow-sites` on `one-group.toml`, with pinned one-core nodes on a busy shared machine. Its scenarios were changed
to use the tenfold throttle, most with a second fault. No run had a violation.

| Probe | Turns | Faults | Throttled nodes |
| --- | --- | --- | --- |
| CPU time | 38,507 | 22 | Often found only at a later check, or not at all |
| Bounded by its running time | 20,015 | 18 | 9 of 10 found, 3 at the first check |
| **On the main thread** | 20,021 | 16 | 9 of 9 found, all at the first check |

## Late timers instead of a probe

The speed test above spun on every core for 0.3 s whenever timers were 3 ms late, and made peers spin too. On virtual machines that happened every 10-30 s on
ordinary nodes, and a start of 172 nodes ran it 826 times. It is deleted.

| Signal | Objection |
| --- | --- |
| The event loop's delay, against its neighbors' | A node that runs 1 ms in 10 has a delay of under 10 ms while it is idle. The busiest entry node has more, and must not be shed for being busy |
| Steal time from `/proc/stat` | It misses quotas, other processes and stop signals |
| **The share of randomly timed timers that are late, while usage is under a quarter** | Chosen. It estimates the share of time in which the process cannot run |

Only the last was built. Idle processes that were stopped for 6-46% of the time, as in the noisy scenario, had mean shares of 0.04-0.41. The audit's two
duty cycles, 57% and 90%, gave 0.53 and 0.82-0.87. Averaged over 25 timers, the first peaked at 0.79 within a minute; over 50, at 0.70 in two. So the threshold
is 0.75, over 50. The cluster tests of a throttled node and of a throttled cluster pass unchanged. **It has not run on virtual machines,** where wakeups of an idle vCPU may also be over 1 ms late.

Three faults followed. With eight nodes on two CPUs, the four that used under a quarter of a core became slow: the others, at 21-28%, reported no starvation
and counted as healthy. A neighbor's report now ignores late timers only above a usage of three quarters. With 600 clients on seven such nodes, 49 requests then got 503
from a saturated node, so only a slow node can now be saturated. And the slower detection exposed a false alarm of
the engine's watchdog: stop signals stretch the idle poller's timeout of 1 s to 10, so it is now woken before it is judged.

A node that loses half of its time is not slow, so it still passes `/health` and spoils the turns that enter there. Shedding and the limiter of a saturated node
remain, because the audit's checks of a starved node need their refusals.

## The passive detector's margins are thin

In one of two full test runs with 16 workers, a node that was stopped for 9 ms of every 10 was not found in 120 s. The cause was not
observed. Eight copies of that test beside 22 busy loops all passed, but each figure was near its limit: the node's late timers
levelled off at about 0.78 (limit 0.75), its usage was 0.12-0.34 (0.25), and its idle neighbors' late timers reached 0.41 (0.4). A lateness of 1 ms is
ordinary on a busy machine. The test is unchanged, and now runs after the others. The detector is not fixed: comparing the mean lateness with the
neighbors', instead of counting late timers, would have a wider margin.

## Wakeup delay, relative to the neighbors'

A thread that only sleeps replaces the event loop's timers. It runs without the GIL and preempts the workers, so the node's own load needs no correction by
usage: 7 constants replace 14, and the event loop loses up to 17 wakeups a second. Stand-in processes on two CPUs, 6 s each:

| Busy loops per CPU | Stopped 90%: mean, ms; share over 1 ms | Stopped 50%, for 15 ms | Not stopped |
| --- | --- | --- | --- |
| 0 | 5.2; 0.79 | 5.6; 0.65 | 0.14; 0 |
| 1 | 14.2; 0.83 | 5.8; 0.62 | 0.31; 0.08 |
| 2 | 24.8; 0.80 | 6.5; 0.70 | 0.50; 0.11 |
| 4 | 25.7; 0.72 | 6.2; 0.63 | 0.76; 0.18 |

The share was always within 0.08 of its limit, and the mean is 34-50 times the neighbors'. Real nodes beside six test workers on two CPUs had ratios of 20-130 in each second.

- **The mean cannot tell half from a tenth,** since longer stalls make up for fewer. So the two levels are ratios. The bare round trips of 86 virtual machines
  put the worst at about 8 times the median, which is an estimate: the thread has not run there. At first, a node failed `/health` from 4, and shed its work from 10.
- A moving average was rejected on paper: when all nodes slow down at once, each would pass its limit before its neighbors' reports arrive, and a pause would need clipping.
  The median of nine seconds' ratios has neither problem.
- Subtracting the run queue's delay leaves 0.1 ms on an unthrottled node at any load, but would hide starvation by other processes. It is not used.
- The cluster test first failed twice for other reasons: a saturated node's refusal did not say "slow", and `/health` failed one second before the node was slow.

### On virtual machines, the ratio must not shed

**My estimate was wrong.** On 86 machines, 11 nodes with 30-43% steal beside quiet neighbors passed a ratio of 10, and became slow. They refused or aborted 5.5% of all turns, the run's
largest loss, although their replies were mostly in time. I had derived the ratio from round trips, of a set whose median machine was noisy too.

A ratio now only fails `/health`. A node sheds when its event loop is also 0.25 s late in most seconds. An idle node that is stopped for 9 ms of every 10 is thus only degraded,
so the cluster test and the audit also stop a node for 450 ms in 500.
