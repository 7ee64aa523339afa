# 200,000 dialogues on 172 nodes

## The questions

[Half of the cluster](43-sites.md) was 86.5% good at 145 dialogues per core, in one short window with history templates and no burst.

**The trial.** With four nodes per site, do the changes to balancing, placement and the step loop raise that, against 3673ff9 on the same machines,
and which cause of bad turns is next? One machine cannot say: its steal is our own model, and the last detector that passed locally cost 3-6 points on
real machines. Passes stay within a metro, so three metros and their cloud are enough: 64 servers.

**The full-size run.** How many turns are good with 200,000 real histories on `dunmere.toml` and the standard workload, through a topic shift, the loss
of the busiest site and one and a half times the load? Nothing smaller has 171 peers per node, the busiest entry site's rate, or that many histories.

## The trial: 95.5% against 92.5%, on quiet machines

**Method.** Metros a, b and c of `dunmere.toml` and `cloud-a`: 64 unselected Zen 5 servers, and 7 generators. 74,240 dialogues (145 per core) from templates,
`flat-workload.toml`, a 50 s lead-in and one 75 s window per build, the new one first. The control is 3673ff9 with the new emulator, under the same generator.
**These machines had almost no steal,** and the control's window had the only badly starved ones. So the lead is partly luck. The set cost 174 core-hours.

| | Limit | 3bc047d | Control | Control, loops at nice -15 | 3bc047d, 1.5 times the turns |
| --- | --- | --- | --- | --- | --- |
| Steal, % of a machine: half / 90% / last | | 0 / 2 / 11 | 0 / 2 / 36 | 0 / 4 / 53 | 1 / 3 / 18 |
| **Good turns**; on time | | **95.5%**; 76% | **92.5%**; 65% | 95.1%; 71% | 65.7%; 30% |
| First failure: late; gaps or stalls; refused or held up, % | | 3.4; 0.8; 0.3 | 3.9; 1.5; 2.1 | 3.0; 0.6; 1.3 | 13.5; 2.5; 18.2 |
| First token, ms: half / 90% / 99% | 92 | 165 / 230 / 480 | 150 / 218 / 512 | 146 / 207 / 486 | 199 / 394 / 1,485 |
| Time to a refusal, ms: the same | About 20 | 161 / 1,135 / 2,191 | 67 / 356 / 1,391 | 52 / 158 / 503 | 576 / 1,690 / 2,557 |
| Last token to saved, median ms | About 20 | 49 | 44 | 37 | 105 |
| A pass, ms: round trips; link; real path; computing; waiting | 92 | 80; 10; 25; 29; 31 | 83; 10; 16; 26; 24 | 82; 9; 17; 26; 23 | 82; 13; 33; 32; 43 |
| Pass by node: half / 90% / last | | 174 / 205 / 230 | 151 / 203 / 379 | 156 / 207 / 481 | 201 / 220 / 240 |
| A machine's vCPUs: workers; loops; tunnel and kernel; idle | | 3.9; 0.58; 1.4; 1.9 | 3.8; 0.54; 1.3; 2.1 | 3.5; 0.51; 1.3; 2.3 | 3.9; 0.70; 1.5; 1.7 |

The third window was 45 s after a 15 s lead-in, so it had fewer streams; it only shows that the priority halves the loops' wait for a CPU.

**What it showed:**

- **The new build evened out the nodes, and made the median one slower:** 174 against 151 ms per pass, with 11% more packets and 64% more mirror traffic.
- Turns that ran at another site than their last were 8.6% of all, and only 87% good. Refusals had become slow, since a refused turn tried a second node.
- With no steal to blame, the slowest nodes were the four of `edge-b5`, whose round trips are its metro's longest.
- Overload kept only 453 of 610 good turns per second in its second half.
- When the busiest site was wiped, the others were 90.8% good and its zone 89.1%, and 97.0% of the displaced had a first token within 15 s. After its return
  80% were good. Here the site was a sixteenth of the cluster.

93,355 histories were checked and 679 turns recomputed, without a violation. The control was not audited.
