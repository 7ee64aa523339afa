# full: build new

| Measure | Measured | Limit |
| --- | --- | --- |
| Until ready, s: start | 29/31/34; the last was edge-f1-1 |  |
| wipe edge-h5 | on 4 machines, at most 0.0 s late |  |
| Until ready, s: return of edge-h5 | 35/42/45; the last was edge-h5-1 |  |
| Audit | 356332 histories with 1897549 turns checked, 96067 turns recomputed, 0 violations |  |
| Logged: expert connection refused | 1540 |  |
| Logged: peer liveness changed | 1535 |  |
| Logged: prefill segment failed | 1310 |  |
| Logged: no shard map yet: a cluster with empty disks starts once every node runs; kept files need `stickymoe upgrade` if original, and `stickymoe recover` | 441 |  |
| Logged: API keys reloaded | 352 |  |
| Logged: node started | 176 |  |
| Logged: turn log caught up | 176 |  |
| Logged: turn log sync fails | 147 |  |
| Logged: placement search finished | 32 |  |
| Logged: changing placement | 23 |  |

## Step 0: standard-then-shift.toml, 200000 dialogues

| Measure | Measured | Limit |
| --- | --- | --- |
| Good turns per s | 1579 | 1737 offered |
| Good, of contexts over 16,000 | 86.8% | 80% |
| Refused | 2.3% | 1% |
| Good; on time | 90.9%; 40.4% of 521131 turns |  |
| First failure | ttft 4.5%, gaps 1.8%, stall 0.0%, busy 2.3%, held_up 0.4%, unfinished 0.0% |  |
| First token, ms, half/90%/99% | 192/263/403 | 98 |
| Slowest 1% of them | long_message 50%, other 30%, moved 20% |  |
| ms per token | 95/103/112 | 43 |
| Last token to saved, ms | 47/72/110 |  |
| Refusal, ms | 72/120/209 |  |
| Tokens/s | 577402 | 601834 offered |
| Pass cohort, ms | 211 x74454888, start_wait 1, home_queue 30, home_attention 25, home_dense 1, link_rtt 85, link_extra 15, request_late 21, response_late 20, peer_queue 4, peer_compute 9 | 98 |
| Pass urgent, ms | 151 x759826, home_queue 4, home_attention 5, link_rtt 83, link_extra 9, request_late 21, response_late 23, peer_queue 2, peer_compute 3 |  |
| Pass first_short, ms | 144 x372847, kv_wait 1, home_queue 2, home_attention 8, home_dense 2, link_rtt 86, link_extra 9, request_late 13, response_late 17, peer_queue 1, peer_compute 3 |  |
| Pass first_long, ms | 197 x145137, kv_wait 13, home_queue 7, home_attention 20, home_dense 3, link_rtt 86, link_extra 16, request_late 19, response_late 21, peer_queue 3, peer_compute 7 |  |
| Pass first_short_slow, ms | 305 x2031, kv_wait 2, home_queue 8, home_attention 19, home_dense 3, reissue_wait 1, link_rtt 102, link_extra 9, request_late 54, response_late 101, peer_queue 2, peer_compute 4 |  |
| Turn first_text, ms | 164 x517990, lookup 1, admission 1, engine 162, concurrent_ballot 35 |  |
| Turn slow_first_text, ms | 372 x11621, lookup 1, admission 2, engine 369, concurrent_ballot 43 |  |
| Turn commit, ms | 46 x498016 |  |
| Turn kv_reload, ms | 8 x205373, first_layer 3 |  |
| Tokens per pass | 2.30 |  |
| Responses late by up to | 125us 20.2%, 250us 11.9%, 500us 11.0%, 1000us 14.0%, 2000us 16.3%, 4000us 15.3%, 8000us 8.7%, 16000us 2.3%, 32000us 0.3%, inf 0.0% |  |
| Pass by node, ms, half/90%/last | 213/233/287 |  |
| Last nodes | edge-c4-1 287 ms, 741 tokens/s, steal 0.77, idle 3.45; edge-c4-2 269 ms, 692 tokens/s, steal 0.17, idle 3.38; edge-e2-0 261 ms, 824 tokens/s, steal 1.90, idle 2.56 |  |
| A node's CPUs | workers 3.82, event_loop 0.37, entry_processes 0.23, spin 0.00, other_processes 1.48, steal 0.14, iowait 0.01, idle 1.88, event_loop_runnable 0.13, entry_runnable 0.14, worker_sockets 0.71 |  |
| Event loop by node, cores | 0.37/0.44/0.50 |  |
| Entry processes by node, cores | 0.19/0.41/0.99 |  |
| Steal by node, cores | 0.05/0.37/1.90 |  |
| Expert traffic per node, Mbit/s | 323 |  |
| Other traffic per node, Mbit/s | control 1.1, mirror 39.2, moved_cache 1.2, standby 0.0 |  |
| History load by shard, s | 495/496/501 |  |
| Shard 0 | 82.7% good of 20092, p99 event loop lag 101 ms, steal 9% |  |
| Shard 1 | 91.8% good of 20039, p99 event loop lag 36 ms, steal 0% |  |
| Shard 2 | 92.0% good of 20087, p99 event loop lag 13 ms, steal 1% |  |
| Shard 3 | 89.6% good of 19889, p99 event loop lag 112 ms, steal 3% |  |
| Shard 4 | 92.0% good of 20175, p99 event loop lag 8 ms, steal 0% |  |
| Shard 5 | 92.2% good of 20184, p99 event loop lag 5 ms, steal 0% |  |
| Shard 6 | 92.4% good of 20033, p99 event loop lag 7 ms, steal 0% |  |
| Shard 7 | 92.3% good of 20339, p99 event loop lag 8 ms, steal 0% |  |
| Shard 8 | 91.2% good of 19882, p99 event loop lag 23 ms, steal 1% |  |
| Shard 9 | 88.4% good of 20040, p99 event loop lag 36 ms, steal 3% |  |
| Shard 10 | 91.0% good of 20126, p99 event loop lag 24 ms, steal 1% |  |
| Shard 11 | 92.1% good of 20061, p99 event loop lag 9 ms, steal 0% |  |
| Shard 12 | 92.1% good of 20055, p99 event loop lag 7 ms, steal 0% |  |
| Shard 13 | 92.3% good of 19871, p99 event loop lag 6 ms, steal 0% |  |
| Shard 14 | 88.3% good of 20059, p99 event loop lag 115 ms, steal 2% |  |
| Shard 15 | 92.2% good of 19931, p99 event loop lag 7 ms, steal 0% |  |
| Shard 16 | 92.5% good of 19944, p99 event loop lag 6 ms, steal 0% |  |
| Shard 17 | 91.9% good of 19944, p99 event loop lag 12 ms, steal 2% |  |
| Shard 18 | 91.5% good of 19949, p99 event loop lag 20 ms, steal 1% |  |
| Shard 19 | 90.8% good of 20147, p99 event loop lag 43 ms, steal 1% |  |
| Shard 20 | 92.2% good of 19951, p99 event loop lag 7 ms, steal 0% |  |
| Shard 21 | 91.4% good of 20140, p99 event loop lag 9 ms, steal 0% |  |
| Shard 22 | 92.1% good of 19888, p99 event loop lag 10 ms, steal 0% |  |
| Shard 23 | 92.3% good of 20041, p99 event loop lag 6 ms, steal 0% |  |
| Shard 24 | 83.8% good of 20138, p99 event loop lag 103 ms, steal 6% |  |
| Shard 25 | 92.0% good of 20126, p99 event loop lag 15 ms, steal 0% |  |
| Steal, %, by machine: half/90%/last | 1/5/24 |  |
| Disk busy, %, by machine: half/90%/last | 6/8/12 |  |
| Sent, Mbit/s, by machine: half/90%/last | 377/547/655 |  |
| Sent, packets/s, by machine: half/90%/last | 10965/14677/26663 |  |
| Bare round trip, ms, half/90%/99% | mean 5.0; 3.9/8.8/19.5 |  |

