# full: build new

| Measure | Measured | Limit |
| --- | --- | --- |
| Until ready, s: start | 25/27/32; the last was edge-f4-2 |  |
| wipe edge-f4 | on 4 machines, at most 0.0 s late |  |
| Until ready, s: return of edge-f4 | 32/35/36; the last was edge-f4-3 |  |
| Audit | 329380 histories with 1560488 turns checked, 78720 turns recomputed, 3 violations |  |
| Logged: prefill segment failed | 29433 |  |
| Logged: peer liveness changed | 1495 |  |
| Logged: expert connection refused | 1392 |  |
| Logged: no shard map yet: a cluster with empty disks starts once every node runs; kept files need `stickymoe upgrade` if original, and `stickymoe recover` | 375 |  |
| Logged: API keys reloaded | 352 |  |
| Logged: turn log caught up | 176 |  |
| Logged: node started | 176 |  |
| Logged: turn log sync fails | 116 |  |
| Logged: placement search finished | 31 |  |
| Logged: changing placement | 23 |  |

## Step 0: standard-then-shift.toml, 200000 dialogues

| Measure | Measured | Limit |
| --- | --- | --- |
| Good turns per s | 1128 | 1736 offered |
| Good, of contexts over 16,000 | 62.4% | 80% |
| Refused | 16.7% | 1% |
| Good; on time | 65.0%; 15.6% of 520888 turns |  |
| First failure | ttft 7.5%, gaps 5.0%, stall 0.3%, busy 16.7%, error 0.0%, held_up 5.4%, unfinished 0.0% |  |
| First token, ms, half/90%/99% | 208/300/758 | 98 |
| Slowest 1% of them | other 71%, long_message 18%, moved 12% |  |
| ms per token | 96/105/115 | 44 |
| Last token to saved, ms | 54/87/157 |  |
| Refusal, ms | 86/173/554 |  |
| Tokens/s | 522011 | 602422 offered |
| Pass cohort, ms | 213 x67921471, start_wait 1, home_queue 36, home_attention 26, home_dense 1, link_rtt 84, link_extra 12, request_late 19, response_late 20, peer_queue 4, peer_compute 9 | 98 |
| Pass urgent, ms | 154 x1923949, home_queue 5, home_attention 6, link_rtt 82, link_extra 8, request_late 21, response_late 26, peer_queue 2, peer_compute 4 |  |
| Pass first_short, ms | 142 x331349, kv_wait 1, home_queue 3, home_attention 8, home_dense 2, link_rtt 85, link_extra 8, request_late 12, response_late 17, peer_queue 2, peer_compute 4 |  |
| Pass first_long, ms | 201 x129979, start_wait 2, kv_wait 15, home_queue 11, home_attention 21, home_dense 3, link_rtt 85, link_extra 14, request_late 18, response_late 21, peer_queue 4, peer_compute 8 |  |
| Pass first_short_slow, ms | 465 x2694, start_wait 1, kv_wait 3, home_queue 28, home_attention 30, home_dense 3, reissue_wait 2, local_expert 1, link_rtt 111, link_extra 9, request_late 100, response_late 170, peer_queue 3, peer_compute 4 |  |
| Turn first_text, ms | 165 x461326, lookup 1, admission 1, engine 163, concurrent_ballot 38 |  |
| Turn slow_first_text, ms | 474 x11851, lookup 1, admission 2, engine 470, ballot_wait 1, concurrent_ballot 51 |  |
| Turn commit, ms | 52 x451323 |  |
| Turn kv_reload, ms | 8 x191594, first_layer 3 |  |
| Tokens per pass | 2.24 |  |
| Responses late by up to | 125us 21.3%, 250us 10.9%, 500us 10.9%, 1000us 14.7%, 2000us 16.9%, 4000us 15.1%, 8000us 7.8%, 16000us 2.0%, 32000us 0.4%, inf 0.1% |  |
| Pass by node, ms, half/90%/last | 211/232/435 |  |
| Last nodes | edge-b2-3 435 ms, 688 tokens/s, steal 2.49, idle 2.18; edge-g2-0 343 ms, 1077 tokens/s, steal 2.15, idle 2.30; edge-c5-3 322 ms, 1431 tokens/s, steal 1.73, idle 1.61 |  |
| A node's CPUs | workers 3.68, event_loop 0.43, entry_processes 0.25, spin 0.00, other_processes 1.54, steal 0.20, iowait 0.02, idle 1.83, event_loop_runnable 0.14, entry_runnable 0.14, worker_sockets 0.79 |  |
| Event loop by node, cores | 0.42/0.49/0.62 |  |
| Entry processes by node, cores | 0.21/0.44/1.08 |  |
| Steal by node, cores | 0.04/0.53/2.49 |  |
| Expert traffic per node, Mbit/s | 282 |  |
| Other traffic per node, Mbit/s | control 1.1, mirror 92.1, moved_cache 1.0, standby 0.1 |  |
| History load by shard, s | 0/0/0 |  |
| Shard 0 | 64.7% good of 32622, p99 event loop lag 16 ms, steal 0% |  |
| Shard 1 | 65.4% good of 32505, p99 event loop lag 15 ms, steal 0% |  |
| Shard 2 | 70.1% good of 32132, p99 event loop lag 14 ms, steal 0% |  |
| Shard 3 | 71.1% good of 32578, p99 event loop lag 13 ms, steal 0% |  |
| Shard 4 | 72.6% good of 32334, p99 event loop lag 9 ms, steal 0% |  |
| Shard 5 | 56.6% good of 32667, p99 event loop lag 26 ms, steal 1% |  |
| Shard 6 | 52.7% good of 32790, p99 event loop lag 31 ms, steal 3% |  |
| Shard 7 | 72.7% good of 32463, p99 event loop lag 8 ms, steal 0% |  |
| Shard 8 | 70.9% good of 32928, p99 event loop lag 16 ms, steal 0% |  |
| Shard 9 | 66.3% good of 32505, p99 event loop lag 17 ms, steal 1% |  |
| Shard 10 | 62.0% good of 32598, p99 event loop lag 21 ms, steal 0% |  |
| Shard 11 | 43.6% good of 32678, p99 event loop lag 92 ms, steal 0% |  |
| Shard 12 | 72.6% good of 32618, p99 event loop lag 11 ms, steal 0% |  |
| Shard 13 | 72.9% good of 32482, p99 event loop lag 12 ms, steal 0% |  |
| Shard 14 | 59.5% good of 32659, p99 event loop lag 28 ms, steal 4% |  |
| Shard 15 | 66.3% good of 32329, p99 event loop lag 17 ms, steal 0% |  |
| Steal, %, by machine: half/90%/last | 0/7/32 |  |
| Disk busy, %, by machine: half/90%/last | 7/9/16 |  |
| Sent, Mbit/s, by machine: half/90%/last | 414/531/671 |  |
| Sent, packets/s, by machine: half/90%/last | 14428/22658/45084 |  |
| Bare round trip, ms, half/90%/99% | mean 5.5; 4.1/9.5/28.0 |  |

