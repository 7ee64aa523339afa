# reh: build new

| Measure | Measured | Limit |
| --- | --- | --- |
| Until ready, s: start | 16/18/19; the last was edge-a4-1 |  |
| Audit | 0 histories with 0 turns checked, 0 turns recomputed, 0 violations |  |

## Step 0: standard-then-shift.toml, 23200 dialogues

| Measure | Measured | Limit |
| --- | --- | --- |
| Good turns per s | 201 | 202 offered |
| Good, of contexts over 16,000 | 96.0% | 80% |
| Refused | 0.0% | 1% |
| Good; on time | 99.1%; 93.3% of 40477 turns |  |
| First failure | ttft 0.9%, gaps 0.0%, held_up 0.0% |  |
| First token, ms, half/90%/99% | 148/189/290 | 93 |
| Slowest 1% of them | long_message 69%, other 17%, moved 14% |  |
| ms per token | 73/94/101 | 42 |
| Last token to saved, ms | 24/39/62 |  |
| Refusal, ms | -/-/- |  |
| Tokens/s | 70245 | 70408 offered |
| Pass cohort, ms | 162 x6339161, home_queue 20, home_attention 20, home_dense 1, link_rtt 80, link_extra 11, request_late 9, response_late 11, peer_queue 2, peer_compute 7 | 93 |
| Pass urgent, ms | 123 x37361, home_queue 2, home_attention 4, link_rtt 80, link_extra 7, request_late 10, response_late 15, peer_queue 1, peer_compute 2 |  |
| Pass first_short, ms | 120 x29236, kv_wait 1, home_queue 1, home_attention 8, home_dense 1, link_rtt 81, link_extra 8, request_late 6, response_late 10, peer_queue 1, peer_compute 3 |  |
| Pass first_long, ms | 161 x11612, kv_wait 10, home_queue 5, home_attention 18, home_dense 3, link_rtt 80, link_extra 14, request_late 9, response_late 12, peer_queue 2, peer_compute 7 |  |
| Pass first_short_slow, ms | 402 x21, kv_wait 3, home_queue 12, home_attention 43, home_dense 5, local_expert 1, link_rtt 68, link_extra 7, request_late 95, response_late 162, peer_queue 1, peer_compute 4 |  |
| Turn first_text, ms | 136 x40847, lookup 1, admission 1, engine 135, concurrent_ballot 15 |  |
| Turn commit, ms | 24 x40509 |  |
| Turn slow_first_text, ms | 400 x339, lookup 1, admission 3, engine 396, concurrent_ballot 21 |  |
| Turn kv_reload, ms | 7 x15357, first_layer 3 |  |
| Tokens per pass | 2.21 |  |
| Responses late by up to | 125us 22.0%, 250us 13.9%, 500us 19.5%, 1000us 21.4%, 2000us 13.7%, 4000us 6.6%, 8000us 2.1%, 16000us 0.7%, 32000us 0.1%, inf 0.0% |  |
| Pass by node, ms, half/90%/last | 158/184/206 |  |
| Last nodes | edge-a5-2 206 ms, 724 tokens/s, steal 1.93, idle 2.89; edge-a4-2 190 ms, 3233 tokens/s, steal 0.23, idle 2.17; edge-a2-0 183 ms, 3662 tokens/s, steal 0.12, idle 2.11 |  |
| A node's CPUs | workers 4.00, event_loop 0.28, entry_processes 0.18, spin 0.00, other_processes 1.25, steal 0.16, iowait 0.01, idle 1.93, event_loop_runnable 0.08, entry_runnable 0.08, worker_sockets 0.71 |  |
| Event loop by node, cores | 0.28/0.34/0.35 |  |
| Entry processes by node, cores | 0.16/0.27/0.35 |  |
| Steal by node, cores | 0.05/0.17/1.93 |  |
| Expert traffic per node, Mbit/s | 323 |  |
| Other traffic per node, Mbit/s | control 0.6, mirror 33.1, moved_cache 1.9, standby 0.5 |  |
| History load by shard, s | 71/71/71 |  |
| Shard 0 | 99.1% good of 10106, p99 event loop lag 3 ms, steal 0% |  |
| Shard 1 | 99.1% good of 10251, p99 event loop lag 11 ms, steal 1% |  |
| Shard 2 | 99.0% good of 10041, p99 event loop lag 4 ms, steal 1% |  |
| Shard 3 | 99.1% good of 10079, p99 event loop lag 3 ms, steal 0% |  |
| Steal, %, by machine: half/90%/last | 1/2/24 |  |
| Disk busy, %, by machine: half/90%/last | 5/6/8 |  |
| Sent, Mbit/s, by machine: half/90%/last | 376/498/537 |  |
| Sent, packets/s, by machine: half/90%/last | 11751/16282/17890 |  |
| Bare round trip, ms, half/90%/99% | mean 4.0; 3.1/6.1/20.1 |  |