- burst 120-150 s: good turns per s 1632.4 before, 1624.6 during, 1551.5 in the second half | good 87.2%, long 82.4% | wait 200/424/43678 ms, long 220/495/26734 ms | refusal 80/165/267 ms | 30-60 s later: good 88.5%, not good: ttft 4.7% busy 3.9% gaps 2.1% held_up 0.8% stall 0.0%
- refused 12224: the home's compute is at capacity with N running turns
- Warning: the load generator was a bottleneck at 200000 dialogues (CPU 57%, p99 event loop lag 115 ms), so latencies are overstated: give it idle cores, more --processes or more shards
- Not a contract run (no capacity): the drain was interrupted

| Topics shift at 300 s | Turns | Good, % | Still running |
| --- | --- | --- | --- |
| 240 to 300 s | 103333 | 87.1 | 4 |
| 300 to 360 s | 103040 | 88.7 | 92 |
| 360 to 420 s | 103825 | 89.4 | 912 |

| First condition that applies | Turns | Good, % | Points lost | Late | Gaps | Refused | Other | Excess |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Held up by its predecessor | 2143 | 0.0 | 0.41 | 0.00 | 0.00 | 0.41 | 0.00 | 0.40 |
| Generator sent it over 25 ms late | 6975 | 69.7 | 0.41 | 0.33 | 0.04 | 0.04 | 0.00 | 0.37 |
| Cache rebuilt | 11 | 72.7 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Message over 2,048 tokens | 6645 | 24.6 | 0.96 | 0.93 | 0.00 | 0.03 | 0.00 | 0.93 |
| Moved to another site | 43443 | 89.8 | 0.85 | 0.45 | 0.08 | 0.32 | 0.00 | 0.63 |
| Home's steal over 25% | 661 | 7.4 | 0.12 | 0.05 | 0.00 | 0.07 | 0.00 | 0.11 |
| Entry node's steal over 25% | 1442 | 86.5 | 0.04 | 0.02 | 0.01 | 0.00 | 0.00 | 0.03 |
| Cloud home | 23844 | 97.3 | 0.12 | 0.10 | 0.02 | 0.00 | 0.00 | 0.00 |
| Message over 512 tokens | 29469 | 77.3 | 1.29 | 1.09 | 0.07 | 0.12 | 0.00 | 1.14 |
| Home's pressure over 0.9 | 104361 | 83.4 | 3.33 | 0.78 | 0.95 | 1.60 | 0.00 | 2.82 |
| Switched to a mirror | 234 | 77.8 | 0.01 | 0.01 | 0.00 | 0.00 | 0.00 | 0.01 |
| Home's steal over 10% | 3027 | 83.5 | 0.10 | 0.06 | 0.02 | 0.01 | 0.00 | 0.08 |
| None of these | 298876 | 97.4 | 1.48 | 0.70 | 0.64 | 0.14 | 0.00 | -0.00 |
| All | 521131 | 90.9 | 9.11 | 4.53 | 1.82 | 2.76 | 0.00 |  |

| First token, mean ms | Turns | Total | Generator | Lookup | Engine | Rest |
| --- | --- | --- | --- | --- | --- | --- |
| In time | 480330 | 195 | 3 | 0 | 158 | 34 |
| Late, up to 512 tokens | 11638 | 363 | 10 | 1 | 235 | 118 |
| Late, longer | 11711 | 400 | 5 | 1 | 346 | 48 |