- burst 120-150 s: good turns per s 1258.0 before, 1103.4 during, 1079.2 in the second half | good 61.0%, long 57.5% | wait 229/114281/242033 ms, long 254/112304/228618 ms | refusal 86/222/455 ms | 30-60 s later: good 60.2%, not good: busy 21.1% held_up 7.6% ttft 7.2% gaps 3.7% stall 0.2% unfinished 0.0%
- refused 87216: the home's compute is at capacity with N running turns
- Violation: rejected turn 9 of bench-first-116513-1: turn_conflict: index=9 holds a different request
- Violation: rejected turn 5 of bench-first-32344-0: turn_conflict: index=5 holds a different request
- Violation: rejected turn 0 of bench-first-131368-1: turn_conflict: index=0 holds a different request
- Warning: the load generator was a bottleneck at 200000 dialogues (CPU 54%, p99 event loop lag 92 ms), so latencies are overstated: give it idle cores, more --processes or more shards
- Not a contract run (no capacity): the drain was interrupted

| Topics shift at 300 s | Turns | Good, % | Still running |
| --- | --- | --- | --- |
| 240 to 300 s | 103734 | 57.4 | 189 |
| 300 to 360 s | 103526 | 55.7 | 1077 |
| 360 to 420 s | 103308 | 56.1 | 5428 |

| First condition that applies | Turns | Good, % | Points lost | Late | Gaps | Refused | Other | Excess |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Held up by its predecessor | 28047 | 0.0 | 5.38 | 0.00 | 0.00 | 5.38 | 0.00 | 4.77 |
| Generator sent it over 25 ms late | 1742 | 46.9 | 0.18 | 0.09 | 0.03 | 0.06 | 0.00 | 0.14 |
| Cache rebuilt | 4 | 50.0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Message over 2,048 tokens | 6449 | 12.6 | 1.08 | 0.84 | 0.01 | 0.24 | 0.00 | 0.94 |
| Moved to another site | 47485 | 50.7 | 4.50 | 0.67 | 0.49 | 3.34 | 0.00 | 3.46 |
| Home's steal over 25% | 2598 | 2.9 | 0.48 | 0.27 | 0.01 | 0.20 | 0.00 | 0.43 |
| Entry node's steal over 25% | 9531 | 54.8 | 0.83 | 0.40 | 0.09 | 0.34 | 0.00 | 0.62 |
| Cloud home | 19308 | 72.9 | 1.00 | 0.35 | 0.41 | 0.24 | 0.00 | 0.58 |
| Message over 512 tokens | 27553 | 56.1 | 2.32 | 1.30 | 0.18 | 0.84 | 0.00 | 1.72 |
| Home's pressure over 0.9 | 303432 | 69.8 | 17.58 | 3.10 | 3.42 | 11.03 | 0.03 | 10.98 |
| Switched to a mirror | 59 | 54.2 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Home's steal over 10% | 217 | 30.4 | 0.03 | 0.02 | 0.00 | 0.01 | 0.00 | 0.02 |
| Worst peers' steal over 25% | 401 | 85.0 | 0.01 | 0.00 | 0.00 | 0.01 | 0.00 | 0.00 |
| None of these | 74062 | 88.7 | 1.61 | 0.46 | 0.70 | 0.44 | 0.01 | 0.00 |
| All | 520888 | 65.0 | 35.01 | 7.48 | 5.36 | 22.13 | 0.04 |  |

| First token, mean ms | Turns | Total | Generator | Lookup | Engine | Rest |
| --- | --- | --- | --- | --- | --- | --- |
| In time | 373663 | 206 | 2 | 0 | 154 | 50 |
| Late, up to 512 tokens | 28134 | 525 | 4 | 1 | 210 | 311 |
| Late, longer | 13136 | 475 | 3 | 1 | 358 | 113 |

