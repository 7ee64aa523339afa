# Cohorts, send intervals, prefill priority and pacing

All runs here are exploratory: one metro and its cloud site, six 2-core nodes pinned on half of a
shared 32-vCPU machine whose other half was busy, windows of 6-80 s. To save time the history load
skipped its prefill (the KV was allocated but not computed), so **replies were not verified** and
routing differed slightly. Each is a single run. Verified figures are in `docs/benchmarks.md`.

## Frames dominate

With rows sent at once, 145 dialogues per core gave 27% good turns. At only 180-390 tokens/s a node
sent 12,000-15,000 frames a second and spent 45-50% of a core on sockets, against 10-20% on decode
attention. Two remedies were built and switched on one running cluster at 200 dialogues per core:

| Edge homes | Node CPU (of 200%) | Writes/s | us per expert call | Token gap, ms |
| --- | --- | --- | --- | --- |
| Single rows, writes shared for 1.5 ms | 171-179, saturated | 12,300-14,700 | 7.2-8.2 | 121-233 |
| Single rows, writes shared for 3 ms | 170-183, saturated | 7,700-9,400 | 6.6-7.6 | 139-233 |
| 3 cohorts per node | 109-147 | 2,900-3,300 | 2.7-3.1 | 110-154 |
| 5 cohorts per node | 108-147 | 3,400-4,000 | 3.0-3.4 | 101-138 |

I had expected shared writes to win, because single rows keep the lower network floor. They lose
because every per-batch cost remains: cold weights for the projections (31-38% of a core against
5%) and for experts. Later in the same run, at a higher token rate, the worst home's gap was 168 ms
with 5 cohorts, 151 with 8 and 149 with 12, at rising CPU cost. The default is 6 + cores.

A cloud site holds three quarters of the experts: one row waits 4 times per token (33 ms), and a
cohort at nearly every layer (153 ms). There rows travel alone and share writes for up to 6 ms,
which cut 4,000-7,000 frames a second to about 850 writes.

## Each later change

| Change | Load per core | Good | Late first token | Slow gaps |
| --- | --- | --- | --- | --- |
| Cohorts | 100 | 98.2% | 1.8% | 0% |
| | 150 | 76.0% | 4.6% | 19.4% |
| | 200 | 59.8% | 5.7% | 34.0% |
| + two-token jitter buffer | 170 | 93.3% | 5.6% | 1.0% |
| + interactive prefill ahead of decode | 170 | 93.3% | 3.4% | 3.1% |