- burst 120-150 s: good turns per s 195.8 before, 220.6 during, 219.3 in the second half | good 99.4%, long 96.7% | wait 149/209/274 ms, long 166/251/459 ms | refusal -/-/- ms | 30-60 s later: good 99.3%, not good: ttft 0.7%
- Not a contract run (no capacity): duration_s=200.0, lead_in_s=100.0, drain_s=15.0, history_templates=True, 0 of 4 shards were audited

| Topics shift at 300 s | Turns | Good, % | Still running |
| --- | --- | --- | --- |

| First condition that applies | Turns | Good, % | Points lost | Late | Gaps | Refused | Other | Excess |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Held up by its predecessor | 4 | 0.0 | 0.01 | 0.00 | 0.00 | 0.01 | 0.00 | 0.01 |
| Generator sent it over 25 ms late | 3 | 100.0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | -0.00 |
| Cache rebuilt | 2 | 100.0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | -0.00 |
| Message over 2,048 tokens | 493 | 58.6 | 0.50 | 0.50 | 0.00 | 0.00 | 0.00 | 0.50 |
| Moved to another site | 1695 | 97.9 | 0.09 | 0.09 | 0.00 | 0.00 | 0.00 | 0.08 |
| Home's steal over 25% | 17 | 17.6 | 0.03 | 0.03 | 0.00 | 0.00 | 0.00 | 0.03 |
| Entry node's steal over 25% | 547 | 98.2 | 0.02 | 0.02 | 0.00 | 0.00 | 0.00 | 0.02 |
| Message over 512 tokens | 2617 | 97.3 | 0.18 | 0.17 | 0.00 | 0.00 | 0.00 | 0.17 |
| Switched to a mirror | 228 | 100.0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | -0.00 |
| Home's steal over 10% | 57 | 87.7 | 0.02 | 0.01 | 0.00 | 0.00 | 0.00 | 0.02 |
| None of these | 34814 | 99.9 | 0.07 | 0.04 | 0.02 | 0.00 | 0.00 | 0.00 |
| All | 40477 | 99.1 | 0.92 | 0.88 | 0.03 | 0.01 | 0.00 |  |

| First token, mean ms | Turns | Total | Generator | Lookup | Engine | Rest |
| --- | --- | --- | --- | --- | --- | --- |
| In time | 37247 | 152 | 2 | 0 | 135 | 15 |
| Late, up to 512 tokens | 72 | 655 | 1 | 1 | 269 | 384 |
| Late, longer | 266 | 420 | 2 | 1 | 401 | 16 |