| Group | Turns | Good, % | Points lost | Late | Gaps | Refused | Other |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Home's steal, %: to 5 | 485027 | 67.1 | 30.59 | 6.46 | 5.03 | 19.07 | 0.03 |
| Home's steal, %: to 10 | 17878 | 56.5 | 1.49 | 0.42 | 0.21 | 0.86 | 0.00 |
| Home's steal, %: to 15 | 4694 | 36.2 | 0.57 | 0.12 | 0.05 | 0.40 | 0.00 |
| Home's steal, %: to 25 | 5367 | 17.1 | 0.85 | 0.20 | 0.05 | 0.61 | 0.00 |
| Home's steal, %: to 40 | 3397 | 2.8 | 0.63 | 0.21 | 0.02 | 0.40 | 0.00 |
| Home's steal, %: over 40 | 603 | 0.5 | 0.12 | 0.08 | 0.00 | 0.04 | 0.00 |
| Home's steal, %: unknown | 3922 | 0.3 | 0.75 | 0.00 | 0.00 | 0.74 | 0.01 |
| Worst peers' steal, %: to 5 | 142510 | 65.5 | 9.43 | 2.27 | 1.61 | 5.54 | 0.01 |
| Worst peers' steal, %: to 10 | 158828 | 67.0 | 10.07 | 2.10 | 1.47 | 6.49 | 0.01 |
| Worst peers' steal, %: to 15 | 78038 | 68.2 | 4.77 | 1.06 | 0.73 | 2.98 | 0.01 |
| Worst peers' steal, %: to 25 | 92527 | 62.0 | 6.75 | 1.28 | 0.92 | 4.55 | 0.01 |
| Worst peers' steal, %: to 40 | 20266 | 57.0 | 1.67 | 0.28 | 0.16 | 1.24 | 0.00 |
| Worst peers' steal, %: unknown | 28719 | 58.0 | 2.31 | 0.50 | 0.47 | 1.33 | 0.01 |
| Entry node's steal, %: to 5 | 463644 | 67.5 | 28.90 | 6.39 | 5.03 | 17.45 | 0.04 |
| Entry node's steal, %: to 10 | 17170 | 67.3 | 1.08 | 0.29 | 0.15 | 0.63 | 0.00 |
| Entry node's steal, %: to 15 | 4926 | 58.1 | 0.40 | 0.08 | 0.03 | 0.29 | 0.00 |
| Entry node's steal, %: to 25 | 8637 | 56.5 | 0.72 | 0.18 | 0.04 | 0.50 | 0.00 |
| Entry node's steal, %: to 40 | 9700 | 49.7 | 0.94 | 0.34 | 0.07 | 0.52 | 0.00 |
| Entry node's steal, %: over 40 | 3175 | 40.8 | 0.36 | 0.21 | 0.03 | 0.11 | 0.00 |
| Entry node's steal, %: unknown | 13636 | 0.0 | 2.62 | 0.00 | 0.00 | 2.62 | 0.00 |
| Home's pressure: to 0.7 | 1848 | 71.2 | 0.10 | 0.06 | 0.03 | 0.01 | 0.00 |
| Home's pressure: to 0.8 | 14530 | 86.8 | 0.37 | 0.19 | 0.14 | 0.04 | 0.00 |
| Home's pressure: to 0.9 | 87731 | 84.0 | 2.70 | 1.08 | 0.93 | 0.69 | 0.00 |
| Home's pressure: to 1 | 322668 | 65.2 | 21.57 | 4.56 | 3.22 | 13.77 | 0.02 |
| Home's pressure: over 1 | 90189 | 45.0 | 9.52 | 1.58 | 1.05 | 6.88 | 0.01 |
| Home's pressure: unknown | 3922 | 0.3 | 0.75 | 0.00 | 0.00 | 0.74 | 0.01 |
| Generator's steal, %: to 5 | 520888 | 65.0 | 35.01 | 7.48 | 5.36 | 22.13 | 0.04 |
| Generator's lag, ms: to 5 | 463636 | 67.3 | 29.13 | 6.40 | 4.71 | 17.98 | 0.04 |
| Generator's lag, ms: to 25 | 41841 | 61.7 | 3.08 | 0.99 | 0.62 | 1.46 | 0.00 |
| Generator's lag, ms: to 100 | 1769 | 46.2 | 0.18 | 0.09 | 0.03 | 0.06 | 0.00 |
| Generator's lag, ms: over 100 | 6 | 0.0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Generator's lag, ms: unknown | 13636 | 0.0 | 2.62 | 0.00 | 0.00 | 2.62 | 0.00 |
| Message: to 128 | 376126 | 67.6 | 23.36 | 3.20 | 4.14 | 15.99 | 0.03 |
| Message: to 512 | 102951 | 63.7 | 7.17 | 1.84 | 0.98 | 4.34 | 0.01 |
| Message: to 1024 | 23667 | 55.0 | 2.04 | 0.87 | 0.17 | 1.00 | 0.00 |
| Message: to 2048 | 11318 | 41.2 | 1.28 | 0.74 | 0.06 | 0.48 | 0.00 |
| Message: to 4096 | 4673 | 17.0 | 0.74 | 0.53 | 0.01 | 0.21 | 0.00 |
| Message: over 4096 | 2153 | 0.9 | 0.41 | 0.31 | 0.00 | 0.10 | 0.00 |
| Context: to 1000 | 106690 | 62.2 | 7.73 | 1.54 | 1.42 | 4.76 | 0.01 |
| Context: to 4000 | 166571 | 66.2 | 10.81 | 1.59 | 1.87 | 7.33 | 0.02 |
| Context: to 16000 | 203155 | 66.0 | 13.26 | 3.17 | 1.72 | 8.36 | 0.01 |
| Context: over 16000 | 44472 | 62.4 | 3.21 | 1.18 | 0.35 | 1.68 | 0.00 |
| Home: edge | 496091 | 64.9 | 33.45 | 6.98 | 4.88 | 21.54 | 0.04 |
| Home: cloud | 24797 | 67.2 | 1.56 | 0.50 | 0.47 | 0.58 | 0.00 |
| Cache: rebuilt | 4 | 50.0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Cache: moved | 49067 | 49.3 | 4.78 | 0.74 | 0.49 | 3.54 | 0.00 |
| Cache: at a mirror | 170 | 48.8 | 0.02 | 0.01 | 0.00 | 0.01 | 0.00 |
| Cache: at the home | 471647 | 66.6 | 30.22 | 6.73 | 4.86 | 18.58 | 0.04 |
| Cache: lookup over 50 ms | 9 | 11.1 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Zone of the home: metro-a | 62114 | 70.0 | 3.58 | 0.79 | 0.53 | 2.26 | 0.00 |
| Zone of the home: metro-b | 55183 | 60.3 | 4.21 | 0.85 | 0.50 | 2.86 | 0.00 |
| Zone of the home: metro-c | 65679 | 52.4 | 6.00 | 1.00 | 0.78 | 4.21 | 0.00 |
| Zone of the home: metro-d | 57668 | 69.1 | 3.42 | 0.80 | 0.56 | 2.05 | 0.00 |
| Zone of the home: metro-e | 60590 | 62.5 | 4.37 | 0.92 | 0.67 | 2.77 | 0.00 |
| Zone of the home: metro-f | 68028 | 74.2 | 3.37 | 0.76 | 0.69 | 1.91 | 0.01 |
| Zone of the home: metro-g | 62068 | 70.1 | 3.56 | 0.94 | 0.66 | 1.97 | 0.00 |
| Zone of the home: metro-h | 60839 | 64.1 | 4.20 | 0.91 | 0.50 | 2.78 | 0.00 |
| Zone of the home: region-a | 8868 | 67.0 | 0.56 | 0.18 | 0.20 | 0.18 | 0.00 |
| Zone of the home: region-e | 8347 | 71.2 | 0.46 | 0.17 | 0.15 | 0.14 | 0.00 |
| Zone of the home: region-h | 7582 | 62.8 | 0.54 | 0.15 | 0.13 | 0.26 | 0.00 |
| Due, s: to 30 | 51667 | 84.4 | 1.55 | 0.71 | 0.43 | 0.41 | 0.00 |
| Due, s: to 60 | 51744 | 75.1 | 2.47 | 0.74 | 0.63 | 1.10 | 0.00 |
| Due, s: to 90 | 52037 | 69.3 | 3.07 | 0.81 | 0.69 | 1.57 | 0.00 |
| Due, s: to 120 | 51549 | 65.3 | 3.43 | 0.86 | 0.69 | 1.88 | 0.00 |
| Due, s: to 150 | 55039 | 61.0 | 4.12 | 0.82 | 0.62 | 2.68 | 0.00 |
| Due, s: to 180 | 51528 | 60.7 | 3.89 | 0.71 | 0.50 | 2.68 | 0.00 |
| Due, s: to 210 | 51998 | 60.2 | 3.98 | 0.72 | 0.39 | 2.87 | 0.00 |
| Due, s: to 240 | 51595 | 59.7 | 3.99 | 0.65 | 0.51 | 2.84 | 0.00 |
| Due, s: to 270 | 52211 | 58.0 | 4.21 | 0.74 | 0.44 | 3.02 | 0.01 |
| Due, s: over 270 | 51520 | 56.5 | 4.30 | 0.71 | 0.47 | 3.08 | 0.03 |
| Due, s: burst at 120 s | 55039 | 61.0 | 4.12 | 0.82 | 0.62 | 2.68 | 0.00 |

## Step 1: site-wipe.toml, 200000 dialogues

