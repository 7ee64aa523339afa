# Handover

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