| Group | Turns | Good, % | Points lost | Late | Gaps | Refused | Other |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Home's steal, %: to 5 | 39705 | 99.2 | 0.82 | 0.79 | 0.03 | 0.00 | 0.00 |
| Home's steal, %: to 10 | 339 | 97.6 | 0.02 | 0.02 | 0.00 | 0.00 | 0.00 |
| Home's steal, %: to 15 | 63 | 98.4 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Home's steal, %: to 25 | 38 | 60.5 | 0.04 | 0.03 | 0.00 | 0.00 | 0.00 |
| Home's steal, %: to 40 | 4 | 50.0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Home's steal, %: over 40 | 16 | 18.8 | 0.03 | 0.03 | 0.00 | 0.00 | 0.00 |
| Home's steal, %: unknown | 312 | 99.7 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Worst peers' steal, %: to 5 | 18804 | 99.1 | 0.42 | 0.40 | 0.01 | 0.01 | 0.00 |
| Worst peers' steal, %: to 10 | 10016 | 99.2 | 0.19 | 0.18 | 0.01 | 0.00 | 0.00 |
| Worst peers' steal, %: to 15 | 1591 | 99.2 | 0.03 | 0.03 | 0.00 | 0.00 | 0.00 |
| Worst peers' steal, %: to 25 | 9754 | 98.8 | 0.28 | 0.27 | 0.01 | 0.00 | 0.00 |
| Worst peers' steal, %: unknown | 312 | 99.7 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Entry node's steal, %: to 5 | 38709 | 99.1 | 0.84 | 0.80 | 0.03 | 0.01 | 0.00 |
| Entry node's steal, %: to 10 | 711 | 98.9 | 0.02 | 0.02 | 0.00 | 0.00 | 0.00 |
| Entry node's steal, %: to 15 | 157 | 99.4 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Entry node's steal, %: to 25 | 298 | 98.3 | 0.01 | 0.01 | 0.00 | 0.00 | 0.00 |
| Entry node's steal, %: to 40 | 81 | 98.8 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Entry node's steal, %: over 40 | 521 | 96.4 | 0.05 | 0.04 | 0.00 | 0.00 | 0.00 |
| Home's pressure: to 0.5 | 46 | 100.0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Home's pressure: to 0.7 | 31751 | 99.2 | 0.62 | 0.59 | 0.01 | 0.01 | 0.00 |
| Home's pressure: to 0.8 | 8202 | 98.6 | 0.28 | 0.26 | 0.02 | 0.00 | 0.00 |
| Home's pressure: to 0.9 | 166 | 94.6 | 0.02 | 0.02 | 0.00 | 0.00 | 0.00 |
| Home's pressure: unknown | 312 | 99.7 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Generator's steal, %: to 5 | 40477 | 99.1 | 0.92 | 0.88 | 0.03 | 0.01 | 0.00 |
| Generator's lag, ms: to 5 | 39662 | 99.1 | 0.91 | 0.86 | 0.03 | 0.01 | 0.00 |
| Generator's lag, ms: to 25 | 812 | 99.4 | 0.01 | 0.01 | 0.00 | 0.00 | 0.00 |
| Generator's lag, ms: to 100 | 3 | 100.0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Message: to 128 | 29105 | 99.8 | 0.13 | 0.10 | 0.03 | 0.01 | 0.00 |
| Message: to 512 | 8109 | 99.6 | 0.08 | 0.08 | 0.00 | 0.00 | 0.00 |
| Message: to 1024 | 1892 | 98.9 | 0.05 | 0.05 | 0.00 | 0.00 | 0.00 |
| Message: to 2048 | 878 | 93.1 | 0.15 | 0.15 | 0.00 | 0.00 | 0.00 |
| Message: to 4096 | 325 | 75.1 | 0.20 | 0.20 | 0.00 | 0.00 | 0.00 |
| Message: over 4096 | 168 | 26.8 | 0.30 | 0.30 | 0.00 | 0.00 | 0.00 |
| Context: to 1000 | 8386 | 99.9 | 0.02 | 0.01 | 0.01 | 0.00 | 0.00 |
| Context: to 4000 | 12897 | 99.9 | 0.04 | 0.04 | 0.01 | 0.00 | 0.00 |
| Context: to 16000 | 15667 | 98.7 | 0.50 | 0.48 | 0.01 | 0.00 | 0.00 |
| Context: over 16000 | 3527 | 96.0 | 0.35 | 0.35 | 0.00 | 0.00 | 0.00 |
| Home: edge | 40477 | 99.1 | 0.92 | 0.88 | 0.03 | 0.01 | 0.00 |
| Cache: rebuilt | 2 | 100.0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Cache: moved | 1717 | 97.1 | 0.12 | 0.12 | 0.00 | 0.00 | 0.00 |
| Cache: at a mirror | 258 | 99.2 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Cache: at the home | 38500 | 99.2 | 0.79 | 0.75 | 0.03 | 0.01 | 0.00 |
| Cache: lookup over 50 ms | 1 | 100.0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Zone of the home: metro-a | 40165 | 99.1 | 0.92 | 0.87 | 0.03 | 0.01 | 0.00 |
| Due, s: to 30 | 5999 | 98.6 | 0.21 | 0.20 | 0.01 | 0.00 | 0.00 |
| Due, s: to 60 | 5926 | 98.8 | 0.17 | 0.16 | 0.01 | 0.00 | 0.00 |
| Due, s: to 90 | 5870 | 99.0 | 0.15 | 0.14 | 0.01 | 0.00 | 0.00 |
| Due, s: to 120 | 6011 | 99.2 | 0.13 | 0.12 | 0.00 | 0.00 | 0.00 |
| Due, s: to 150 | 6705 | 99.4 | 0.10 | 0.10 | 0.00 | 0.00 | 0.00 |
| Due, s: to 180 | 5969 | 99.4 | 0.09 | 0.09 | 0.00 | 0.00 | 0.00 |
| Due, s: over 180 | 3997 | 99.3 | 0.07 | 0.07 | 0.00 | 0.00 | 0.00 |
| Due, s: burst at 120 s | 6705 | 99.4 | 0.10 | 0.10 | 0.00 | 0.00 | 0.00 |

