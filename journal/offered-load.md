# Reporting only the load that was offered

A trace of 60 one-token dialogues, one every 0.2 s, met the SLO "at 20 dialogues per core" on three
cores, because the report divided the number of lines by the cores. It now reports 0.25 live dialogues,
with a peak of 1.

| Count | Result |
| --- | --- |
| Peak | One crowded instant sets the capacity, while the quiet rest supplies the good turns. Reported beside the mean. |
| Mean, until each reply really ended | A slower server gets a higher count. |
| **Mean, until each reply's scheduled end** | Chosen. It is computed from the recorded turns, so truncated dialogues, `--duration` and shards are counted correctly. |

Reading the report's code for other unearned claims found these, all fixed:

- `slo_capacity_per_core` was set for unpinned nodes, a shortened lead-in, skipped verification and the
  provisional report of an interrupted run.
- Cores and affinities came from `cluster.json`, so a copy from before a site was added raised the figure.
- A low `max_context_tokens` removed the long contexts, and their 80% rule, from a contract run.
- A fault or burst after the window never happened, and the run still counted as that scenario.
- `bench-merge` took `--dialogues` from shard 0 without comparing the others.
- After a violation, the entries of `steps` still met the SLO.

`--seed` no longer counts as a deviation, since a capacity must hold for fresh seeds. Nothing checks that
another tool applies the faults of `--external-faults`.
