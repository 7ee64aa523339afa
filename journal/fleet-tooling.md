# Running load tests on many machines

**Problem.** The first run on 43 sites used untested shell scripts that patched the coordinator, had
no timeouts, and ran one build. Sets of machines differ by more than most gains, so a run needs a
control on the same machines.

| Choice | Rejected | Why |
| --- | --- | --- |
| One command per machine and step | A controller with SSH, or an agent | It works with any runner, and opens no way to run commands |
| Shard 0 prints each fault, and the operator schedules it | A listener that kills on request | The same. The lead-in gives a minute's notice, and the table shows a late fault |
| One archive with every build, their libraries and kernels | Installing on each machine | Machines may have no package index. Compiling takes 75-165 s of every machine |
| Templates are shipped, and kernels cross-compiled for Zen 3 and 4 | Computing both on each server | I expected 15 s for the templates. On Zen 3 they took 85-110 s, after 130-160 s of compiling, on every rented machine |
| The first build generates the load for all | Each build's own generator | A change to the generator is no gain |

Two mistakes were found before the first large run. Every shard sampled every node's status, although
only shard 0's samples were used. And `wait` blocked on every generator, so a runner that returns when
all machines have would have shown a planned fault only after its time.

## One run that must explain itself

A full-size cluster can be rented once, for under half an hour. The first version ran a fixed list of loads in one process, ended every shard
when one failed, and reported turns by site, so a slow machine's cost had to be guessed.

| Choice | Rejected | Why |
| --- | --- | --- |
| Each `load` is a process that restores the dialogues and saves them at its exit | A shard that waits for commands | That is an agent. Restoring deletes the file, since a crashed shard's older state would fail the audit |
| Dialogue ids are fixed until the first window, so a spare replays a shard's histories | Choosing generators only at the start | Steal's correlation is 0.3 after seven minutes, which is how long the histories take |
| Each shard samples a share of the nodes | Shard 0 samples all | Whole statuses would fill its share of a copy's size limit, and its failure would lose them all |
| Turns by column, in milliseconds | Compressed JSON | 19 bytes a turn, on a million synthetic turns. Their report takes 35 s |
| The topics shift when the standard window ends | A load of its own | Replies of 2,000 tokens make the drain last minutes, at full load. The measured turns' ends can only suffer from it |
| Overload raises the turn rate by half | 100,000 more dialogues | Their histories cost three minutes or more. It adds no pressure on KV memory, which the report must say |
| Long histories start in the first 80% of the load | Slot order | One of 32,000 tokens takes 14 core-seconds against a mean of 1.4. The gain is not measured |

**On 64 servers and seven generators of five cores,** 10,600 dialogues kept 2.1-2.9 cores of a generator busy, of which its two processes used about one;
the rest is the kernel and the network's tunnel. Six shards saw 95.7-96.2% good turns, and one 92.9%, with 1% of steal: low steal does not rule out a bad machine.
Loading histories from templates left the servers 70% idle: each sent 400 Mbit/s, and a fifth of the turns waited 1.5 s for their ballot. Real histories
arrive at half of that rate or less, so the concurrency stays at two per core; that is not measured.

Between loads, the prefill that replaces the interrupted turns took 18-21 s. `--shorten-interrupted-turns` sends one token instead; its gain is not measured.
Resuming those turns in the lead-in would be more faithful, but starts a fifth of all dialogues' streams within seconds, and was not tried.

**Verification** costs about as much as a history's prefill: an estimated 24,000 core-seconds for 5% of 310,000 dialogues, from 0.08, 0.46, 1.3 and 4.2 s
for 1,000, 4,000, 8,000 and 16,000 tokens on Zen 5. The generators have the sample and nothing else to do, so they verify it after the servers are
released. Elsewhere it would cost the same core-hours, after copying about 100 MB.

**Not recorded per turn:** whether a cache came from memory or from disk. The trace lacks it, and a reload took 5 ms on average; each node has a count.

[The manual](../docs/load-testing.md#many-machines) has the steps.