| Measure | Measured | Limit |
| --- | --- | --- |
| Good turns per s | 1155 | 1720 offered |
| Good, of contexts over 16,000 | 65.1% | 80% |
| Refused | 15.8% | 1% |
| Good; on time | 67.1%; 19.7% of 189195 turns |  |
| First failure | ttft 8.4%, gaps 5.5%, stall 0.2%, commit 0.1%, busy 15.8%, unavailable 0.0%, error 0.8%, held_up 2.0% |  |
| First token, ms, half/90%/99% | 204/303/777 | 98 |
| Slowest 1% of them | other 50%, moved 28%, long_message 20%, rebuilt 3% |  |
| ms per token | 99/107/115 | 44 |
| Last token to saved, ms | 58/96/219 |  |
| Refusal, ms | 86/177/608 |  |
| Tokens/s | 474688 | 596860 offered |
| Pass cohort, ms | 210 x22911940, start_wait 1, home_queue 35, home_attention 25, home_dense 1, link_rtt 85, link_extra 12, request_late 19, response_late 20, peer_queue 4, peer_compute 9 | 98 |
| Pass urgent, ms | 155 x685045, home_queue 5, home_attention 6, link_rtt 84, link_extra 8, request_late 21, response_late 25, peer_queue 2, peer_compute 4 |  |
| Pass first_short, ms | 142 x121462, kv_wait 1, home_queue 3, home_attention 8, home_dense 2, link_rtt 86, link_extra 8, request_late 12, response_late 16, peer_queue 2, peer_compute 4 |  |
| Pass first_long, ms | 206 x47243, start_wait 6, kv_wait 15, home_queue 12, home_attention 20, home_dense 3, link_rtt 86, link_extra 15, request_late 17, response_late 20, peer_queue 4, peer_compute 8 |  |
| Pass first_short_slow, ms | 328 x1085, start_wait 1, kv_wait 2, home_queue 15, home_attention 26, home_dense 3, local_expert 1, link_rtt 109, link_extra 9, request_late 56, response_late 101, peer_queue 2, peer_compute 4 |  |
| Turn first_text, ms | 178 x168712, lookup 8, admission 1, engine 168, ballot_wait 1, concurrent_ballot 45 |  |
| Turn slow_first_text, ms | 600 x7170, lookup 175, admission 2, engine 420, ballot_wait 4, concurrent_ballot 78 |  |
| Turn commit, ms | 58 x149310 |  |
| Turn kv_reload, ms | 8 x69925, first_layer 3 |  |
| Tokens per pass | 2.21 |  |
| Responses late by up to | 125us 20.7%, 250us 10.9%, 500us 11.3%, 1000us 15.4%, 2000us 17.4%, 4000us 14.7%, 8000us 7.3%, 16000us 1.9%, 32000us 0.3%, inf 0.0% |  |
| Pass by node, ms, half/90%/last | 210/231/398 |  |
| Last nodes | edge-e3-1 398 ms, 535 tokens/s, steal 2.65, idle 2.21; edge-h4-0 379 ms, 500 tokens/s, steal 2.15, idle 2.37; edge-h5-2 367 ms, 574 tokens/s, steal 2.08, idle 2.41 |  |
| A node's CPUs | workers 3.61, event_loop 0.44, entry_processes 0.25, spin 0.00, other_processes 1.52, steal 0.20, iowait 0.02, idle 1.89, event_loop_runnable 0.13, entry_runnable 0.14, worker_sockets 0.80 |  |
| Event loop by node, cores | 0.44/0.52/0.61 |  |
| Entry processes by node, cores | 0.21/0.44/0.98 |  |
| Steal by node, cores | 0.04/0.56/2.65 |  |
| Expert traffic per node, Mbit/s | 283 |  |
| Other traffic per node, Mbit/s | control 1.2, mirror 59.1, moved_cache 5.0, standby 0.1 |  |
| History load by shard, s | 56/57/58 |  |
| Shard 0 | 74.1% good of 11827, p99 event loop lag 12 ms, steal 0% |  |
| Shard 1 | 68.5% good of 11824, p99 event loop lag 13 ms, steal 0% |  |
| Shard 2 | 73.9% good of 11884, p99 event loop lag 9 ms, steal 0% |  |
| Shard 3 | 70.8% good of 11968, p99 event loop lag 17 ms, steal 2% |  |
| Shard 4 | 62.5% good of 11752, p99 event loop lag 64 ms, steal 3% |  |
| Shard 5 | 66.2% good of 11844, p99 event loop lag 29 ms, steal 2% |  |
| Shard 6 | 66.8% good of 11874, p99 event loop lag 20 ms, steal 3% |  |
| Shard 7 | 72.8% good of 11678, p99 event loop lag 11 ms, steal 0% |  |
| Shard 8 | 73.6% good of 11836, p99 event loop lag 12 ms, steal 0% |  |
| Shard 9 | 72.3% good of 11870, p99 event loop lag 11 ms, steal 0% |  |
| Shard 10 | 70.3% good of 11728, p99 event loop lag 16 ms, steal 0% |  |
| Shard 11 | 51.0% good of 11723, p99 event loop lag 27 ms, steal 0% |  |
| Shard 12 | 63.1% good of 11818, p99 event loop lag 20 ms, steal 0% |  |
| Shard 13 | 56.1% good of 11769, p99 event loop lag 19 ms, steal 0% |  |
| Shard 14 | 57.9% good of 11903, p99 event loop lag 34 ms, steal 5% |  |
| Shard 15 | 74.1% good of 11897, p99 event loop lag 7 ms, steal 0% |  |
| Steal, %, by machine: half/90%/last | 1/7/33 |  |
| Disk busy, %, by machine: half/90%/last | 8/10/15 |  |
| Sent, Mbit/s, by machine: half/90%/last | 386/511/660 |  |
| Sent, packets/s, by machine: half/90%/last | 13669/23487/96411 |  |
| Bare round trip, ms, half/90%/99% | mean 5.2; 3.9/9.2/22.9 |  |

- wipe edge-f4: 3621 dialogues displaced | recovery 616/25054/56817 ms, 86.1% within 15 s, 92.4% within 60 s, 93.0% by the end | good during the fault: displaced 15.2%, others 66.7%, others in the zone 72.0%, others that entered elsewhere 66.8%, those in the zone 73.2% | largest share 3.13 of the fair one | after the return: good 60.5%, rebuilt 54 | other failed nodes: none
- refused 29911: the home's compute is at capacity with N running turns
- refused 51: home edge-f4-N failed, and its replacement is busy: the home's compute is at capacity with N running turns
- Violation: rejected turn 9 of bench-first-116513-1: turn_conflict: index=9 holds a different request
- Violation: rejected turn 5 of bench-first-32344-0: turn_conflict: index=5 holds a different request
- Violation: rejected turn 0 of bench-first-131368-1: turn_conflict: index=0 holds a different request
- Warning: the load generator was a bottleneck at 200000 dialogues (CPU 53%, p99 event loop lag 64 ms), so latencies are overstated: give it idle cores, more --processes or more shards
- Not a contract run (no capacity): lead_in_s=30.0, drain_s=10.0, the previous load's interrupted turns were shortened

| First condition that applies | Turns | Good, % | Points lost | Late | Gaps | Refused | Other | Excess |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Home or entry site lost | 3455 | 9.7 | 1.65 | 0.64 | 0.07 | 0.20 | 0.75 | 1.40 |
| Held up by its predecessor | 3856 | 0.0 | 2.04 | 0.00 | 0.00 | 2.04 | 0.00 | 1.76 |
| Generator sent it over 25 ms late | 645 | 36.4 | 0.22 | 0.12 | 0.02 | 0.07 | 0.00 | 0.17 |
| Cache rebuilt | 61 | 18.0 | 0.03 | 0.02 | 0.00 | 0.00 | 0.00 | 0.02 |
| Message over 2,048 tokens | 2446 | 13.4 | 1.12 | 0.88 | 0.01 | 0.22 | 0.00 | 0.94 |
| Moved to another site | 13546 | 67.4 | 2.33 | 0.73 | 0.50 | 1.11 | 0.00 | 1.35 |
| Home's steal over 25% | 713 | 21.0 | 0.30 | 0.23 | 0.02 | 0.05 | 0.00 | 0.25 |
| Entry node's steal over 25% | 3297 | 64.1 | 0.63 | 0.21 | 0.07 | 0.34 | 0.00 | 0.39 |
| Cloud home | 7036 | 72.2 | 1.04 | 0.42 | 0.32 | 0.29 | 0.00 | 0.52 |
| Message over 512 tokens | 10304 | 55.8 | 2.41 | 1.28 | 0.21 | 0.91 | 0.00 | 1.66 |
| Home's pressure over 0.9 | 108104 | 67.7 | 18.46 | 2.90 | 3.49 | 11.99 | 0.08 | 10.61 |
| Switched to a mirror | 40 | 55.0 | 0.01 | 0.01 | 0.00 | 0.00 | 0.00 | 0.01 |
| Home's steal over 10% | 396 | 49.5 | 0.11 | 0.06 | 0.02 | 0.02 | 0.00 | 0.08 |
| Worst peers' steal over 25% | 1217 | 90.5 | 0.06 | 0.02 | 0.04 | 0.00 | 0.00 | -0.03 |
| None of these | 34079 | 86.2 | 2.48 | 0.89 | 0.94 | 0.63 | 0.02 | -0.00 |
| All | 189195 | 67.1 | 32.87 | 8.43 | 5.70 | 17.88 | 0.86 |  |