| Group | Turns | Good, % | Points lost | Late | Gaps | Refused | Other |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Home's steal, %: to 5 | 493560 | 92.0 | 7.62 | 3.86 | 1.64 | 2.12 | 0.00 |
| Home's steal, %: to 10 | 18878 | 79.9 | 0.73 | 0.37 | 0.09 | 0.27 | 0.00 |
| Home's steal, %: to 15 | 4468 | 62.6 | 0.32 | 0.15 | 0.04 | 0.12 | 0.00 |
| Home's steal, %: to 25 | 3277 | 56.7 | 0.27 | 0.10 | 0.04 | 0.14 | 0.00 |
| Home's steal, %: to 40 | 881 | 6.2 | 0.16 | 0.05 | 0.00 | 0.11 | 0.00 |
| Home's steal, %: over 40 | 30 | 0.0 | 0.01 | 0.01 | 0.00 | 0.00 | 0.00 |
| Home's steal, %: unknown | 37 | 45.9 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Worst peers' steal, %: to 5 | 185912 | 91.0 | 3.22 | 1.72 | 0.68 | 0.82 | 0.00 |
| Worst peers' steal, %: to 10 | 205185 | 90.1 | 3.91 | 1.76 | 0.78 | 1.37 | 0.00 |
| Worst peers' steal, %: to 15 | 77286 | 91.3 | 1.30 | 0.65 | 0.27 | 0.38 | 0.00 |
| Worst peers' steal, %: to 25 | 25185 | 90.5 | 0.46 | 0.21 | 0.08 | 0.18 | 0.00 |
| Worst peers' steal, %: unknown | 27563 | 95.7 | 0.23 | 0.20 | 0.02 | 0.01 | 0.00 |
| Entry node's steal, %: to 5 | 472506 | 91.3 | 7.89 | 3.91 | 1.61 | 2.36 | 0.00 |
| Entry node's steal, %: to 10 | 25968 | 88.8 | 0.56 | 0.27 | 0.10 | 0.18 | 0.00 |
| Entry node's steal, %: to 15 | 14564 | 85.1 | 0.42 | 0.22 | 0.07 | 0.12 | 0.00 |
| Entry node's steal, %: to 25 | 6017 | 86.4 | 0.16 | 0.08 | 0.03 | 0.05 | 0.00 |
| Entry node's steal, %: to 40 | 1766 | 81.4 | 0.06 | 0.03 | 0.01 | 0.02 | 0.00 |
| Entry node's steal, %: over 40 | 216 | 75.9 | 0.01 | 0.01 | 0.00 | 0.00 | 0.00 |
| Entry node's steal, %: unknown | 94 | 0.0 | 0.02 | 0.00 | 0.00 | 0.02 | 0.00 |
| Home's pressure: to 0.5 | 476 | 70.8 | 0.03 | 0.03 | 0.00 | 0.00 | 0.00 |
| Home's pressure: to 0.7 | 41540 | 96.9 | 0.24 | 0.21 | 0.03 | 0.01 | 0.00 |
| Home's pressure: to 0.8 | 148526 | 96.5 | 0.99 | 0.80 | 0.14 | 0.06 | 0.00 |
| Home's pressure: to 0.9 | 204800 | 93.2 | 2.68 | 1.72 | 0.60 | 0.36 | 0.00 |
| Home's pressure: to 1 | 111930 | 81.5 | 3.97 | 1.48 | 0.85 | 1.63 | 0.00 |
| Home's pressure: over 1 | 13822 | 54.7 | 1.20 | 0.30 | 0.20 | 0.70 | 0.00 |
| Home's pressure: unknown | 37 | 45.9 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Generator's steal, %: to 5 | 480901 | 91.5 | 7.82 | 3.76 | 1.51 | 2.54 | 0.00 |
| Generator's steal, %: to 10 | 40230 | 83.2 | 1.29 | 0.77 | 0.31 | 0.21 | 0.00 |
| Generator's lag, ms: to 5 | 454992 | 91.7 | 7.22 | 3.32 | 1.51 | 2.38 | 0.00 |
| Generator's lag, ms: to 25 | 59051 | 87.1 | 1.47 | 0.88 | 0.27 | 0.31 | 0.00 |
| Generator's lag, ms: to 100 | 6898 | 70.3 | 0.39 | 0.32 | 0.04 | 0.04 | 0.00 |
| Generator's lag, ms: over 100 | 96 | 10.4 | 0.02 | 0.02 | 0.00 | 0.00 | 0.00 |
| Generator's lag, ms: unknown | 94 | 0.0 | 0.02 | 0.00 | 0.00 | 0.02 | 0.00 |
| Message: to 128 | 377137 | 93.6 | 4.64 | 1.21 | 1.45 | 1.99 | 0.00 |
| Message: to 512 | 102544 | 90.4 | 1.89 | 1.05 | 0.29 | 0.55 | 0.00 |
| Message: to 1024 | 23374 | 81.6 | 0.82 | 0.65 | 0.05 | 0.12 | 0.00 |
| Message: to 2048 | 11314 | 64.7 | 0.77 | 0.68 | 0.02 | 0.06 | 0.00 |
| Message: to 4096 | 4513 | 34.6 | 0.57 | 0.54 | 0.00 | 0.02 | 0.00 |
| Message: over 4096 | 2249 | 3.7 | 0.42 | 0.40 | 0.00 | 0.01 | 0.00 |
| Context: to 1000 | 106958 | 90.4 | 1.98 | 0.58 | 0.94 | 0.46 | 0.00 |
| Context: to 4000 | 166264 | 92.3 | 2.45 | 0.85 | 0.51 | 1.09 | 0.00 |
| Context: to 16000 | 202637 | 90.9 | 3.53 | 2.16 | 0.30 | 1.08 | 0.00 |
| Context: over 16000 | 45272 | 86.8 | 1.14 | 0.94 | 0.07 | 0.13 | 0.00 |
| Home: edge | 493605 | 90.6 | 8.88 | 4.33 | 1.81 | 2.75 | 0.00 |
| Home: cloud | 27526 | 95.7 | 0.23 | 0.20 | 0.02 | 0.01 | 0.00 |
| Cache: rebuilt | 11 | 72.7 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Cache: moved | 44562 | 88.6 | 0.98 | 0.56 | 0.08 | 0.34 | 0.00 |
| Cache: at a mirror | 303 | 75.2 | 0.01 | 0.01 | 0.00 | 0.00 | 0.00 |
| Cache: at the home | 476255 | 91.1 | 8.12 | 3.96 | 1.74 | 2.42 | 0.00 |
| Cache: lookup over 50 ms | 27 | 33.3 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Zone of the home: metro-a | 55808 | 87.8 | 1.30 | 0.55 | 0.25 | 0.50 | 0.00 |
| Zone of the home: metro-b | 62733 | 90.1 | 1.19 | 0.55 | 0.24 | 0.40 | 0.00 |
| Zone of the home: metro-c | 53987 | 87.5 | 1.30 | 0.67 | 0.24 | 0.39 | 0.00 |
| Zone of the home: metro-d | 70320 | 95.0 | 0.67 | 0.43 | 0.17 | 0.07 | 0.00 |
| Zone of the home: metro-e | 58176 | 91.0 | 1.01 | 0.53 | 0.21 | 0.27 | 0.00 |
| Zone of the home: metro-f | 64009 | 87.2 | 1.57 | 0.58 | 0.36 | 0.63 | 0.00 |
| Zone of the home: metro-g | 68022 | 94.5 | 0.72 | 0.46 | 0.15 | 0.11 | 0.00 |
| Zone of the home: metro-h | 60513 | 90.4 | 1.11 | 0.56 | 0.19 | 0.36 | 0.00 |
| Zone of the home: region-a | 10838 | 96.8 | 0.07 | 0.06 | 0.01 | 0.00 | 0.00 |
| Zone of the home: region-e | 7425 | 94.8 | 0.07 | 0.07 | 0.00 | 0.00 | 0.00 |
| Zone of the home: region-h | 9263 | 95.1 | 0.09 | 0.08 | 0.01 | 0.00 | 0.00 |
| Due, s: to 30 | 51558 | 96.7 | 0.32 | 0.28 | 0.04 | 0.00 | 0.00 |
| Due, s: to 60 | 51534 | 96.1 | 0.39 | 0.33 | 0.05 | 0.01 | 0.00 |
| Due, s: to 90 | 51618 | 95.4 | 0.45 | 0.35 | 0.09 | 0.01 | 0.00 |
| Due, s: to 120 | 51412 | 94.7 | 0.52 | 0.36 | 0.14 | 0.02 | 0.00 |
| Due, s: to 150 | 57041 | 87.2 | 1.40 | 0.66 | 0.33 | 0.41 | 0.00 |
| Due, s: to 180 | 51608 | 87.9 | 1.19 | 0.53 | 0.21 | 0.45 | 0.00 |
| Due, s: to 210 | 51402 | 88.5 | 1.13 | 0.47 | 0.20 | 0.46 | 0.00 |
| Due, s: to 240 | 51628 | 88.5 | 1.14 | 0.49 | 0.21 | 0.44 | 0.00 |
| Due, s: to 270 | 51677 | 87.2 | 1.27 | 0.51 | 0.27 | 0.49 | 0.00 |
| Due, s: over 270 | 51653 | 87.0 | 1.29 | 0.54 | 0.28 | 0.47 | 0.00 |
| Due, s: burst at 120 s | 57039 | 87.2 | 1.40 | 0.66 | 0.33 | 0.41 | 0.00 |

## Step 1: site-wipe.toml, 200000 dialogues

