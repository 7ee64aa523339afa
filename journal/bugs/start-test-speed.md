# Two tests of a new cluster depended on the machine's speed

**Found by** the project's CI. The analysis and the changes are a model's.

**How it showed.** `test_crash_right_after_start_leaves_every_shard_available` failed in two of four full runs: shards were
still catching up after the last node's start. Once, the first turn of
`test_dialogue_follows_a_drain_a_pause_and_a_graceful_stop` got another home than its entry node.

**Cause.** A start waits at most 10 s for the catch-up. The first test ran five nodes under one interpreter lock, with
repairs at 10 and scans at 100 times their real rates. There, the last start took 2.3-2.9 s at 21ed652, and 3.9-4.6 s with
the pass that [claims a directory](former-directory.md) (four runs each, on a busy machine).

The second test assumed that an entry node always keeps its first dialogue. A node's mean utilization includes its
start, and from 0.5 the selection prefers idler nodes. On shared CPUs it was 0.16-0.39; the failure itself did not
repeat in 20 starts, so this cause is inferred.

**Failed attempts.** Fewer allocations in `Replica._commit_fences` changed nothing measurable. A claim at `ALL_NEW`,
before the catch-up, saved a fifth of the time, but seed 1697 of the simulation then ended with a claimed directory that
waited for a confirmation. It was undone, and the pass remains a cost of that fix.

**Fix.** The first test now runs five real processes, with the same order of starts, crashes, 50 writes and 10 s limit.
The second creates dialogues until the entry node keeps one, as the test of slow nodes already did.

A second model found the first replacement less strict, and added `tests/turn_log/test_start_order.py`, which has the former
assertion without a limit on speed.

Two more in-process tests then timed out on busy CPUs. A probe showed full garbage collections of up to 3.2 s in pytest's
workers, beyond the transport's 2.7 s of silence. A node freezes its heap against that, and each test module now does too.

`test_turns_stops_branches_and_failover_equal_the_reference` failed once because a second branch had no cached tokens. That too fits
a home whose utilization was high so soon after its start. The test now uses the `nearest` policy, with the same assertions.

The first replacement also found [a bug](first-start-crash.md) that the former test could not reach.

**Test.** `tests/cluster/test_first_start.py`, `tests/test_node.py`.