| First token, mean ms | Turns | Total | Generator | Lookup | Engine | Rest |
| --- | --- | --- | --- | --- | --- | --- |
| In time | 109780 | 201 | 2 | 0 | 155 | 43 |
| Late, up to 512 tokens | 8685 | 485 | 4 | 40 | 218 | 223 |
| Late, longer | 3680 | 479 | 3 | 10 | 380 | 86 |

| Group | Turns | Good, % | Points lost | Late | Gaps | Refused | Other |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Home's steal, %: to 5 | 170968 | 69.9 | 27.18 | 6.62 | 5.17 | 15.07 | 0.32 |
| Home's steal, %: to 10 | 6101 | 57.0 | 1.39 | 0.44 | 0.22 | 0.72 | 0.01 |
| Home's steal, %: to 15 | 2495 | 34.8 | 0.86 | 0.22 | 0.07 | 0.57 | 0.00 |
| Home's steal, %: to 25 | 2083 | 27.6 | 0.80 | 0.31 | 0.08 | 0.40 | 0.00 |
| Home's steal, %: to 40 | 814 | 20.0 | 0.34 | 0.25 | 0.02 | 0.07 | 0.00 |
| Home's steal, %: over 40 | 25 | 8.0 | 0.01 | 0.01 | 0.00 | 0.00 | 0.00 |
| Home's steal, %: unknown | 6709 | 35.5 | 2.29 | 0.57 | 0.14 | 1.05 | 0.52 |
| Worst peers' steal, %: to 5 | 65827 | 72.4 | 9.61 | 2.51 | 1.90 | 4.80 | 0.40 |
| Worst peers' steal, %: to 10 | 28872 | 62.3 | 5.75 | 1.29 | 0.93 | 3.27 | 0.26 |
| Worst peers' steal, %: to 15 | 38587 | 66.6 | 6.81 | 1.65 | 1.07 | 3.98 | 0.10 |
| Worst peers' steal, %: to 25 | 33686 | 65.0 | 6.24 | 1.51 | 1.04 | 3.64 | 0.05 |
| Worst peers' steal, %: to 40 | 8682 | 64.6 | 1.63 | 0.38 | 0.29 | 0.95 | 0.01 |
| Worst peers' steal, %: unknown | 13541 | 60.5 | 2.83 | 1.09 | 0.48 | 1.23 | 0.03 |
| Entry node's steal, %: to 5 | 167070 | 69.4 | 27.00 | 7.23 | 5.31 | 14.30 | 0.15 |
| Entry node's steal, %: to 10 | 4629 | 66.8 | 0.81 | 0.23 | 0.11 | 0.47 | 0.00 |
| Entry node's steal, %: to 15 | 3864 | 62.0 | 0.78 | 0.27 | 0.09 | 0.42 | 0.00 |
| Entry node's steal, %: to 25 | 5205 | 61.1 | 1.07 | 0.39 | 0.11 | 0.57 | 0.00 |
| Entry node's steal, %: to 40 | 3770 | 61.0 | 0.78 | 0.30 | 0.09 | 0.39 | 0.00 |
| Entry node's steal, %: over 40 | 65 | 58.5 | 0.01 | 0.01 | 0.00 | 0.01 | 0.00 |
| Entry node's steal, %: unknown | 4592 | 0.3 | 2.42 | 0.00 | 0.00 | 1.72 | 0.70 |
| Home's pressure: to 0.7 | 2584 | 83.5 | 0.23 | 0.14 | 0.06 | 0.01 | 0.02 |
| Home's pressure: to 0.8 | 11207 | 86.1 | 0.83 | 0.49 | 0.24 | 0.04 | 0.05 |
| Home's pressure: to 0.9 | 30782 | 84.2 | 2.57 | 1.20 | 1.00 | 0.30 | 0.07 |
| Home's pressure: to 1 | 105941 | 67.1 | 18.44 | 4.52 | 3.27 | 10.50 | 0.15 |
| Home's pressure: over 1 | 31972 | 49.6 | 8.52 | 1.50 | 1.00 | 5.97 | 0.05 |
| Home's pressure: unknown | 6709 | 35.5 | 2.29 | 0.57 | 0.14 | 1.05 | 0.52 |
| Generator's steal, %: to 5 | 177292 | 67.8 | 30.22 | 7.51 | 5.16 | 16.75 | 0.80 |
| Generator's steal, %: to 10 | 11903 | 57.9 | 2.65 | 0.92 | 0.54 | 1.13 | 0.06 |
| Generator's lag, ms: to 5 | 169822 | 69.0 | 27.80 | 7.27 | 5.12 | 14.63 | 0.78 |
| Generator's lag, ms: to 25 | 15474 | 61.7 | 3.13 | 1.03 | 0.57 | 1.46 | 0.08 |
| Generator's lag, ms: to 100 | 648 | 36.3 | 0.22 | 0.12 | 0.02 | 0.07 | 0.00 |
| Generator's lag, ms: over 100 | 10 | 0.0 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 |
| Generator's lag, ms: unknown | 3241 | 0.0 | 1.71 | 0.00 | 0.00 | 1.71 | 0.00 |
| Message: to 128 | 136716 | 69.8 | 21.82 | 3.96 | 4.36 | 12.88 | 0.62 |
| Message: to 512 | 37401 | 65.8 | 6.76 | 1.95 | 1.07 | 3.56 | 0.17 |
| Message: to 1024 | 8513 | 57.7 | 1.90 | 0.88 | 0.18 | 0.80 | 0.04 |
| Message: to 2048 | 4010 | 42.8 | 1.21 | 0.74 | 0.08 | 0.38 | 0.02 |
| Message: to 4096 | 1677 | 18.9 | 0.72 | 0.53 | 0.01 | 0.17 | 0.01 |
| Message: over 4096 | 878 | 1.6 | 0.46 | 0.37 | 0.00 | 0.08 | 0.00 |
| Context: to 1000 | 43688 | 65.3 | 8.02 | 2.10 | 1.89 | 3.84 | 0.20 |
| Context: to 4000 | 60346 | 67.9 | 10.24 | 1.74 | 1.96 | 6.27 | 0.27 |
| Context: to 16000 | 69438 | 68.1 | 11.70 | 3.36 | 1.59 | 6.42 | 0.32 |
| Context: over 16000 | 15723 | 65.1 | 2.90 | 1.22 | 0.27 | 1.35 | 0.06 |
| Home: edge | 180570 | 67.0 | 31.46 | 7.80 | 5.33 | 17.48 | 0.85 |
| Home: cloud | 8625 | 69.2 | 1.40 | 0.62 | 0.37 | 0.39 | 0.01 |
| Cache: rebuilt | 160 | 9.4 | 0.08 | 0.05 | 0.00 | 0.00 | 0.02 |
| Cache: moved | 15966 | 59.3 | 3.44 | 1.22 | 0.56 | 1.22 | 0.44 |
| Cache: at a mirror | 101 | 45.5 | 0.03 | 0.02 | 0.00 | 0.01 | 0.00 |
| Cache: at the home | 172968 | 67.9 | 29.33 | 7.14 | 5.13 | 16.65 | 0.40 |
| Cache: lookup over 50 ms | 975 | 6.1 | 0.48 | 0.48 | 0.01 | 0.00 | 0.00 |
| Zone of the home: metro-a | 24361 | 79.1 | 2.69 | 0.77 | 0.61 | 1.27 | 0.03 |
| Zone of the home: metro-b | 21814 | 71.6 | 3.27 | 0.85 | 0.63 | 1.77 | 0.03 |
| Zone of the home: metro-c | 21469 | 56.8 | 4.90 | 0.97 | 0.89 | 3.01 | 0.03 |
| Zone of the home: metro-d | 21416 | 64.8 | 3.99 | 0.89 | 0.63 | 2.43 | 0.04 |
| Zone of the home: metro-e | 19651 | 61.8 | 3.97 | 1.08 | 0.59 | 2.28 | 0.02 |
| Zone of the home: metro-f | 20352 | 64.6 | 3.81 | 0.95 | 0.48 | 1.78 | 0.60 |
| Zone of the home: metro-g | 24419 | 74.6 | 3.27 | 0.84 | 0.77 | 1.62 | 0.04 |
| Zone of the home: metro-h | 22172 | 64.7 | 4.14 | 0.99 | 0.62 | 2.49 | 0.04 |
| Zone of the home: region-a | 3196 | 71.2 | 0.49 | 0.23 | 0.18 | 0.07 | 0.00 |
| Zone of the home: region-e | 2884 | 71.5 | 0.43 | 0.19 | 0.12 | 0.12 | 0.00 |
| Zone of the home: region-h | 2545 | 64.1 | 0.48 | 0.20 | 0.08 | 0.20 | 0.00 |
| Due, s: to 30 | 51857 | 79.5 | 5.62 | 2.28 | 1.70 | 1.33 | 0.31 |
| Due, s: to 60 | 51855 | 65.6 | 9.43 | 2.38 | 1.88 | 4.90 | 0.27 |
| Due, s: to 90 | 51803 | 60.4 | 10.84 | 2.34 | 1.29 | 6.97 | 0.23 |
| Due, s: over 90 | 33680 | 60.8 | 6.98 | 1.42 | 0.84 | 4.68 | 0.05 |
| Due, s: fault at 20 s | 86522 | 65.3 | 15.85 | 4.21 | 2.92 | 8.26 | 0.47 |