## Step 1: sustained-overload.toml, 23200 dialogues

| Measure | Measured | Limit |
| --- | --- | --- |
| Good turns per s | 198 | 290 offered |
| Good, of contexts over 16,000 | 71.9% | 80% |
| Refused | 14.1% | 1% |
| Good; on time | 68.5%; 12.7% of 34747 turns |  |
| First failure | ttft 3.3%, gaps 8.2%, busy 14.1%, held_up 5.9% |  |
| First token, ms, half/90%/99% | 183/253/438 | 92 |
| Slowest 1% of them | long_message 49%, other 31%, moved 20% |  |
| ms per token | 104/114/127 | 41 |
| Last token to saved, ms | 39/69/132 |  |
| Refusal, ms | 42/78/174 |  |
| Tokens/s | 75251 | 99832 offered |
| Pass cohort, ms | 232 x3914443, start_wait 2, home_queue 43, home_attention 28, home_dense 1, reissue_wait 1, link_rtt 79, link_extra 23, request_late 20, response_late 22, peer_queue 4, peer_compute 9 | 92 |
| Pass urgent, ms | 151 x56330, home_queue 4, home_attention 6, reissue_wait 1, link_rtt 79, link_extra 16, request_late 19, response_late 22, peer_queue 2, peer_compute 3 |  |
| Pass first_short, ms | 146 x21371, kv_wait 2, home_queue 3, home_attention 8, home_dense 1, link_rtt 80, link_extra 14, request_late 13, response_late 19, peer_queue 2, peer_compute 3 |  |
| Pass first_long, ms | 210 x8395, start_wait 3, kv_wait 16, home_queue 12, home_attention 21, home_dense 3, reissue_wait 1, link_rtt 79, link_extra 23, request_late 19, response_late 23, peer_queue 3, peer_compute 7 |  |
| Pass first_short_slow, ms | 328 x140, kv_wait 5, home_queue 22, home_attention 21, home_dense 3, reissue_wait 1, link_rtt 65, link_extra 10, request_late 68, response_late 127, peer_queue 2, peer_compute 4 |  |
| Turn first_text, ms | 171 x29764, lookup 1, admission 1, engine 169, concurrent_ballot 25 |  |
| Turn commit, ms | 39 x25652 |  |
| Turn slow_first_text, ms | 440 x872, lookup 2, admission 2, engine 435, ballot_wait 1, concurrent_ballot 43 |  |
| Turn kv_reload, ms | 8 x11578, first_layer 4 |  |
| Tokens per pass | 2.27 |  |
| Responses late by up to | 125us 15.0%, 250us 9.1%, 500us 12.8%, 1000us 20.0%, 2000us 19.7%, 4000us 13.5%, 8000us 6.8%, 16000us 2.6%, 32000us 0.4%, inf 0.0% |  |
| Pass by node, ms, half/90%/last | 233/242/249 |  |
| Last nodes | edge-a4-2 249 ms, 3485 tokens/s, steal 0.11, idle 1.51; edge-a5-2 244 ms, 2017 tokens/s, steal 0.63, idle 2.40; edge-a2-3 241 ms, 3542 tokens/s, steal 0.09, idle 1.32 |  |
| A node's CPUs | workers 4.36, event_loop 0.40, entry_processes 0.28, spin 0.00, other_processes 1.41, steal 0.16, iowait 0.01, idle 1.29, event_loop_runnable 0.15, entry_runnable 0.20, worker_sockets 0.84 |  |
| Event loop by node, cores | 0.39/0.48/0.50 |  |
| Entry processes by node, cores | 0.25/0.42/0.53 |  |
| Steal by node, cores | 0.12/0.20/0.63 |  |
| Expert traffic per node, Mbit/s | 405 |  |
| Other traffic per node, Mbit/s | control 0.9, mirror 69.3, moved_cache 1.1, standby 1.2 |  |
| History load by shard, s | 6/6/6 |  |
| Shard 0 | 67.5% good of 8670, p99 event loop lag 6 ms, steal 0% |  |
| Shard 1 | 68.6% good of 8778, p99 event loop lag 20 ms, steal 0% |  |
| Shard 2 | 70.5% good of 8816, p99 event loop lag 7 ms, steal 1% |  |
| Shard 3 | 67.5% good of 8483, p99 event loop lag 14 ms, steal 2% |  |
| Steal, %, by machine: half/90%/last | 1/2/8 |  |
| Disk busy, %, by machine: half/90%/last | 7/8/9 |  |
| Sent, Mbit/s, by machine: half/90%/last | 490/648/728 |  |
| Sent, packets/s, by machine: half/90%/last | 14674/19278/36441 |  |
| Bare round trip, ms, half/90%/99% | mean 4.7; 3.7/8.0/18.1 |  |

