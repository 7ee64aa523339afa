# SLO capacity on one machine

`two-metros.toml` with real histories on a shared virtual machine of 32 Zen 4 vCPUs, by
`benchmarks.workload_sequence`. Other tenants set its speed: prefill attention took 2.0-3.8 ns per
position within one minute, against 1.5-2.2 on the Zen 5 machine of [batching.md](batching.md). The
*ns* column is that figure. From dbae8c6 it excludes the event loop's preemptions, about 15%.

## Runs

Only the last is a contract run. It shared its population with the failure scenarios, and all 25,985
saved turns equalled the reference. The others had 115-200 s windows, and their replies were not verified.

| Change | Per core | ns | Good | Long contexts | Late first token | Slow gaps | Refused |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Prefetch into L1 (its first 30 s; another job then took the CPUs) | 120 | 3.4 | 82.1% | | | | |
| [Prefetch into L2](decode-attention.md), `cloud-e` a home | 120 | 3.2 | 89.2% | 70.1% | 9.1% | 1.7% | 0 |
| `cloud-e` idle, homes balanced by served work | 125 | 3.2-3.7 | 52.1% | 52.8% | 13.6% | 19.9% | 11.4% |
| Peers by gain, short contexts refill sooner | 95 | 3.4 | 92.0% | 73.1% | 6.6% | 1.4% | 0 |
| [Event loop between tasks](worker-wakeups.md) | 80 | 3.0 | 93.6% | 76.8% | 5.9% | 0.5% | 0 |
| Segments ordered by their whole prompt, busy peers avoided | 80 | 3.3 | 90.0% | 67.9% | 8.0% | 1.9% | 0.02% |

**No load passed on this machine,** although [190 per core did on Zen 5](capacity-on-vms.md). The rows differ in load and in the machine's speed, so they do not
isolate their changes; the linked entries do, where a change could be switched on a running cluster.
In the last run even the smallest prompts were 19 ms later than in the one before, and a pass took
180 ms instead of 140. The CPU steal since boot had nearly quadrupled in that hour. So the gain of its two
changes, if any, is not measured.

## What limits it

First tokens by the prompt's attention time at 3 ns per position, in the run with 93.6%:

| Core-ms | Share of turns | Median first token, ms | Late |
| --- | --- | --- | --- |
| Under 100 | 85.6% | 131-170 | 0.6% |
| 100-300 | 9.1% | 199-238 | 13% |
| 300-450 | 1.5% | 269 | 36% |
| 450-1,000 | 2.6% | 383-418 | 89% |
| More | 1.2% | 533 and more | 100% |

Prompts over 450 core-ms alone take 3.6 of the 5 points that may miss. The kernel is at 62-85% of the
multiplier's roofline, and its arithmetic is frozen. A node gives a prompt only 1.0-1.3 cores, and
[more peers stop helping](parallel-prefill.md) at about four. At twice the speed the same limit lies
at 900 core-ms, which 1.5% of turns exceed.

## Found on the way

- **Placement never learned from the history load.** It waited for 16 calls per expert in every layer,
  and a prompt sends one row to the last. Layers are now judged separately.
- **The sites that serve the most experts also had the most dialogues.** Balancing corrected for served
  work by utilization, which the history load holds at 100% everywhere. Without prefill attention in
  it, the edge homes' passes spanned 166-196 ms instead of 147-194 (20 s each, at different loads).
- **Three nodes computed everyone's segments,** because peers were ordered by their wait for experts.
  At 125 per core, 7% and 16% of the turns of two of them stalled for over a second. Peers are now added
  by their gain, and a nearly full node declines. No stall followed, but at a lower load.
- **Short contexts had 43% slow gaps in that run, and long ones 6%.** A new dialogue has no residuals,
  so fewer of its drafts are accepted. Its rows are also the cheapest, so it now refills soonest.
- **Reloads were sometimes slow.** In one minute, 1.5% of turns were late only because the disk, which
  12 nodes share, read 20-30 MB/s. A minute later it read 300-500 MB/s.

## Wrong guesses

- *Lone rows would be cheaper at `cloud-a`.* Its pass fell from 160 to 36 ms at about the same CPU time
  per token, but the cluster's cost did not fall (2.65 and 2.70 ms per token, 20 s each).
- *The gap between the kernel benchmark and the nodes is ours.* With 24 threads the benchmark also
  took 2.9 ns per position.