| Measure | Measured | Limit |
| --- | --- | --- |
| Good turns per s | 1280 | 1712 offered |
| Good, of contexts over 16,000 | 76.4% | 80% |
| Refused | 8.9% | 1% |
| Good; on time | 74.8%; 18.2% of 188273 turns |  |
| First failure | ttft 7.1%, gaps 6.3%, stall 0.3%, commit 0.0%, busy 8.9%, unavailable 0.0%, error 1.2%, held_up 1.4% |  |
| First token, ms, half/90%/99% | 202/286/532 | 99 |
| Slowest 1% of them | other 36%, long_message 26%, moved 23%, rebuilt 15% |  |
| ms per token | 101/109/124 | 43 |
| Last token to saved, ms | 54/90/220 |  |
| Refusal, ms | 73/131/259 |  |
| Tokens/s | 544240 | 593049 offered |
| Pass cohort, ms | 225 x25824053, start_wait 2, home_queue 34, home_attention 26, home_dense 1, link_rtt 86, link_extra 18, request_late 23, response_late 22, peer_queue 4, peer_compute 9 | 99 |
| Pass urgent, ms | 160 x330226, home_queue 4, home_attention 6, link_rtt 84, link_extra 13, request_late 23, response_late 25, peer_queue 2, peer_compute 3 |  |
| Pass first_short, ms | 153 x129336, kv_wait 1, home_queue 2, home_attention 8, home_dense 2, link_rtt 88, link_extra 12, request_late 15, response_late 19, peer_queue 2, peer_compute 4 |  |
| Pass first_long, ms | 217 x51372, start_wait 6, kv_wait 15, home_queue 9, home_attention 21, home_dense 3, link_rtt 87, link_extra 20, request_late 21, response_late 23, peer_queue 4, peer_compute 8 |  |
| Pass first_short_slow, ms | 322 x3074, kv_wait 2, home_queue 9, home_attention 12, home_dense 2, reissue_wait 1, link_rtt 120, link_extra 41, request_late 55, response_late 74, peer_queue 3, peer_compute 4 |  |
| Turn first_text, ms | 190 x180696, lookup 8, admission 1, engine 181, concurrent_ballot 40 |  |
| Turn slow_first_text, ms | 597 x10095, lookup 123, admission 1, engine 470, ballot_wait 2, concurrent_ballot 52 |  |
| Turn commit, ms | 55 x171349 |  |
| Turn kv_reload, ms | 9 x68569, first_layer 4 |  |
| Tokens per pass | 2.28 |  |
| Responses late by up to | 125us 18.7%, 250us 11.2%, 500us 10.7%, 1000us 14.3%, 2000us 16.7%, 4000us 15.6%, 8000us 9.2%, 16000us 3.0%, 32000us 0.6%, inf 0.1% |  |
| Pass by node, ms, half/90%/last | 222/249/383 |  |
| Last nodes | edge-b2-1 383 ms, 2492 tokens/s, steal 1.40, idle 1.72; edge-c4-1 331 ms, 1199 tokens/s, steal 0.65, idle 3.33; edge-b3-3 320 ms, 845 tokens/s, steal 1.81, idle 2.84 |  |
| A node's CPUs | workers 3.85, event_loop 0.41, entry_processes 0.25, spin 0.00, other_processes 1.50, steal 0.16, iowait 0.01, idle 1.74, event_loop_runnable 0.14, entry_runnable 0.17, worker_sockets 0.75 |  |
| Event loop by node, cores | 0.41/0.48/0.52 |  |
| Entry processes by node, cores | 0.21/0.42/1.03 |  |
| Steal by node, cores | 0.07/0.34/1.97 |  |
| Expert traffic per node, Mbit/s | 353 |  |
| Other traffic per node, Mbit/s | control 1.4, mirror 34.0, moved_cache 3.2, standby 0.0 |  |
| History load by shard, s | 40/41/41 |  |
| Shard 0 | 75.1% good of 7271, p99 event loop lag 10 ms, steal 0% |  |
| Shard 1 | 75.7% good of 7433, p99 event loop lag 21 ms, steal 1% |  |
| Shard 2 | 75.0% good of 7172, p99 event loop lag 22 ms, steal 5% |  |
| Shard 3 | 64.9% good of 7154, p99 event loop lag 251 ms, steal 8% |  |
| Shard 4 | 76.8% good of 7191, p99 event loop lag 7 ms, steal 0% |  |
| Shard 5 | 76.9% good of 7227, p99 event loop lag 7 ms, steal 0% |  |
| Shard 6 | 76.8% good of 7309, p99 event loop lag 7 ms, steal 0% |  |
| Shard 7 | 76.9% good of 7185, p99 event loop lag 8 ms, steal 0% |  |
| Shard 8 | 74.8% good of 7203, p99 event loop lag 18 ms, steal 1% |  |
| Shard 9 | 72.7% good of 7224, p99 event loop lag 36 ms, steal 3% |  |
| Shard 10 | 75.0% good of 7042, p99 event loop lag 19 ms, steal 1% |  |
| Shard 11 | 77.2% good of 7232, p99 event loop lag 8 ms, steal 0% |  |
| Shard 12 | 75.5% good of 7236, p99 event loop lag 9 ms, steal 0% |  |
| Shard 13 | 74.3% good of 7394, p99 event loop lag 28 ms, steal 2% |  |
| Shard 14 | 71.3% good of 7125, p99 event loop lag 74 ms, steal 2% |  |
| Shard 15 | 75.7% good of 7268, p99 event loop lag 9 ms, steal 0% |  |
| Shard 16 | 75.6% good of 7240, p99 event loop lag 12 ms, steal 0% |  |
| Shard 17 | 75.8% good of 7196, p99 event loop lag 12 ms, steal 2% |  |
| Shard 18 | 76.8% good of 7253, p99 event loop lag 16 ms, steal 0% |  |
| Shard 19 | 75.5% good of 7232, p99 event loop lag 20 ms, steal 0% |  |
| Shard 20 | 77.4% good of 7227, p99 event loop lag 8 ms, steal 0% |  |
| Shard 21 | 75.8% good of 7324, p99 event loop lag 11 ms, steal 0% |  |
| Shard 22 | 75.1% good of 7354, p99 event loop lag 14 ms, steal 0% |  |
| Shard 23 | 75.1% good of 7251, p99 event loop lag 13 ms, steal 0% |  |
| Shard 24 | 66.6% good of 7224, p99 event loop lag 248 ms, steal 4% |  |
| Shard 25 | 76.6% good of 7306, p99 event loop lag 7 ms, steal 0% |  |
| Steal, %, by machine: half/90%/last | 1/4/25 |  |
| Disk busy, %, by machine: half/90%/last | 7/9/12 |  |
| Sent, Mbit/s, by machine: half/90%/last | 415/573/664 |  |
| Sent, packets/s, by machine: half/90%/last | 11335/15469/30187 |  |
| Bare round trip, ms, half/90%/99% | mean 5.5; 4.0/9.7/24.1 |  |

- wipe edge-h5: 3586 dialogues displaced | recovery 727/3956/13768 ms, 98.6% within 15 s, 99.4% within 60 s, 99.5% by the end | good during the fault: displaced 23.1%, others 73.5%, others in the zone 67.0%, others that entered elsewhere 73.8%, those in the zone 68.4% | largest share 2.01 of the fair one | after the return: good 76.3%, rebuilt 251 | other failed nodes: none
- refused 16705: the home's compute is at capacity with N running turns
- refused 8: home edge-h5-N failed, and its replacement is busy: the home's compute is at capacity with N running turns
- Warning: the load generator was a bottleneck at 200000 dialogues (CPU 58%, p99 event loop lag 251 ms), so latencies are overstated: give it idle cores, more --processes or more shards
- Not a contract run (no capacity): lead_in_s=100.0, drain_s=15.0, the previous load's interrupted turns were shortened

| First condition that applies | Turns | Good, % | Points lost | Late | Gaps | Refused | Other | Excess |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Home or entry site lost | 3272 | 3.6 | 1.68 | 0.45 | 0.09 | 0.01 | 1.12 | 1.44 |
| Held up by its predecessor | 2561 | 0.0 | 1.36 | 0.00 | 0.00 | 1.36 | 0.00 | 1.18 |
| Generator sent it over 25 ms late | 2939 | 59.0 | 0.64 | 0.43 | 0.09 | 0.12 | 0.00 | 0.43 |
| Cache rebuilt | 66 | 18.2 | 0.03 | 0.03 | 0.00 | 0.00 | 0.00 | 0.02 |
| Message over 2,048 tokens | 2282 | 15.9 | 1.02 | 0.88 | 0.02 | 0.12 | 0.00 | 0.86 |
| Moved to another site | 9261 | 72.6 | 1.35 | 0.48 | 0.30 | 0.57 | 0.00 | 0.69 |
| Home's steal over 25% | 1024 | 10.8 | 0.48 | 0.19 | 0.02 | 0.27 | 0.00 | 0.41 |
| Entry node's steal over 25% | 1643 | 67.9 | 0.28 | 0.13 | 0.07 | 0.09 | 0.00 | 0.16 |
| Cloud home | 8081 | 90.4 | 0.41 | 0.21 | 0.08 | 0.11 | 0.01 | -0.16 |
| Message over 512 tokens | 10614 | 61.2 | 2.19 | 1.36 | 0.30 | 0.52 | 0.00 | 1.43 |
| Home's pressure over 0.9 | 77696 | 73.7 | 10.86 | 1.94 | 2.83 | 6.04 | 0.05 | 5.35 |
| Switched to a mirror | 34 | 67.6 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Home's steal over 10% | 159 | 66.0 | 0.03 | 0.01 | 0.02 | 0.00 | 0.00 | 0.02 |
| Worst peers' steal over 25% | 925 | 88.8 | 0.06 | 0.00 | 0.04 | 0.01 | 0.00 | -0.01 |
| None of these | 67716 | 86.6 | 4.80 | 0.97 | 2.80 | 1.00 | 0.04 | -0.00 |
| All | 188273 | 74.8 | 25.19 | 7.07 | 6.66 | 10.24 | 1.22 |  |