- burst 0-120 s: good turns per s - before, 197.2 during, 170.0 in the second half | good 68.5%, long 71.9% | wait 185/8526/51253 ms, long 205/11146/50656 ms | refusal 42/100/174 ms | 30-60 s later: good -, not good: none
- refused 4906: the home's compute is at capacity with N running turns
- Not a contract run (no capacity): duration_s=120.0, drain_s=5.0, history_templates=True, the previous load's interrupted turns were shortened, 0 of 4 shards were audited

| First condition that applies | Turns | Good, % | Points lost | Late | Gaps | Refused | Other | Excess |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Held up by its predecessor | 2038 | 0.0 | 5.87 | 0.00 | 0.00 | 5.87 | 0.00 | 5.29 |
| Generator sent it over 25 ms late | 48 | 47.9 | 0.07 | 0.02 | 0.03 | 0.03 | 0.00 | 0.06 |
| Cache rebuilt | 1 | 0.0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Message over 2,048 tokens | 411 | 18.0 | 0.97 | 0.77 | 0.03 | 0.17 | 0.00 | 0.85 |
| Moved to another site | 2022 | 63.4 | 2.13 | 0.33 | 0.29 | 1.51 | 0.00 | 1.55 |
| Message over 512 tokens | 2019 | 64.6 | 2.05 | 0.88 | 0.42 | 0.76 | 0.00 | 1.48 |
| Home's pressure over 0.9 | 22332 | 71.0 | 18.63 | 0.87 | 6.28 | 11.48 | 0.00 | 12.28 |
| Switched to a mirror | 30 | 86.7 | 0.01 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 |
| Home's steal over 10% | 157 | 70.7 | 0.13 | 0.12 | 0.01 | 0.00 | 0.00 | 0.09 |
| None of these | 5689 | 90.1 | 1.62 | 0.28 | 1.15 | 0.18 | 0.00 | -0.00 |
| All | 34747 | 68.5 | 31.49 | 3.28 | 8.23 | 19.98 | 0.00 |  |

| First token, mean ms | Turns | Total | Generator | Lookup | Engine | Rest |
| --- | --- | --- | --- | --- | --- | --- |
| In time | 20222 | 186 | 2 | 0 | 162 | 21 |
| Late, up to 512 tokens | 441 | 413 | 2 | 1 | 274 | 135 |
| Late, longer | 464 | 498 | 2 | 1 | 460 | 35 |