## Step 2: flat-then-overload.toml, 151360 dialogues

| Measure | Measured | Limit |
| --- | --- | --- |
| Good turns per s | 1264 | 1457 offered |
| Good, of contexts over 16,000 | 83.8% | 80% |
| Refused | 3.4% | 1% |
| Good; on time | 86.7%; 60.4% of 240386 turns |  |
| First failure | ttft 5.4%, gaps 3.9%, stall 0.3%, commit 0.0%, busy 3.4%, error 0.0%, held_up 0.2% |  |
| First token, ms, half/90%/99% | 175/258/553 | 96 |
| Slowest 1% of them | other 67%, long_message 15%, moved 12%, rebuilt 6% |  |
| ms per token | 83/104/113 | 44 |
| Last token to saved, ms | 46/73/140 |  |
| Refusal, ms | 86/188/1049 |  |
| Tokens/s | 448716 | 506929 offered |
| Pass cohort, ms | 176 x33073122, start_wait 1, home_queue 23, home_attention 21, home_dense 1, link_rtt 83, link_extra 10, request_late 13, response_late 14, peer_queue 3, peer_compute 8 | 96 |
| Pass urgent, ms | 144 x419544, home_queue 4, home_attention 5, link_rtt 83, link_extra 7, request_late 17, response_late 23, peer_queue 2, peer_compute 3 |  |
| Pass first_short, ms | 129 x168428, kv_wait 1, home_queue 2, home_attention 8, home_dense 2, link_rtt 84, link_extra 7, request_late 8, response_late 12, peer_queue 1, peer_compute 4 |  |
| Pass first_long, ms | 180 x66175, start_wait 5, kv_wait 11, home_queue 7, home_attention 18, home_dense 3, link_rtt 84, link_extra 13, request_late 12, response_late 15, peer_queue 3, peer_compute 8 |  |
| Pass first_short_slow, ms | 358 x540, start_wait 1, kv_wait 3, home_queue 15, home_attention 26, home_dense 3, local_expert 1, link_rtt 104, link_extra 8, request_late 64, response_late 126, peer_queue 2, peer_compute 5 |  |
| Turn first_text, ms | 150 x234607, lookup 1, admission 1, engine 148, concurrent_ballot 36 |  |
| Turn slow_first_text, ms | 493 x4039, lookup 27, admission 2, engine 462, ballot_wait 2, concurrent_ballot 54 |  |
| Turn commit, ms | 45 x210015 |  |
| Turn kv_reload, ms | 7 x59857, first_layer 3 |  |
| Tokens per pass | 2.21 |  |
| Responses late by up to | 125us 26.3%, 250us 13.9%, 500us 14.3%, 1000us 15.9%, 2000us 14.0%, 4000us 10.0%, 8000us 4.3%, 16000us 1.0%, 32000us 0.2%, inf 0.0% |  |
| Pass by node, ms, half/90%/last | 175/201/360 |  |
| Last nodes | edge-h4-0 360 ms, 97 tokens/s, steal 2.96, idle 2.74; edge-d2-0 297 ms, 1293 tokens/s, steal 2.02, idle 1.94; edge-c3-0 267 ms, 904 tokens/s, steal 0.50, idle 2.90 |  |
| A node's CPUs | workers 3.42, event_loop 0.37, entry_processes 0.20, spin 0.00, other_processes 1.43, steal 0.15, iowait 0.02, idle 2.33, event_loop_runnable 0.10, entry_runnable 0.09, worker_sockets 0.66 |  |
| Event loop by node, cores | 0.36/0.44/0.49 |  |
| Entry processes by node, cores | 0.17/0.34/0.88 |  |
| Steal by node, cores | 0.03/0.38/2.96 |  |
| Expert traffic per node, Mbit/s | 262 |  |
| Other traffic per node, Mbit/s | control 0.9, mirror 60.0, moved_cache 1.3, standby 0.0 |  |
| History load by shard, s | 38/39/39 |  |
| Shard 0 | 92.6% good of 15006, p99 event loop lag 5 ms, steal 0% |  |
| Shard 1 | 85.9% good of 15045, p99 event loop lag 7 ms, steal 0% |  |
| Shard 2 | 91.8% good of 14982, p99 event loop lag 5 ms, steal 0% |  |
| Shard 3 | 92.5% good of 14940, p99 event loop lag 5 ms, steal 0% |  |
| Shard 4 | 92.9% good of 14900, p99 event loop lag 5 ms, steal 1% |  |
| Shard 5 | 89.2% good of 14950, p99 event loop lag 14 ms, steal 3% |  |
| Shard 6 | 85.0% good of 14946, p99 event loop lag 15 ms, steal 4% |  |
| Shard 7 | 92.7% good of 15084, p99 event loop lag 5 ms, steal 0% |  |
| Shard 8 | 81.9% good of 14966, p99 event loop lag 8 ms, steal 0% |  |
| Shard 9 | 89.8% good of 14894, p99 event loop lag 6 ms, steal 0% |  |
| Shard 10 | 87.1% good of 14987, p99 event loop lag 7 ms, steal 0% |  |
| Shard 11 | 86.1% good of 15040, p99 event loop lag 11 ms, steal 0% |  |
| Shard 12 | 89.8% good of 15328, p99 event loop lag 8 ms, steal 0% |  |
| Shard 13 | 77.4% good of 15100, p99 event loop lag 19 ms, steal 0% |  |
| Shard 14 | 91.3% good of 15040, p99 event loop lag 9 ms, steal 1% |  |
| Shard 15 | 62.3% good of 15178, p99 event loop lag 132 ms, steal 22% |  |
| Steal, %, by machine: half/90%/last | 0/5/37 |  |
| Disk busy, %, by machine: half/90%/last | 6/8/13 |  |
| Sent, Mbit/s, by machine: half/90%/last | 362/472/566 |  |
| Sent, packets/s, by machine: half/90%/last | 11808/19739/71471 |  |
| Bare round trip, ms, half/90%/99% | mean 4.4; 3.3/7.3/20.8 |  |