| First token, mean ms | Turns | Total | Generator | Lookup | Engine | Rest |
| --- | --- | --- | --- | --- | --- | --- |
| In time | 123545 | 202 | 3 | 0 | 164 | 34 |
| Late, up to 512 tokens | 6701 | 421 | 7 | 27 | 284 | 103 |
| Late, longer | 3844 | 437 | 5 | 5 | 375 | 53 |

| Group | Turns | Good, % | Points lost | Late | Gaps | Refused | Other |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Home's steal, %: to 5 | 173145 | 77.5 | 20.73 | 5.76 | 5.98 | 8.49 | 0.50 |
| Home's steal, %: to 10 | 6157 | 57.8 | 1.38 | 0.50 | 0.29 | 0.58 | 0.01 |
| Home's steal, %: to 15 | 1346 | 37.3 | 0.45 | 0.13 | 0.08 | 0.23 | 0.00 |
| Home's steal, %: to 25 | 1462 | 17.8 | 0.64 | 0.17 | 0.06 | 0.40 | 0.00 |
| Home's steal, %: to 40 | 1156 | 9.9 | 0.55 | 0.20 | 0.02 | 0.33 | 0.00 |
| Home's steal, %: unknown | 5007 | 46.0 | 1.44 | 0.30 | 0.23 | 0.21 | 0.70 |
| Worst peers' steal, %: to 5 | 79782 | 77.6 | 9.50 | 2.72 | 2.95 | 3.68 | 0.15 |
| Worst peers' steal, %: to 10 | 34682 | 71.2 | 5.30 | 1.44 | 1.15 | 2.66 | 0.05 |
| Worst peers' steal, %: to 15 | 40961 | 67.5 | 7.08 | 1.65 | 1.78 | 2.73 | 0.92 |
| Worst peers' steal, %: to 25 | 18683 | 80.9 | 1.89 | 0.65 | 0.44 | 0.78 | 0.03 |
| Worst peers' steal, %: to 40 | 1463 | 80.2 | 0.15 | 0.03 | 0.07 | 0.05 | 0.00 |
| Worst peers' steal, %: unknown | 12702 | 81.3 | 1.26 | 0.59 | 0.27 | 0.34 | 0.06 |
| Entry node's steal, %: to 5 | 163941 | 77.1 | 19.96 | 5.81 | 5.85 | 8.05 | 0.24 |
| Entry node's steal, %: to 10 | 15016 | 72.3 | 2.21 | 0.83 | 0.55 | 0.82 | 0.00 |
| Entry node's steal, %: to 15 | 1549 | 67.1 | 0.27 | 0.09 | 0.07 | 0.11 | 0.00 |
| Entry node's steal, %: to 25 | 2146 | 62.7 | 0.43 | 0.13 | 0.12 | 0.17 | 0.00 |
| Entry node's steal, %: to 40 | 2030 | 60.4 | 0.43 | 0.20 | 0.07 | 0.15 | 0.00 |
| Entry node's steal, %: unknown | 3591 | 0.3 | 1.90 | 0.00 | 0.00 | 0.92 | 0.98 |
| Home's pressure: to 0.5 | 97 | 83.5 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 |
| Home's pressure: to 0.7 | 3930 | 85.7 | 0.30 | 0.17 | 0.10 | 0.01 | 0.02 |
| Home's pressure: to 0.8 | 21000 | 86.1 | 1.56 | 0.42 | 0.94 | 0.04 | 0.15 |
| Home's pressure: to 0.9 | 63204 | 83.2 | 5.64 | 1.93 | 2.15 | 1.40 | 0.16 |
| Home's pressure: to 1 | 82516 | 70.6 | 12.87 | 3.50 | 2.71 | 6.49 | 0.17 |
| Home's pressure: over 1 | 12519 | 49.1 | 3.39 | 0.74 | 0.52 | 2.10 | 0.02 |
| Home's pressure: unknown | 5007 | 46.0 | 1.44 | 0.30 | 0.23 | 0.21 | 0.70 |
| Generator's steal, %: to 5 | 181119 | 75.2 | 23.86 | 6.51 | 6.30 | 9.87 | 1.18 |
| Generator's steal, %: to 10 | 7154 | 64.9 | 1.33 | 0.56 | 0.36 | 0.37 | 0.04 |
| Generator's lag, ms: to 5 | 162184 | 76.1 | 20.58 | 5.53 | 5.73 | 8.26 | 1.06 |
| Generator's lag, ms: to 25 | 21355 | 73.4 | 3.02 | 1.10 | 0.84 | 0.93 | 0.14 |
| Generator's lag, ms: to 100 | 2956 | 58.5 | 0.65 | 0.42 | 0.09 | 0.11 | 0.02 |
| Generator's lag, ms: over 100 | 39 | 15.4 | 0.02 | 0.02 | 0.00 | 0.00 | 0.00 |
| Generator's lag, ms: unknown | 1739 | 0.0 | 0.92 | 0.00 | 0.00 | 0.92 | 0.00 |
| Message: to 128 | 136104 | 77.7 | 16.14 | 2.84 | 5.08 | 7.34 | 0.89 |
| Message: to 512 | 37170 | 73.8 | 5.17 | 1.65 | 1.23 | 2.05 | 0.23 |
| Message: to 1024 | 8519 | 63.3 | 1.66 | 0.88 | 0.24 | 0.48 | 0.06 |
| Message: to 2048 | 4070 | 47.6 | 1.13 | 0.79 | 0.09 | 0.23 | 0.02 |
| Message: to 4096 | 1649 | 21.7 | 0.69 | 0.55 | 0.02 | 0.10 | 0.01 |
| Message: over 4096 | 761 | 0.8 | 0.40 | 0.36 | 0.00 | 0.04 | 0.00 |
| Context: to 1000 | 40710 | 70.1 | 6.45 | 1.32 | 2.98 | 1.85 | 0.30 |
| Context: to 4000 | 60848 | 74.8 | 8.13 | 1.59 | 2.29 | 3.89 | 0.36 |
| Context: to 16000 | 70808 | 77.1 | 8.61 | 3.05 | 1.23 | 3.88 | 0.44 |
| Context: over 16000 | 15907 | 76.4 | 1.99 | 1.11 | 0.16 | 0.62 | 0.11 |
| Home: edge | 179020 | 74.2 | 24.56 | 6.72 | 6.57 | 10.09 | 1.18 |
| Home: cloud | 9253 | 87.2 | 0.63 | 0.35 | 0.09 | 0.15 | 0.04 |
| Cache: rebuilt | 1541 | 3.4 | 0.79 | 0.23 | 0.06 | 0.01 | 0.50 |
| Cache: moved | 10400 | 66.3 | 1.86 | 0.69 | 0.33 | 0.59 | 0.25 |
| Cache: at a mirror | 79 | 64.6 | 0.01 | 0.01 | 0.01 | 0.00 | 0.00 |
| Cache: at the home | 176253 | 75.9 | 22.52 | 6.15 | 6.27 | 9.64 | 0.47 |
| Cache: lookup over 50 ms | 627 | 0.6 | 0.33 | 0.33 | 0.00 | 0.00 | 0.00 |
| Zone of the home: metro-a | 21993 | 76.6 | 2.74 | 0.72 | 0.71 | 1.28 | 0.03 |
| Zone of the home: metro-b | 22892 | 74.2 | 3.14 | 0.94 | 0.82 | 1.35 | 0.03 |
| Zone of the home: metro-c | 19945 | 69.6 | 3.22 | 0.90 | 0.83 | 1.46 | 0.04 |
| Zone of the home: metro-d | 22863 | 75.5 | 2.97 | 0.79 | 0.92 | 1.21 | 0.05 |
| Zone of the home: metro-e | 23736 | 83.9 | 2.03 | 0.66 | 0.59 | 0.74 | 0.04 |
| Zone of the home: metro-f | 22568 | 70.0 | 3.59 | 0.88 | 1.00 | 1.66 | 0.05 |
| Zone of the home: metro-g | 23697 | 80.1 | 2.50 | 0.66 | 0.92 | 0.87 | 0.05 |
| Zone of the home: metro-h | 17877 | 60.7 | 3.73 | 0.92 | 0.60 | 1.33 | 0.87 |
| Zone of the home: region-a | 3526 | 90.9 | 0.17 | 0.11 | 0.02 | 0.04 | 0.00 |
| Zone of the home: region-e | 2520 | 87.5 | 0.17 | 0.11 | 0.02 | 0.04 | 0.01 |
| Zone of the home: region-h | 3207 | 82.9 | 0.29 | 0.14 | 0.05 | 0.07 | 0.03 |
| Due, s: to 30 | 51900 | 67.9 | 8.85 | 2.20 | 3.10 | 3.04 | 0.50 |
| Due, s: to 60 | 51653 | 79.1 | 5.73 | 1.82 | 1.24 | 2.27 | 0.40 |
| Due, s: to 90 | 51286 | 76.9 | 6.28 | 1.80 | 1.33 | 2.88 | 0.27 |
| Due, s: over 90 | 33434 | 75.7 | 4.32 | 1.24 | 0.99 | 2.05 | 0.05 |
| Due, s: fault at 20 s | 86032 | 72.3 | 12.65 | 3.92 | 2.05 | 6.01 | 0.67 |

