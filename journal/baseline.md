# The baseline commit

The tag `baseline` is `076beeae0c58979ad4856fa67e421235fa60e43b`.

`bb04d64` first served the main job end to end, but its synthetic model failed two stand-in checks:
draft agreement and the top-five expert share. The tag is therefore on the first commit with the
frozen model. `engine/` and `experts/` are identical in the two commits. Other packages changed
between them, including the attention kernels, whose scores were widened to int32.

The [comparison of capacities](capacity-on-vms.md#second-round) is on Zen 5 machines. The runs below are earlier.

## Comparison at 14-15 dialogues per core, on AVX2

Otherwise idle virtual machines with 32 AMD EPYC vCPUs (family 25, model 1: Zen 3), with AVX2 and
without VNNI. Loading a dialogue's history takes 9-12 core-seconds there, against 2-2.7 on Zen 5, so
only a low load fits in a run of six minutes. Nodes were about 30% busy: **these runs do not compare
capacities.** The baseline uses its portable kernels, and the candidate its AVX2 lowering.

Each commit had its own checkout, virtual environment and kernel cache, and ran its own load generator
on `two-metros.toml`. The baseline ran first in each pair.

```sh
OPTIONS="--lead-in 40 --duration 45 --verify-fraction 0.05 --seed $SEED"
python benchmarks/short_run.py --dialogues-per-core $LOAD --drain 5 $OPTIONS   # baseline
python -m benchmarks.policies default --load $LOAD --drain $DRAIN $OPTIONS     # candidate
```

`DRAIN` was 50 for `e0252dd`, whose runs also measured turn times, and 5 for `fa4eb5f`.
Times are p50/p95/p99 in ms. No run had a violation.

| Seed | Load | Commit | Good % (turns) | CPU ms per token | First token | Token gap | History load, s | Replies verified |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8101 | 15 | baseline | 89.2 (148) | 6.12 | 153/457/773 | 77/98/109 | 165 | 27 |
| 8101 | 15 | `e0252dd` | 98.7 (149) | 5.73 | 128/233/321 | 0/116/131 | 135 | 43 |
| 8102 | 15 | baseline | 86.0 (129) | 6.84 | 157/973/3,580 | 81/100/115 | 186 | 32 |
| 8102 | 15 | `e0252dd` | 94.6 (130) | 6.19 | 136/305/2,891 | 0/115/126 | 157 | 41 |
| 8201 | 14 | baseline | 88.6 (132) | 6.84 | 154/425/1,850 | 80/97/107 | 174 | 22 |
| 8201 | 14 | `fa4eb5f` | 97.0 (133) | 6.42 | 132/261/1,280 | 36/116/127 | 126 | 80, with a later step |

- The candidate has 8-10 points more good turns and 6-10% less CPU per token. Every turn that was not
  good had a late first token, except one that the baseline refused.
- Only the candidate's first run met the whole SLO. Its third missed on long contexts, with 62.5% good.
- The candidate's median gap is short because accepted drafts arrive in one event. Its p95 gap is longer
  than the baseline's.
- A pair with seed 8103 did not fit in the first machine's hour. The third pair ran on a second
  machine, with a later commit.

## Comparison at 100 dialogues per core: every run timed out

The candidate was `ae44fed751f63b7d55ee35ebfcd0ac7abedbd6a3`. **No run finished its history load, so
this comparison has no serving figures for either commit.**

### Method

An otherwise idle virtual machine with 32 cores and 126 GiB: AMD EPYC (family 25, model 1), with
AVX2 and without VNNI. Python 3.11.7, Numba 0.68.1, NumPy 2.4.6. Each commit had its own checkout,
virtual environment and cache. The builds took 90 s (baseline) and 93 s (candidate):

```sh
export STICKYMOE_CACHE_DIR=$PWD/.cache
python3 -m venv .venv && .venv/bin/pip install . && .venv/bin/stickymoe prepare
```

The commits ran alternately, the baseline first, without warm-up runs, with `SEED` 7101 to 7103:

```sh
timeout 590 .venv/bin/python benchmarks/short_run.py --topology scenarios/two-metros.toml \
    --dialogues-per-core 100 --lead-in 45 --duration 60 --drain 5 --verify-fraction 0.05 \
    --seed "$SEED" --output "report-$SEED.json"
```

### Results

Histories and retries are from the last progress line before the timeout. Wall time and CPU time
were measured outside the virtual machine, and CPU time covers all of its processes.

| Seed | Commit | Result | Wall time (s) | CPU time (s) | Histories loaded, of 2,400 | Retries |
| --- | --- | --- | --- | --- | --- | --- |
| 7101 | baseline | Timeout | 592.0 | 11,907 | 1,462 | 8,868 |
| 7101 | candidate | Timeout | 592.2 | 11,980 | 1,423 | 8,895 |
| 7102 | baseline | Timeout | 592.3 | 11,880 | 1,577 | 8,828 |
| 7102 | candidate | Timeout | 592.3 | 12,091 | 1,467 | 8,815 |
| 7103 | baseline | Timeout | 592.9 | 11,801 | 1,611 | 8,904 |
| 7103 | candidate | No output: stopped at the comparison's 60-minute limit | | | | |

- The wrong guess: the timeout assumed a history load of about 5 minutes, which had not been
  measured on this machine. After almost 10 minutes, 59% to 67% of the histories were loaded, with
  about 20 cores busy on average. The lack of VNNI is the probable cause; it was not isolated.
- In the two complete pairs, the candidate loaded 2.7% and 7.0% fewer histories than the baseline.
  These are counts of dialogues of different lengths, not of tokens, so they do not establish a
  prefill regression.
- A comparison on this CPU needs a lower load or a longer timeout.

## The baseline at 60 dialogues per core

One run on `two-metros.toml`, on the shared Zen 5 machine of `docs/benchmarks.md`, with
`--dialogues 1440 --lead-in 45 --duration 45 --drain 3 --verify-fraction 0.05 --seed 7101`: 95.1% of
568 turns were good, at 3.58 CPU ms per token. First token p50/p95/p99 was 126/294/1,639 ms and the
token gap 78/99/111 ms. 115 of 2,283 saved turns were verified, with no violation.