- burst 120-165 s: good turns per s 1222.0 before, 1359.5 during, 1167.2 in the second half | good 73.0%, long 71.7% | wait 201/555/16194 ms, long 223/813/16584 ms | refusal 86/254/1055 ms | 30-60 s later: good -, not good: none
- refused 8226: the home's compute is at capacity with N running turns
- Violation: rejected turn 9 of bench-first-116513-1: turn_conflict: index=9 holds a different request
- Violation: rejected turn 5 of bench-first-32344-0: turn_conflict: index=5 holds a different request
- Violation: rejected turn 0 of bench-first-131368-1: turn_conflict: index=0 holds a different request
- Warning: the load generator was a bottleneck at 151360 dialogues (CPU 43%, p99 event loop lag 132 ms), so latencies are overstated: give it idle cores, more --processes or more shards
- Not a contract run (no capacity): drain_s=5.0, the previous load's interrupted turns were shortened

| First condition that applies | Turns | Good, % | Points lost | Late | Gaps | Refused | Other | Excess |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Held up by its predecessor | 542 | 0.0 | 0.23 | 0.00 | 0.00 | 0.23 | 0.00 | 0.22 |
| Generator sent it over 25 ms late | 1260 | 18.4 | 0.43 | 0.36 | 0.06 | 0.01 | 0.00 | 0.41 |
| Cache rebuilt | 535 | 28.4 | 0.16 | 0.16 | 0.00 | 0.00 | 0.00 | 0.15 |
| Message over 2,048 tokens | 3129 | 38.5 | 0.80 | 0.75 | 0.01 | 0.04 | 0.00 | 0.75 |
| Moved to another site | 15112 | 89.2 | 0.68 | 0.37 | 0.22 | 0.09 | 0.00 | 0.45 |
| Home's steal over 25% | 367 | 25.9 | 0.11 | 0.08 | 0.02 | 0.01 | 0.00 | 0.11 |
| Entry node's steal over 25% | 3164 | 81.8 | 0.24 | 0.14 | 0.04 | 0.05 | 0.00 | 0.19 |
| Cloud home | 7498 | 87.4 | 0.39 | 0.20 | 0.19 | 0.01 | 0.00 | 0.28 |
| Message over 512 tokens | 14217 | 80.0 | 1.18 | 0.76 | 0.20 | 0.22 | 0.00 | 0.97 |
| Home's pressure over 0.9 | 47751 | 71.2 | 5.71 | 1.08 | 1.88 | 2.74 | 0.01 | 5.00 |
| Switched to a mirror | 126 | 86.5 | 0.01 | 0.01 | 0.00 | 0.00 | 0.00 | 0.01 |
| Home's steal over 10% | 1633 | 79.9 | 0.14 | 0.07 | 0.06 | 0.01 | 0.00 | 0.11 |
| Worst peers' steal over 25% | 849 | 96.0 | 0.01 | 0.01 | 0.01 | 0.00 | 0.00 | 0.00 |
| Generator's steal over 10% | 8332 | 67.6 | 1.12 | 0.69 | 0.42 | 0.02 | 0.00 | 1.00 |
| None of these | 135871 | 96.4 | 2.04 | 0.68 | 1.13 | 0.22 | 0.00 | -0.00 |
| All | 240386 | 86.7 | 13.25 | 5.36 | 4.24 | 3.65 | 0.01 |  |

| First token, mean ms | Turns | Total | Generator | Lookup | Engine | Rest |
| --- | --- | --- | --- | --- | --- | --- |
| In time | 178415 | 176 | 2 | 0 | 141 | 32 |
| Late, up to 512 tokens | 6107 | 539 | 11 | 15 | 236 | 277 |
| Late, longer | 2845 | 440 | 4 | 5 | 346 | 85 |

