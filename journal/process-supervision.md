# Process supervision and provisioning

## Problem

`up` must leave no process behind, even when it is killed, although outside tools kill its nodes
and start them again from `cluster.json`. A second `up` or `init` must not damage saved data.
These choices were made by reasoning and are checked by `tests/cluster/`; the rejected options
were not built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Nodes after `up` is killed | Each child sets `PR_SET_PDEATHSIG` itself, then checks its parent's pid. | A process group needs a live sender. `preexec_fn` is unsafe with threads. A watched pipe fails for a paused node. |
| Finding a node that another tool restarted | A POSIX record lock in its data directory; `F_GETLK` returns the live pid. | A pid file goes stale and needs a write on a full disk. `flock` does not name its owner. |
| Compilation | Once, in a `prepare` child that `up` can kill. | In `up` itself, a signal waits for LLVM. In the nodes, the work is repeated per node. |
| Removing a site | `init --change-sites` asks the running nodes which of them hold shards. | A `--force` flag lets one edit of the topology drop two replicas of a shard. |

## Wrong guesses

- `up` first wrote `cluster.json` as soon as every `/health` was 200. Readiness does not wait for
  blocked shards, so a site killed at that moment could leave shards without a quorum until it
  returned. `up` now also waits, for at most 30 s, for `catching_up_shards` to reach zero.
- The 32,000-token cluster test was first verified with the NumPy backend in the default suite.
  That verification had not finished after 13 CPU minutes. The default suite verifies the same
  dialogue with the `fast` backend (65 s for the whole test on a loaded machine), and
  `make test-slow` verifies it with NumPy.
