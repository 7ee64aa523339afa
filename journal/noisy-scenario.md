# Reproducing slow machines on one machine

**Problem.** 8a7cc97 is 73% good on 129 unselected machines at 80 dialogues per core
([full-size.md](full-size.md)), and 97-98% good on one quiet machine at higher loads. A change to the
tail could not be judged without a hundred machines, and loading the histories took longer than the window.

## Histories

| Option | Result |
| --- | --- |
| Real prefill | 2-9 core-seconds each: about 4 minutes for 1,380 on 12 Zen 5 cores |
| **Copy the KV of one of eight texts** | 19 s. Computing the texts takes 106 core-seconds, once |

The first version copied the template for any prompt that began with it. Every later rebuild would then
have been almost free, which flatters failover and hides the cost of a lost cache. Now the whole
prompt must be a prefix. Templates also hide the history load's own behaviour, so measure that without them.

## Stalls

| Option | Verdict |
| --- | --- |
| A real-time busy loop on each CPU | Not built. It needs root, and the guest's scheduler sees it and moves threads away, which it cannot do for steal |
| A model of the real path in the link emulator | Not built. It changes the emulator, and stalls frames without stalling their machines |
| **SIGSTOP and SIGCONT at random** | Unprivileged, and outside the server. It also gave the real path's lateness, so no second model was needed |

Steal is log-normal, with a median of 9% and a 90th percentile of 23%, and its correlation time is 300 s.
Twelve random draws would vary too much between runs, so the twelve nodes always have the same twelve
quantiles, and only their order drifts. Links have 1 ms of jitter and reduced bandwidth.

All rows are of 8a7cc97 with accounting, one run each. "Late" is a pass's time beyond the emulated links.

| Stalls | Cores, load per core | Good | Late first token; gaps; refused | Pass, ms | Late | By node: half / 90% / last |
| --- | --- | --- | --- | --- | --- | --- |
| *129 machines* | 80 | 73% | 14%; 11%; 0.5% | 178 | 36 | 170 / 225 / 615 |
| *129 machines* | 145 | 6% | 50%; 19%; 24% | 238 | 47 | 234 / 258 / 321 |
| 3 ms each, repeated more on slow nodes | 12 Zen 3, 70 | 24% | 41%; 22%; 9% | 283 | 41 | 272 / 381 / 402 |
| | 12 Zen 3, 100 | 9% | 28%; 16%; 39% | 336 | 44 | 315 / 436 / 467 |
| | 24 Zen 3, 100 | 23% | 19%; 26%; 29% | 295 | 34 | 275 / 352 / 367 |
| | 12 Zen 5, 70 | 93% | 6%; 2%; 0 | 178 | 32 | 186 / 197 / 203 |
| Every 20 ms, longer on slow nodes | 12 Zen 5, 115 | 86% | 8%; 6%; 0 | 189 | 31 | 192 / 212 / 216 |
| **The same, for 1.5 times the steal** | **12 Zen 5, 115** | **52%** | 25%; 22%; 0.4% | 229 | 48 | 226 / 243 / 305 |
| | **24 Zen 3, 50** | **52%** | 24%; 24%; 0 | 247 | 44 | 233 / 270 / 414 |

The last two fail as the machines do: 43-45% of the CPU is idle, the starved node keeps its dialogues, and
on the small size moved turns are 3.5% good and 71% of the slowest first tokens. The first three fail
for another reason, a full CPU. With mirrors, node choice and the new admission (a041b2f), the large
size was 82.5% good, with passes of 196 ms and at most 233; its history load took 40 s instead of 14, untraced.

**Wrong guesses.** Longer stalls alone did not make a slow node slow. A process that is stopped for a
share *f* of the time is slower by at most 1/(1 - *f*), but real machines with a third stolen were twice as
slow: an idle vCPU's time is not counted as stolen, and one stalled vCPU holds up the others' work.
The factor 1.5 is fitted to that, not derived. It makes the scenario harsher than the machines at 80 per
core: 2.3% of responses are over 16 ms late, against 0.8%.

**What it does not show.**

- The event loop's saturation. The busiest entry nodes relay about 1,200 tokens/s each, which per core
  equals the full network's at 80, but their loops use 0.18 of a core, not 0.7, and have 11 peers.
  `benchmarks.event_loop` measures that.
- Anything that needs many zones, such as the collapse of the history load, or commits of 15 ms and more.
- A stall of one CPU of several, or of a generator. Stalls also appear in no kernel counter.