## Step 2: sustained-overload.toml, 200000 dialogues

| Measure | Measured | Limit |
| --- | --- | --- |
| Good turns per s | 1206 | 2512 offered |
| Good, of contexts over 16,000 | 51.8% | 80% |
| Refused | 23.2% | 1% |
| Good; on time | 48.0%; 4.5% of 301436 turns |  |
| First failure | ttft 7.7%, gaps 5.9%, stall 0.1%, commit 0.3%, busy 23.2%, held_up 14.8% |  |
| First token, ms, half/90%/99% | 220/316/579 | 101 |
| Slowest 1% of them | other 43%, long_message 39%, rebuilt 10%, moved 8% |  |
| ms per token | 104/114/133 | 43 |
| Last token to saved, ms | 65/106/172 |  |
| Refusal, ms | 80/151/324 |  |
| Tokens/s | 538951 | 870861 offered |
| Pass cohort, ms | 247 x26988576, start_wait 2, home_queue 39, home_attention 28, home_dense 1, reissue_wait 1, link_rtt 87, link_extra 19, request_late 28, response_late 27, peer_queue 5, peer_compute 10 | 101 |
| Pass urgent, ms | 173 x457400, home_queue 5, home_attention 8, reissue_wait 1, link_rtt 85, link_extra 12, request_late 26, response_late 29, peer_queue 2, peer_compute 4 |  |
| Pass first_short, ms | 163 x143535, kv_wait 2, home_queue 3, home_attention 8, home_dense 2, link_rtt 88, link_extra 11, request_late 19, response_late 24, peer_queue 2, peer_compute 4 |  |
| Pass first_long, ms | 255 x56572, start_wait 23, kv_wait 17, home_queue 13, home_attention 22, home_dense 3, reissue_wait 1, link_rtt 89, link_extra 20, request_late 26, response_late 30, peer_queue 4, peer_compute 8 |  |
| Pass first_short_slow, ms | 481 x2898, start_wait 1, kv_wait 3, home_queue 20, home_attention 17, home_dense 3, reissue_wait 7, link_rtt 105, link_extra 13, request_late 124, response_late 181, peer_queue 2, peer_compute 5 |  |
| Turn first_text, ms | 201 x200114, lookup 1, admission 1, engine 198, concurrent_ballot 44 |  |
| Turn slow_first_text, ms | 653 x10651, lookup 12, admission 1, engine 639, ballot_wait 2, concurrent_ballot 60 |  |
| Turn commit, ms | 65 x186074 |  |
| Turn kv_reload, ms | 10 x68548, first_layer 4 |  |
| Tokens per pass | 2.35 |  |
| Responses late by up to | 125us 16.3%, 250us 9.7%, 500us 9.6%, 1000us 13.6%, 2000us 17.6%, 4000us 17.4%, 8000us 10.9%, 16000us 3.9%, 32000us 0.8%, inf 0.2% |  |
| Pass by node, ms, half/90%/last | 243/260/806 |  |
| Last nodes | edge-a1-0 806 ms, 1278 tokens/s, steal 3.27, idle 1.24; edge-c4-1 430 ms, 1551 tokens/s, steal 0.55, idle 2.83; edge-c4-2 415 ms, 1263 tokens/s, steal 0.16, idle 2.53 |  |
| A node's CPUs | workers 3.87, event_loop 0.49, entry_processes 0.29, spin 0.00, other_processes 1.50, steal 0.23, iowait 0.01, idle 1.56, event_loop_runnable 0.16, entry_runnable 0.20, worker_sockets 0.78 |  |
| Event loop by node, cores | 0.49/0.55/0.63 |  |
| Entry processes by node, cores | 0.26/0.46/1.18 |  |
| Steal by node, cores | 0.09/0.53/3.27 |  |
| Expert traffic per node, Mbit/s | 352 |  |
| Other traffic per node, Mbit/s | control 1.2, mirror 31.7, moved_cache 0.7, standby 0.0 |  |
| History load by shard, s | 32/39/42 |  |
| Shard 0 | 51.9% good of 11517, p99 event loop lag 13 ms, steal 0% |  |
| Shard 1 | 50.4% good of 11710, p99 event loop lag 33 ms, steal 0% |  |
| Shard 2 | 49.3% good of 11461, p99 event loop lag 27 ms, steal 2% |  |
| Shard 3 | 41.4% good of 11676, p99 event loop lag 475 ms, steal 3% |  |
| Shard 4 | 50.9% good of 11763, p99 event loop lag 9 ms, steal 0% |  |
| Shard 5 | 50.8% good of 11605, p99 event loop lag 9 ms, steal 0% |  |
| Shard 6 | 49.8% good of 11575, p99 event loop lag 24 ms, steal 1% |  |
| Shard 7 | 49.5% good of 11576, p99 event loop lag 16 ms, steal 1% |  |
| Shard 8 | 48.3% good of 11517, p99 event loop lag 35 ms, steal 3% |  |
| Shard 9 | 46.9% good of 11494, p99 event loop lag 91 ms, steal 3% |  |
| Shard 10 | 46.8% good of 11688, p99 event loop lag 50 ms, steal 3% |  |
| Shard 11 | 48.2% good of 11510, p99 event loop lag 30 ms, steal 2% |  |
| Shard 12 | 50.6% good of 11758, p99 event loop lag 10 ms, steal 0% |  |
| Shard 13 | 46.4% good of 11689, p99 event loop lag 100 ms, steal 4% |  |
| Shard 14 | 42.6% good of 11488, p99 event loop lag 299 ms, steal 3% |  |
| Shard 15 | 49.9% good of 11615, p99 event loop lag 15 ms, steal 0% |  |
| Shard 16 | 50.0% good of 11634, p99 event loop lag 17 ms, steal 0% |  |
| Shard 17 | 48.8% good of 11437, p99 event loop lag 24 ms, steal 3% |  |
| Shard 18 | 49.1% good of 11593, p99 event loop lag 197 ms, steal 1% |  |
| Shard 19 | 43.1% good of 11554, p99 event loop lag 413 ms, steal 2% |  |
| Shard 20 | 44.4% good of 11495, p99 event loop lag 38 ms, steal 10% |  |
| Shard 21 | 51.6% good of 11611, p99 event loop lag 15 ms, steal 0% |  |
| Shard 22 | 51.0% good of 11548, p99 event loop lag 17 ms, steal 0% |  |
| Shard 23 | 50.8% good of 11644, p99 event loop lag 7 ms, steal 0% |  |
| Shard 24 | 35.4% good of 11683, p99 event loop lag 546 ms, steal 5% |  |
| Shard 25 | 49.9% good of 11595, p99 event loop lag 12 ms, steal 1% |  |
| Steal, %, by machine: half/90%/last | 1/6/40 |  |
| Disk busy, %, by machine: half/90%/last | 7/9/15 |  |
| Sent, Mbit/s, by machine: half/90%/last | 421/551/786 |  |
| Sent, packets/s, by machine: half/90%/last | 11712/15922/29928 |  |
| Bare round trip, ms, half/90%/99% | mean 6.4; 4.5/11.4/35.1 |  |

