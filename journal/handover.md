# Handover

Deleted. [mirrors.md](mirrors.md) has the reason and the replacement.

## Problem

[Home selection](home-selection.md) balances live dialogues, but only the running turns lease KV memory
and decode. Their number at one node varies far more than in the cluster, so a home refused turns while
others had room. With live KV at three times memory, 3-4% of turns got `busy` and 89-91% were good
([memory-growth.md](memory-growth.md)).

## Choice

A home above a pressure of 0.9 redirects a turn to a node with room, and the dialogue stays there.

| Detail | Why |
| --- | --- |
| The target loads the cache two layers at a time, behind its prefill | A copy of up to 60 ms mostly hides behind the prefill's round trips |
| Before the home is full, only such caches move, with messages of up to 256 characters | The move must not make a good turn late |
| A full home moves any cache that crosses the link in 1 s | The alternative is a refusal |
| The source serves a snapshot of at most 32 MiB | It can reuse the cache's blocks at once |
| The target is drawn by headroom and distance, and checks its own pressure again | Reports are a second or two old, so many homes may choose one node |
| The target takes over the log only after it has admitted the turn | A refused turn returns to its old home and cache |
| A request is handed over at most once | It cannot circulate among full nodes |

Only this design was built. No comparison with moving idle dialogues ahead of time was recorded.

## Simulation

`python -m benchmarks.admission_simulation scenarios/standard-workload.toml 2300 --kv-ratio 3` at
f7b9609, with `--seed` 1, 2 and 3. The policy code is real, but a node is a model in which a copy is
free and a first token is never late. **This bounds the gain; it does not measure it.**

| | Good | `busy` | Handed over |
| --- | --- | --- | --- |
| `--no-handover` | 93.5%, 94.1%, 90.8% | 5.2%, 4.4%, 6.0% | |
| **Default** | 99.9% each | 0.1% each | 8.3%, 9.4%, 11.7% |

## On real nodes

One run of `one-metro.toml` on shared VMs, with live KV at 3.2 times memory, gave 96.7% good turns. It
had handover, [standby copies](site-loss.md#standby-copies) and the new [limiter](overload.md)
together, and another topology than the runs above. Handover's own gain, the run's load and command,
and the trials behind the thresholds were not recorded.

The cost is a cache per moved turn between sites, about 5 MB at the mean context. `handover = false`
avoids it.

## Moves under load

The choice above was wrong for compute. `two-metros.toml` on [Zen 5 machines](capacity-on-vms.md), at
3021b91 and 215 dialogues per core, was 60.4% good, and 1,589 of its 13,515 turns had moved:

| Turns | Count | Good | Median first token, ms |
| --- | --- | --- | --- |
| Stayed at an edge site or `cloud-a` | 12,129 | 70% | 172 |
| Moved, context under 2,000 | 303 | 32% | 224 |
| Moved, 2,000-5,000 | 325 | 28% | 262 |
| Moved, 5,000-9,000 | 216 | 14% | 318 |
| Moved to `cloud-e` | 568 | 6% | 464 |

The groups include turns of the drain, and a third of the moved ones had first been refused. A move adds
two hops, a read from disk and a copy to a first token that has little margin, and it relieves the home
by under 1%. Near capacity every home is at 0.85-0.95, so turns moved between nearly equal nodes.

| Change | Result |
| --- | --- |
| No move before a refusal, alone (the same machines, 200 per core) | 86.7% good, 1.3% moved, no refusals. Pressures still lay within 0.82-0.92, because new dialogues avoid full homes |
| Early moves only for memory, no [far home](parallel-prefill.md#a-distant-cloud-as-a-home) | 90.2% at 200 and 95.9% at 215, but with faster kernels, other CPU pinning and less steal |
| One copy per link at a time | The p95 of `busy` in a surge's first 20 s fell from 300 and 696 ms to 94 and 76. Measured with the other changes |

A refusal had waited up to 0.9 s when its target's request for a snapshot queued behind other copies on
the bulk connection. That cause is inferred: slow refusals occurred only while large caches moved.

Moving idle dialogues in the background, as `drain` does, was designed next and not built. The first row
shows that it would have had little imbalance to correct.
