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

## Decisions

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