- burst 0-120 s: good turns per s - before, 1191.2 during, 1063.8 in the second half | good 48.0%, long 51.8% | wait 224/24950/82020 ms, long 249/30173/80787 ms | refusal 80/205/324 ms | 30-60 s later: good -, not good: none
- refused 69785: the home's compute is at capacity with N running turns
- refused 18: the home has N s of prefill queued
- Warning: the load generator was a bottleneck at 200000 dialogues (CPU 62%, p99 event loop lag 546 ms), so latencies are overstated: give it idle cores, more --processes or more shards
- Not a contract run (no capacity): duration_s=120.0, drain_s=10.0, the previous load's interrupted turns were shortened

| First condition that applies | Turns | Good, % | Points lost | Late | Gaps | Refused | Other | Excess |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Held up by its predecessor | 44724 | 0.0 | 14.84 | 0.00 | 0.00 | 14.84 | 0.00 | 8.77 |
| Generator sent it over 25 ms late | 8949 | 37.7 | 1.85 | 0.76 | 0.26 | 0.79 | 0.03 | 0.63 |
| Cache rebuilt | 342 | 2.3 | 0.11 | 0.09 | 0.00 | 0.02 | 0.00 | 0.06 |
| Message over 2,048 tokens | 3258 | 4.7 | 1.03 | 0.73 | 0.01 | 0.29 | 0.00 | 0.59 |
| Moved to another site | 8277 | 53.3 | 1.28 | 0.33 | 0.14 | 0.82 | 0.00 | 0.16 |
| Home's steal over 25% | 2822 | 4.6 | 0.89 | 0.29 | 0.02 | 0.58 | 0.00 | 0.51 |
| Entry node's steal over 25% | 3870 | 41.0 | 0.76 | 0.26 | 0.11 | 0.38 | 0.00 | 0.23 |
| Cloud home | 11195 | 84.0 | 0.59 | 0.19 | 0.14 | 0.25 | 0.02 | -0.93 |
| Message over 512 tokens | 14822 | 37.1 | 3.09 | 1.54 | 0.22 | 1.32 | 0.01 | 1.08 |
| Home's pressure over 0.9 | 192388 | 59.2 | 26.07 | 3.05 | 4.71 | 18.12 | 0.20 | -0.03 |
| Switched to a mirror | 1 | 100.0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | -0.00 |
| Home's steal over 10% | 90 | 3.3 | 0.03 | 0.02 | 0.00 | 0.00 | 0.00 | 0.02 |
| Generator's steal over 10% | 411 | 52.6 | 0.06 | 0.02 | 0.02 | 0.02 | 0.00 | 0.01 |
| None of these | 10287 | 59.1 | 1.40 | 0.45 | 0.36 | 0.56 | 0.02 | 0.00 |
| All | 301436 | 48.0 | 52.00 | 7.73 | 5.99 | 37.99 | 0.28 |  |

| First token, mean ms | Turns | Total | Generator | Lookup | Engine | Rest |
| --- | --- | --- | --- | --- | --- | --- |
| In time | 129327 | 216 | 4 | 0 | 173 | 38 |
| Late, up to 512 tokens | 12134 | 498 | 10 | 7 | 359 | 122 |
| Late, longer | 6300 | 486 | 6 | 3 | 419 | 58 |