| Group | Turns | Good, % | Points lost | Late | Gaps | Refused | Other |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Home's steal, %: to 5 | 32133 | 69.6 | 28.16 | 2.53 | 7.15 | 18.48 | 0.00 |
| Home's steal, %: to 10 | 1184 | 68.1 | 1.09 | 0.30 | 0.24 | 0.55 | 0.00 |
| Home's steal, %: to 15 | 366 | 44.5 | 0.58 | 0.32 | 0.08 | 0.18 | 0.00 |
| Home's steal, %: to 25 | 60 | 93.3 | 0.01 | 0.01 | 0.00 | 0.00 | 0.00 |
| Home's steal, %: unknown | 1004 | 43.0 | 1.65 | 0.12 | 0.76 | 0.77 | 0.00 |
| Worst peers' steal, %: to 5 | 19707 | 61.3 | 21.96 | 2.00 | 4.98 | 14.97 | 0.00 |
| Worst peers' steal, %: to 10 | 14036 | 80.5 | 7.88 | 1.16 | 2.49 | 4.24 | 0.00 |
| Worst peers' steal, %: unknown | 1004 | 43.0 | 1.65 | 0.12 | 0.76 | 0.77 | 0.00 |
| Entry node's steal, %: to 5 | 30845 | 72.3 | 24.62 | 2.84 | 7.76 | 14.02 | 0.00 |
| Entry node's steal, %: to 10 | 1639 | 68.9 | 1.46 | 0.26 | 0.40 | 0.80 | 0.00 |
| Entry node's steal, %: to 15 | 379 | 72.6 | 0.30 | 0.13 | 0.06 | 0.11 | 0.00 |
| Entry node's steal, %: to 25 | 128 | 87.5 | 0.05 | 0.04 | 0.01 | 0.00 | 0.00 |
| Entry node's steal, %: unknown | 1756 | 0.0 | 5.05 | 0.00 | 0.00 | 5.05 | 0.00 |
| Home's pressure: to 0.7 | 187 | 100.0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Home's pressure: to 0.8 | 1425 | 93.4 | 0.27 | 0.24 | 0.03 | 0.00 | 0.00 |
| Home's pressure: to 0.9 | 4708 | 91.6 | 1.14 | 0.48 | 0.48 | 0.18 | 0.00 |
| Home's pressure: to 1 | 22378 | 66.0 | 21.89 | 1.93 | 5.38 | 14.57 | 0.00 |
| Home's pressure: over 1 | 5045 | 54.9 | 6.55 | 0.51 | 1.59 | 4.46 | 0.00 |
| Home's pressure: unknown | 1004 | 43.0 | 1.65 | 0.12 | 0.76 | 0.77 | 0.00 |
| Generator's steal, %: to 5 | 34747 | 68.5 | 31.49 | 3.28 | 8.23 | 19.98 | 0.00 |
| Generator's lag, ms: to 5 | 30706 | 72.5 | 24.27 | 2.98 | 7.47 | 13.82 | 0.00 |
| Generator's lag, ms: to 25 | 2237 | 67.5 | 2.10 | 0.28 | 0.73 | 1.08 | 0.00 |
| Generator's lag, ms: to 100 | 48 | 47.9 | 0.07 | 0.02 | 0.03 | 0.03 | 0.00 |
| Generator's lag, ms: unknown | 1756 | 0.0 | 5.05 | 0.00 | 0.00 | 5.05 | 0.00 |
| Message: to 128 | 25090 | 70.0 | 21.63 | 0.84 | 6.32 | 14.47 | 0.00 |
| Message: to 512 | 6910 | 69.1 | 6.14 | 0.71 | 1.43 | 4.00 | 0.00 |
| Message: to 1024 | 1599 | 63.8 | 1.67 | 0.45 | 0.32 | 0.90 | 0.00 |
| Message: to 2048 | 711 | 51.1 | 1.00 | 0.51 | 0.12 | 0.37 | 0.00 |
| Message: to 4096 | 304 | 24.0 | 0.66 | 0.46 | 0.03 | 0.17 | 0.00 |
| Message: over 4096 | 133 | 0.8 | 0.38 | 0.31 | 0.00 | 0.07 | 0.00 |
| Context: to 1000 | 7686 | 61.8 | 8.44 | 0.52 | 4.14 | 3.79 | 0.00 |
| Context: to 4000 | 10892 | 68.2 | 9.97 | 0.57 | 2.33 | 7.07 | 0.00 |
| Context: to 16000 | 13173 | 71.9 | 10.65 | 1.48 | 1.51 | 7.66 | 0.00 |
| Context: over 16000 | 2996 | 71.9 | 2.43 | 0.71 | 0.25 | 1.47 | 0.00 |
| Home: edge | 34747 | 68.5 | 31.49 | 3.28 | 8.23 | 19.98 | 0.00 |
| Cache: rebuilt | 1 | 0.0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Cache: moved | 2049 | 62.6 | 2.21 | 0.38 | 0.30 | 1.53 | 0.00 |
| Cache: at a mirror | 100 | 64.0 | 0.10 | 0.02 | 0.02 | 0.07 | 0.00 |
| Cache: at the home | 32597 | 68.9 | 29.17 | 2.88 | 7.91 | 18.38 | 0.00 |
| Cache: lookup over 50 ms | 1 | 0.0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| Zone of the home: metro-a | 33743 | 69.3 | 29.84 | 3.16 | 7.47 | 19.21 | 0.00 |
| Due, s: to 30 | 9116 | 89.1 | 2.87 | 0.99 | 1.25 | 0.63 | 0.00 |
| Due, s: to 60 | 8964 | 66.6 | 8.63 | 0.96 | 1.96 | 5.71 | 0.00 |
| Due, s: to 90 | 8774 | 63.4 | 9.24 | 0.75 | 2.00 | 6.49 | 0.00 |
| Due, s: over 90 | 7893 | 52.6 | 10.76 | 0.58 | 3.02 | 7.16 | 0.00 |
| Due, s: burst at 0 s | 34747 | 68.5 | 31.49 | 3.28 | 8.23 | 19.98 | 0.00 |