| Group | Turns | Good, % | Points lost | Late | Gaps | Refused | Other |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Home's steal, %: to 5 | 224507 | 87.9 | 11.26 | 4.48 | 3.70 | 3.07 | 0.01 |
| Home's steal, %: to 10 | 7648 | 80.9 | 0.61 | 0.28 | 0.13 | 0.19 | 0.00 |
| Home's steal, %: to 15 | 1717 | 69.7 | 0.22 | 0.10 | 0.07 | 0.04 | 0.00 |
| Home's steal, %: to 25 | 1224 | 53.1 | 0.24 | 0.12 | 0.05 | 0.07 | 0.00 |
| Home's steal, %: to 40 | 314 | 25.8 | 0.10 | 0.07 | 0.02 | 0.01 | 0.00 |
| Home's steal, %: over 40 | 83 | 26.5 | 0.03 | 0.02 | 0.00 | 0.00 | 0.00 |
| Home's steal, %: unknown | 4893 | 60.4 | 0.81 | 0.29 | 0.25 | 0.26 | 0.00 |
| Worst peers' steal, %: to 5 | 101727 | 87.9 | 5.12 | 2.02 | 1.67 | 1.43 | 0.00 |
| Worst peers' steal, %: to 10 | 47576 | 86.3 | 2.70 | 1.21 | 0.83 | 0.66 | 0.00 |
| Worst peers' steal, %: to 15 | 32054 | 86.5 | 1.80 | 0.74 | 0.55 | 0.51 | 0.00 |
| Worst peers' steal, %: to 25 | 43452 | 88.8 | 2.03 | 0.74 | 0.68 | 0.60 | 0.00 |
| Worst peers' steal, %: to 40 | 2017 | 66.7 | 0.28 | 0.05 | 0.05 | 0.18 | 0.00 |
| Worst peers' steal, %: unknown | 13560 | 76.5 | 1.32 | 0.59 | 0.46 | 0.27 | 0.00 |
| Entry node's steal, %: to 5 | 212205 | 87.4 | 11.10 | 4.44 | 3.64 | 3.01 | 0.01 |
| Entry node's steal, %: to 10 | 14728 | 83.0 | 1.04 | 0.40 | 0.40 | 0.24 | 0.00 |
| Entry node's steal, %: to 15 | 4877 | 85.9 | 0.29 | 0.15 | 0.08 | 0.05 | 0.00 |
| Entry node's steal, %: to 25 | 4444 | 82.9 | 0.32 | 0.17 | 0.06 | 0.08 | 0.00 |
| Entry node's steal, %: to 40 | 3053 | 80.2 | 0.25 | 0.15 | 0.05 | 0.06 | 0.00 |
| Entry node's steal, %: over 40 | 590 | 76.6 | 0.06 | 0.05 | 0.00 | 0.00 | 0.00 |
| Entry node's steal, %: unknown | 489 | 0.0 | 0.20 | 0.00 | 0.00 | 0.20 | 0.00 |
| Home's pressure: to 0.5 | 3280 | 92.4 | 0.10 | 0.08 | 0.02 | 0.00 | 0.00 |
| Home's pressure: to 0.7 | 75608 | 95.2 | 1.51 | 1.09 | 0.42 | 0.00 | 0.00 |
| Home's pressure: to 0.8 | 62995 | 93.6 | 1.68 | 1.11 | 0.57 | 0.00 | 0.00 |
| Home's pressure: to 0.9 | 37306 | 88.9 | 1.73 | 0.86 | 0.81 | 0.05 | 0.00 |
| Home's pressure: to 1 | 45628 | 72.2 | 5.28 | 1.53 | 1.72 | 2.03 | 0.01 |
| Home's pressure: over 1 | 10676 | 51.7 | 2.15 | 0.40 | 0.45 | 1.30 | 0.00 |
| Home's pressure: unknown | 4893 | 60.4 | 0.81 | 0.29 | 0.25 | 0.26 | 0.00 |
| Generator's steal, %: to 5 | 225208 | 88.4 | 10.87 | 3.80 | 3.64 | 3.42 | 0.01 |
| Generator's steal, %: to 25 | 15178 | 62.3 | 2.38 | 1.56 | 0.60 | 0.22 | 0.00 |
| Generator's lag, ms: to 5 | 227530 | 88.3 | 11.11 | 4.16 | 3.74 | 3.20 | 0.01 |
| Generator's lag, ms: to 25 | 11107 | 67.2 | 1.52 | 0.84 | 0.44 | 0.24 | 0.00 |
| Generator's lag, ms: to 100 | 1175 | 19.7 | 0.39 | 0.32 | 0.06 | 0.01 | 0.00 |
| Generator's lag, ms: over 100 | 85 | 0.0 | 0.04 | 0.03 | 0.00 | 0.00 | 0.00 |
| Generator's lag, ms: unknown | 489 | 0.0 | 0.20 | 0.00 | 0.00 | 0.20 | 0.00 |
| Message: to 128 | 173939 | 88.3 | 8.44 | 2.58 | 3.23 | 2.62 | 0.01 |
| Message: to 512 | 47112 | 86.7 | 2.61 | 1.10 | 0.78 | 0.73 | 0.00 |
| Message: to 1024 | 10978 | 82.0 | 0.82 | 0.48 | 0.16 | 0.17 | 0.00 |
| Message: to 2048 | 5201 | 73.3 | 0.58 | 0.44 | 0.06 | 0.08 | 0.00 |
| Message: to 4096 | 2163 | 50.4 | 0.45 | 0.40 | 0.01 | 0.03 | 0.00 |
| Message: over 4096 | 993 | 11.7 | 0.36 | 0.35 | 0.00 | 0.01 | 0.00 |
| Context: to 1000 | 55087 | 86.6 | 3.07 | 0.99 | 1.26 | 0.82 | 0.00 |
| Context: to 4000 | 80575 | 87.8 | 4.09 | 1.29 | 1.49 | 1.31 | 0.00 |
| Context: to 16000 | 85260 | 86.5 | 4.79 | 2.24 | 1.28 | 1.26 | 0.00 |
| Context: over 16000 | 19464 | 83.8 | 1.31 | 0.84 | 0.21 | 0.26 | 0.00 |
| Home: edge | 231719 | 86.8 | 12.74 | 5.05 | 4.04 | 3.64 | 0.01 |
| Home: cloud | 8667 | 85.6 | 0.52 | 0.31 | 0.20 | 0.01 | 0.00 |
| Cache: rebuilt | 538 | 28.3 | 0.16 | 0.16 | 0.00 | 0.00 | 0.00 |
| Cache: moved | 15403 | 88.1 | 0.76 | 0.45 | 0.22 | 0.09 | 0.00 |
| Cache: at a mirror | 176 | 80.7 | 0.01 | 0.01 | 0.00 | 0.00 | 0.00 |
| Cache: at the home | 224269 | 86.8 | 12.32 | 4.74 | 4.01 | 3.56 | 0.01 |
| Cache: lookup over 50 ms | 438 | 11.4 | 0.16 | 0.16 | 0.00 | 0.00 | 0.00 |
| Zone of the home: metro-a | 29508 | 89.1 | 1.34 | 0.55 | 0.41 | 0.38 | 0.00 |
| Zone of the home: metro-b | 28259 | 86.8 | 1.55 | 0.58 | 0.45 | 0.52 | 0.00 |
| Zone of the home: metro-c | 25499 | 82.6 | 1.85 | 0.73 | 0.57 | 0.55 | 0.00 |
| Zone of the home: metro-d | 27552 | 88.0 | 1.38 | 0.59 | 0.44 | 0.35 | 0.00 |
| Zone of the home: metro-e | 26338 | 85.1 | 1.63 | 0.56 | 0.53 | 0.55 | 0.00 |
| Zone of the home: metro-f | 30389 | 88.4 | 1.47 | 0.68 | 0.46 | 0.32 | 0.00 |
| Zone of the home: metro-g | 31315 | 90.0 | 1.31 | 0.53 | 0.52 | 0.26 | 0.00 |
| Zone of the home: metro-h | 27966 | 87.9 | 1.41 | 0.56 | 0.40 | 0.45 | 0.00 |
| Zone of the home: region-a | 3379 | 85.2 | 0.21 | 0.11 | 0.10 | 0.00 | 0.00 |
| Zone of the home: region-e | 2639 | 86.1 | 0.15 | 0.09 | 0.06 | 0.00 | 0.00 |
| Zone of the home: region-h | 2649 | 85.7 | 0.16 | 0.10 | 0.05 | 0.01 | 0.00 |
| Due, s: to 30 | 39199 | 92.9 | 1.15 | 0.76 | 0.39 | 0.00 | 0.00 |
| Due, s: to 60 | 39034 | 92.0 | 1.31 | 1.03 | 0.28 | 0.00 | 0.00 |
| Due, s: to 90 | 38935 | 96.5 | 0.57 | 0.47 | 0.10 | 0.00 | 0.00 |
| Due, s: to 120 | 38990 | 95.3 | 0.76 | 0.36 | 0.36 | 0.03 | 0.00 |
| Due, s: to 150 | 58043 | 78.3 | 5.24 | 1.71 | 1.85 | 1.68 | 0.00 |
| Due, s: over 150 | 26185 | 61.2 | 4.22 | 1.03 | 1.26 | 1.93 | 0.00 |
| Due, s: burst at 120 s | 84229 | 73.0 | 9.47 | 2.74 | 3.11 | 3.61 | 0.01 |
