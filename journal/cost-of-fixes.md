# What the fixes since 5d0fafb cost together

Models ran these measurements and wrote this.

**Method.** `stickymoe up` with the default topology (seven one-core nodes) on an idle Zen 3 machine, a new cluster for each run.
The load was the standard workload with a mean think time of 10 s, at most 90 s:
`bench --dialogues 56 --lead-in 15 --duration 60 --drain 15 --verify-fraction 0`. The commits alternated. Each run measured only
109 turns and missed the SLO, at both commits. Histories were checked, but replies were not compared with the reference.

| Commit | CPU ms per token | Good turns, % | First token p50, ms | p95, ms | Mean commit, ms |
| --- | --- | --- | --- | --- | --- |
| 5d0fafb | 4.94, 5.09, 4.70 | 89.9, 86.2, 86.2 | 131, 130, 123 | 857, 663, 695 | 10.7, 10.9, 10.4 |
| 29e2305 | 5.34, 4.92, 5.56 | 87.2, 89.9, 81.7 | 131, 124, 132 | 1,314, 727, 1,343 | 15.0, 14.6, 15.3 |
| 5d0fafb, second set | 4.99, 5.09, 5.06 | 87.2, 90.8, 89.0 | 130, 128, 127 | 724, 1,076, 1,095 | 11.1, 10.9, 10.5 |
| d7cc922 | 5.39, 4.94, 5.06 | 87.2, 91.7, 88.1 | 128, 121, 132 | 764, 703, 743 | 15.5, 14.8, 14.9 |
| 5d0fafb, third set | 5.12, 4.76, 5.13 | 88.1, 89.9, 86.2 | 129, 129, 124 | 1,124, 651, 1,103 | 10.8, 10.6, 10.5 |
| 818c800 | 5.36, 4.81, 4.99 | 80.7, 90.8, 90.8 | 133, 124, 130 | 861, 835, 779 | 15.6, 14.7, 14.8 |
| 5d0fafb, fourth set | 4.71, 5.64, 5.13 | 89.9, 78.9, 89.9 | 126, 145, 129 | 677, 1,305, 720 | 10.8, 11.6, 11.2 |
| 3ac111e | 4.89, 5.71, 5.03 | 91.7, 88.1, 89.0 | 130, 133, 128 | 653, 1,094, 1,014 | 14.9, 17.1, 15.3 |

The machine was not idle in the fourth set's second pair of runs: its virtual CPUs waited 47 s (5d0fafb) and 23 s (3ac111e) for the
host's, against at most 1.1 s in that set's other runs.

A commit takes about 4 ms longer in every set (medians of 15.3 ms against 11.2 ms in the fourth), which fits the added round trip
before `complete`. The fixes after 29e2305 add nothing measurable to that. The table's other ranges overlap. The median CPU time per
token was 8% higher in the first set, equal in the second, and 2-3% lower in the last two; three runs cannot resolve such differences.

At 3ac111e, the seven `turn-log.sqlite` files are 11% larger: 7.98, 7.97 and 7.98 MB in total, against 7.21, 6.93 and 7.22 MB, after
196-200 saved turns and a clean stop. Their WAL files, which are not included, total 11.5 MB at both commits. Logs this small do not
separate a fixed overhead from one per turn.

Loading the histories took 88-140 s against 136-138 s in the first set, 99-117 s against 116-126 s in the second, 99-114 s against
102-131 s in the third, and 91-158 s against 94-135 s in the fourth; that was not traced. The OpenAI endpoints and capacity were not measured.

**What failed.** With 560 dialogues and the standard think time, neither commit loaded the histories within 400 s.
