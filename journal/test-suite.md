# A fast and deterministic test suite

The suite took 17 minutes on 8 workers, and flaky tests had twice failed finished work.

| Run | Tests | Workers | CPUs | Duration |
| --- | --- | --- | --- | --- |
| Before, in directory order | 3,139 | 6 | 12 | 1,168 s |
| During the rewrites | 3,163 | 5 | 4 | 1,782 s |
| Slowest files first, 16 log shards by default | 3,329 | 9 | 18 | 695 s |
| The same, and the first run without a failure | 3,348 | 11 | about 22 | 556 s |

These are single runs of different code on a shared machine. The second bounds the CPU time at
7,100 s, so the limit on 32 cores is under 225 s. The slowest file takes about 200 s. The third run
scales to 390 s on 16 workers, which was not measured. An empty kernel cache adds 92 s.

## Decisions at that time

- **One stage, with two cores per worker.** A worker uses less than one core on average. A separate
  stage for process tests would add a second tail. A fixed random order of files spreads them instead.
- **`nearest` only where a process test asserts a home or a cache hit.** In-process clusters already
  inject their load reports, and the audits should run the default policy.
- **Fault tests keep 1,024 shards** (test-review.md). On one core each, the slowest took 387 s, so
  the default timeout is 600 s.
- **Commands that pin nodes lease eight CPUs.** Overlapping pinned clusters could mark nodes as slow.
  That was read from the code, not reproduced.
- **In-process clusters keep the production timeouts.** Failure detection now allows for event loop
  delay. With six workers on two CPUs, 1,300 runs of mostly such tests had no failure from a timeout.
- **Every test that listens already leases its ports.**

# The second pass: 3,900 tests

The suite took 498 s alone, and 681 to 725 s beside other work. It must pass in 600 s beside a load on half of the CPUs.

## Where the time went

One run on 32 CPUs with 16 workers, beside other work, stopped after 97% of the tests. It used 11,100 CPU seconds.

| Part | CPU seconds | Cause |
| --- | --- | --- |
| Child processes | 6,600 | In a sample of 31 tests, nodes took three quarters of all CPU time, and about 60% of that was their start |
| In-process log clusters | 1,500 | Five nodes register 1,024 shards in 4 to 6 s, before every test |
| `test_simulation.py` | 480 | **One worker ran the whole file, so it alone bounded the suite** |
| Collection | 20 per worker | `PYTHONDONTWRITEBYTECODE` was set, so every interpreter compiled every module |

Waits for production timeouts were a wrong guess: the CPUs were 90% to 99% busy for the first five minutes.
Two pinned tests took 437 s and 163 s, probably beside other pinned nodes, whose event loops have a niceness of -15. Later they took 55 s and 74 s.

## Changes

| Change | Gain by itself |
| --- | --- |
| Any worker takes any test of a slow file, the longest start first, and 32 CPUs get 24 workers | The longest unit falls from 587 s to about 290 s on a busy machine |
| `make test` lets Python write bytecode | Collection takes 11 s instead of 16 s (one run each). Not measured by itself for a node |
| A cached kernel loads without Numba's `refresh`, and `serve` imports without garbage collection | A node's start takes 3.4 and 3.5 CPU seconds instead of 4.2 and 4.5, alternately. The first part is about 0.4 s of that |
| 64 shards in seven log files whose faults interrupt no catch-up | Estimated at 200 CPU seconds |

Together, on **16 CPUs** with 24 workers, 91% of the tests had finished after 480 s, in 7,000 CPU seconds, when the run was stopped.
That extrapolates to about 540 s. It is one run. Its ten failures were deterministic, and came from two changes to the log.

## Rejected

- **Forking nodes from a process that has imported everything.** It could save another 12% (estimated). All nodes would share one hash seed,
  which hides an order that differs between them, and restarts would be shorter than real ones.
- **A higher garbage collection threshold for every command.** It saves 0.2 s per start, which three alternating runs could not show.
- **Fewer shards, seeds or restarts in fault tests.** The profiles of the simulation and of a rebalance have no dominant function.

## Timeouts and the clock

`Node` takes a `Timeouts` value and a clock. `NodeCore` assembles and starts the membership, the log, the dialogues and the entries around any engine,
for `Node` and for the in-process cluster. That cluster now fails its test when any essential task fails.

- 44 constants became fields, and the tests' patches of time constants fell from 119 to 37.
- **The rest still patch constants.** They test the KV cache, the transport, the engine and commands, mostly without a node.
- The fields are mutable and read at each use, because many tests shorten a timeout only after a healthy start.
- **The clock is only the Unix time that dates and expires turns.** Monotonic time is not injected: kernels read it without the GIL,
  and the event loop's timers and real sockets depend on it. The simulations have virtual time.
- The conversion lost one `monkeypatch.undo()`, which had restored a timeout. No test failed; a search for sleeps found it.

## Flakiness

Of the four earlier failures, two were one test's assumption about mirrors, one was a short real timeout, and one was a bug in the log. Each had been fixed.
A search for sleeps, short timeouts and asserted homes found nothing more to change, and none of these runs failed by chance:

| Tests | Workers | Busy loops | CPUs |
| --- | --- | --- | --- |
| 679 of dialogues, the transport and the KV cache | 3 | 4 | 2 |
| 299 of experts, placement, the client, the load generator and the step loop | 3 | 3 | 2 |
| 3,605 of the whole suite | 24 | 0 | 16 |

The other 9% then ran with four workers on two CPUs, and **one failed by chance:** an engine test's reference computation delayed the event loop,
and admission refused its next turns. Engines in `tests/support/engines.py` now ignore the measured compute load. Their 311 tests then passed once, with three workers.

Each ran once, so a failure in one run of ten may remain. `test_quorum.py` still gives its proxy a fixed second to apply a partition.

## Five runs in a row: not reached

Four of the next five full runs each failed one test. They took 409-572 s with the linters; two ran beside a fault audit, and two beside 16 busy loops.

| Test | Cause | State |
| --- | --- | --- |
| A home's crash with a mirror | A busy node mirrors no short cache | The test uses a long one |
| A crash right after the first start | The last node did not wait for a peer that had yet to commit the map | Fixed |
| Random interleavings of shared prefixes | [A file deleted under its load](shared-prefixes.md#a-file-deleted-under-its-load) | Fixed |
| `test_caches_are_purged_wherever_they_were_left` | It failed in 2 of 41 repeats too. I suspected a missed purge, but the home's files were gone. The test killed the standby node in mid-copy, when its file had no token ids to find | The test waits for the whole copy |
