# Short turns beside 1 GB caches

## Problem

A 31,000-token stream of `synthetic-large` shares its home's only cohort, and its cache takes a third of a second to reload and eight to copy. Do short turns beside it keep their SLO, also through faults?

## Method

`python -m benchmarks.large_caches`: four 3-core sites on a shared Zen 5 machine, with 12 long dialogues at twice the KV memory, and three short turns a second. That is half of the intended cores and long dialogues, and
750 short turns instead of 3,000. One site runs for 1 ms in every 10 from 70 s to 140 s, and the busiest is killed at 180 s. **One run each,** of 210 turns per period, on a machine whose other load varied.

| Good short turns | First run | With wide drafts |
| --- | --- | --- |
| Control | 86.2% | 96.7% |
| A slow site: all; those that entered and had their home elsewhere | 55.2%; 63.4% | 80.3%; 100% |
| A lost site: the same | 79.6%; 92.4% | **66.8%; 83.9%** |

The second run also had 6 GiB of disk per node instead of 4.7, and 40 minutes of other changes. Neither had a violation.

## What it showed

- **Slow gaps were most failures.** A long stream adds 50 ms of attention to each pass of its home, and its message pauses them. A large model has no urgent passes, and had no
  [extra drafts](draft-sizes.md#wide-trees-for-low-buffers) for a low buffer either. It now has those.
- **The faults cost far more than two points.** With four sites, a quarter of the turns enter at the faulty one. After the loss, three nodes hold three times their memory.
- In the first run the slow site was marked, and its long dialogues moved; two of them recomputed 12,000-13,000 tokens that their copies lacked. In the second they stayed, and ran at 235-281 ms per token.
- Before the faults, 9 of 12 long turns had a first token within 0.3-0.7 s, and the others within 1.2-3.0 s.

Not built: a cohort of their own for long streams, which would keep those 50 ms out of the short ones' passes.