| Group | Turns | Good, % | Points lost | Late | Gaps | Refused | Other |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Home's steal, %: to 5 | 266241 | 51.8 | 42.55 | 6.13 | 5.41 | 30.77 | 0.25 |
| Home's steal, %: to 10 | 13787 | 26.6 | 3.35 | 0.67 | 0.16 | 2.52 | 0.01 |
| Home's steal, %: to 15 | 3004 | 14.7 | 0.85 | 0.12 | 0.05 | 0.68 | 0.00 |
| Home's steal, %: to 25 | 2184 | 10.9 | 0.65 | 0.14 | 0.05 | 0.45 | 0.00 |
| Home's steal, %: to 40 | 2806 | 4.2 | 0.89 | 0.21 | 0.02 | 0.66 | 0.00 |
| Home's steal, %: over 40 | 1478 | 1.3 | 0.48 | 0.11 | 0.00 | 0.37 | 0.00 |
| Home's steal, %: unknown | 11936 | 18.5 | 3.23 | 0.35 | 0.29 | 2.56 | 0.02 |
| Worst peers' steal, %: to 5 | 89583 | 49.8 | 14.93 | 2.28 | 1.91 | 10.66 | 0.08 |
| Worst peers' steal, %: to 10 | 67958 | 45.7 | 12.25 | 1.67 | 1.49 | 9.01 | 0.08 |
| Worst peers' steal, %: to 15 | 43276 | 44.8 | 7.92 | 1.20 | 0.79 | 5.90 | 0.04 |
| Worst peers' steal, %: to 25 | 64313 | 50.8 | 10.49 | 1.61 | 1.18 | 7.66 | 0.04 |
| Worst peers' steal, %: to 40 | 10687 | 41.2 | 2.08 | 0.27 | 0.16 | 1.64 | 0.01 |
| Worst peers' steal, %: unknown | 25619 | 49.2 | 4.32 | 0.70 | 0.46 | 3.12 | 0.04 |
| Entry node's steal, %: to 5 | 230364 | 56.7 | 33.07 | 6.41 | 5.35 | 21.05 | 0.26 |
| Entry node's steal, %: to 10 | 18104 | 52.4 | 2.86 | 0.70 | 0.37 | 1.77 | 0.01 |
| Entry node's steal, %: to 15 | 2935 | 48.4 | 0.50 | 0.13 | 0.06 | 0.31 | 0.00 |
| Entry node's steal, %: to 25 | 2859 | 48.4 | 0.49 | 0.13 | 0.08 | 0.28 | 0.00 |
| Entry node's steal, %: to 40 | 3736 | 43.5 | 0.70 | 0.22 | 0.11 | 0.37 | 0.00 |
| Entry node's steal, %: over 40 | 998 | 8.4 | 0.30 | 0.15 | 0.01 | 0.14 | 0.00 |
| Entry node's steal, %: unknown | 42440 | 0.0 | 14.08 | 0.00 | 0.00 | 14.08 | 0.00 |
| Home's pressure: to 0.7 | 107 | 0.9 | 0.04 | 0.02 | 0.00 | 0.01 | 0.00 |
| Home's pressure: to 0.8 | 663 | 54.1 | 0.10 | 0.08 | 0.01 | 0.01 | 0.00 |
| Home's pressure: to 0.9 | 9478 | 71.9 | 0.88 | 0.43 | 0.13 | 0.31 | 0.01 |
| Home's pressure: to 1 | 194135 | 52.8 | 30.40 | 4.54 | 3.88 | 21.78 | 0.20 |
| Home's pressure: over 1 | 85117 | 38.5 | 17.36 | 2.31 | 1.67 | 13.32 | 0.06 |
| Home's pressure: unknown | 11936 | 18.5 | 3.23 | 0.35 | 0.29 | 2.56 | 0.02 |
| Generator's steal, %: to 5 | 278258 | 48.7 | 47.38 | 6.79 | 5.37 | 35.03 | 0.19 |
| Generator's steal, %: to 10 | 11683 | 35.4 | 2.50 | 0.58 | 0.39 | 1.46 | 0.08 |
| Generator's steal, %: to 15 | 11495 | 44.4 | 2.12 | 0.36 | 0.24 | 1.50 | 0.02 |
| Generator's lag, ms: to 5 | 204919 | 57.5 | 28.87 | 5.29 | 4.51 | 18.93 | 0.15 |
| Generator's lag, ms: to 25 | 45086 | 51.9 | 7.19 | 1.69 | 1.22 | 4.18 | 0.10 |
| Generator's lag, ms: to 100 | 8718 | 38.6 | 1.78 | 0.70 | 0.26 | 0.78 | 0.03 |
| Generator's lag, ms: over 100 | 273 | 4.0 | 0.09 | 0.06 | 0.00 | 0.02 | 0.00 |
| Generator's lag, ms: unknown | 42440 | 0.0 | 14.08 | 0.00 | 0.00 | 14.08 | 0.00 |
| Message: to 128 | 217805 | 51.0 | 35.43 | 3.05 | 4.73 | 27.43 | 0.22 |
| Message: to 512 | 59398 | 45.9 | 10.66 | 2.06 | 1.01 | 7.54 | 0.05 |
| Message: to 1024 | 13699 | 35.2 | 2.94 | 1.06 | 0.18 | 1.69 | 0.01 |
| Message: to 2048 | 6542 | 22.1 | 1.69 | 0.81 | 0.06 | 0.82 | 0.00 |
| Message: to 4096 | 2700 | 5.6 | 0.85 | 0.49 | 0.01 | 0.35 | 0.00 |
| Message: over 4096 | 1292 | 0.2 | 0.43 | 0.27 | 0.00 | 0.15 | 0.00 |
| Context: to 1000 | 65911 | 43.8 | 12.28 | 1.98 | 2.85 | 7.40 | 0.06 |
| Context: to 4000 | 97984 | 48.1 | 16.88 | 1.65 | 1.88 | 13.26 | 0.10 |
| Context: to 16000 | 112545 | 49.5 | 18.84 | 2.94 | 1.12 | 14.68 | 0.10 |
| Context: over 16000 | 24996 | 51.8 | 4.00 | 1.17 | 0.15 | 2.66 | 0.03 |
| Home: edge | 287753 | 46.7 | 50.91 | 7.38 | 5.83 | 37.44 | 0.26 |
| Home: cloud | 13683 | 75.9 | 1.09 | 0.35 | 0.17 | 0.56 | 0.02 |
| Cache: rebuilt | 354 | 2.3 | 0.11 | 0.10 | 0.00 | 0.02 | 0.00 |
| Cache: moved | 8665 | 51.8 | 1.39 | 0.38 | 0.14 | 0.86 | 0.00 |
| Cache: at a mirror | 113 | 65.5 | 0.01 | 0.00 | 0.01 | 0.00 | 0.00 |
| Cache: at the home | 292304 | 47.9 | 50.49 | 7.25 | 5.84 | 37.11 | 0.28 |
| Cache: lookup over 50 ms | 332 | 0.9 | 0.11 | 0.11 | 0.00 | 0.00 | 0.00 |
| Zone of the home: metro-a | 35815 | 45.6 | 6.46 | 0.89 | 0.58 | 4.96 | 0.03 |
| Zone of the home: metro-b | 36255 | 43.9 | 6.75 | 0.92 | 0.63 | 5.17 | 0.04 |
| Zone of the home: metro-c | 33079 | 39.6 | 6.63 | 1.19 | 0.51 | 4.91 | 0.02 |
| Zone of the home: metro-d | 34246 | 47.6 | 5.96 | 0.84 | 0.78 | 4.30 | 0.03 |
| Zone of the home: metro-e | 37466 | 52.4 | 5.92 | 0.75 | 0.89 | 4.25 | 0.03 |
| Zone of the home: metro-f | 34364 | 52.3 | 5.44 | 0.78 | 0.81 | 3.82 | 0.03 |
| Zone of the home: metro-g | 34842 | 58.8 | 4.76 | 0.68 | 0.85 | 3.19 | 0.04 |
| Zone of the home: metro-h | 29750 | 41.5 | 5.77 | 0.98 | 0.50 | 4.27 | 0.02 |
| Zone of the home: region-a | 4739 | 68.7 | 0.49 | 0.12 | 0.09 | 0.27 | 0.01 |
| Zone of the home: region-e | 3923 | 76.1 | 0.31 | 0.10 | 0.03 | 0.17 | 0.01 |
| Zone of the home: region-h | 5021 | 82.5 | 0.29 | 0.12 | 0.04 | 0.12 | 0.01 |
| Due, s: to 30 | 77387 | 60.4 | 10.17 | 2.23 | 1.45 | 6.47 | 0.02 |
| Due, s: to 60 | 77249 | 47.6 | 13.44 | 2.14 | 1.40 | 9.86 | 0.03 |
| Due, s: to 90 | 75752 | 44.8 | 13.88 | 1.82 | 1.47 | 10.51 | 0.07 |
| Due, s: over 90 | 71048 | 38.4 | 14.52 | 1.54 | 1.67 | 11.15 | 0.16 |
| Due, s: burst at 0 s | 301436 | 48.0 | 52.00 | 7.73 | 5.99 | 37.99 | 0.28 |
