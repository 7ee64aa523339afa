# Request paths

## Problem

The load test times typical turns on a warm cluster. A rare path could grow faster than its work and
go unnoticed. The first turn after start-up had also been seen at 390-625 ms, against 130 ms later.

`python -m benchmarks.request_paths` at commit c09474d: `one-metro.toml`, seven pinned one-core nodes
on an otherwise idle 8-core AMD EPYC VM, three fresh clusters. Times run to the `complete` event, so
they include the commit. Every dialogue equalled the reference's `fast` backend.

## Growth with size

Medians in ms, at the home / at another node. A next turn has 10 tokens in and one out.

| History | First turn | Replay | GET | Next turn |
| --- | --- | --- | --- | --- |
| 300 tokens | 140 | 14 / 18 | 12 / 13 | 103 / 111 |
| 3,000 tokens | 438 | 13 / 18 | 14 / 13 | 102 / 107 |
| 30,000 tokens | 19,448 | 13 / 19 | 13 / 15 | 120 / 125 |
| 4 turns | | 13 / 17 | 12 / 13 | 102 / 109 |
| 40 turns | | 13 / 18 | 14 / 13 | 104 / 108 |
| 400 turns | | 13 / 18 | 19 / 25 | 105 / 109 |

A reply of 30 tokens took 1.76 s at the home and 1.77 s relayed; one of 300 took 12.8 and 11.5 s.

Only the long message is superlinear: ten times the tokens take 44 times as long, for 100 times the
attention work. Replay and GET cost about one quorum read. Nothing here needed a change.

## The first turn

The guess was that `/health` turned 200 before the expert connections were open. It could: readiness
counted the peers' inventories, and dialling starts when an inventory arrives. A node is now healthy
only when open connections cover every expert. For up to 3 s it also delays listening until it is
connected to every known peer.

Old and new alternated, three runs each with `--paths start restart --rounds 1`, on a second such VM:

| | Inventories | Open connections |
| --- | --- | --- |
| Start-up of seven nodes, s | 9.7, 8.3, 9.1 | 8.5, 8.9, 8.4 |
| First turn after start-up, ms | 164, 125, 152 | 140, 159, 148 |
| The same entry site 5 s later, ms | 118, 107, 111 | 116, 124, 122 |
| Restart of one site, median of five, s | 7.7, 7.7, 7.3 | 7.6, 7.6, 7.8 |
| First turn after that restart, ms | 147, 156, 155 | 166, 154, 174 |
| Second turn, ms | 139, 142, 144 | 147, 149, 147 |

**The change gains no measurable time, and neither version reproduces 390-625 ms;** the slowest of
these first turns took 185 ms. The cause of the earlier figure is unknown, and the remaining 10-45 ms
was not analysed. The change stays because a node that cannot connect to its peers' expert ports must
not report itself healthy.

## Measured again

Commit 1dfb0a1, `--rounds 1`, on an idle 8-vCPU Zen 5 VM. All 25 dialogues equalled the reference.
Start-up took 3.2 s and a site's restart 2.5-3.9 s. The first five turns took 111-141 ms.

| History | First turn | Replay | GET | Next turn |
| --- | --- | --- | --- | --- |
| 300 tokens | 115 | 11 / 15 | 10 / 11 | 97 / 101 |
| 3,000 tokens | 197 | 11 / 15 | 10 / 11 | 97 / 105 |
| 30,000 tokens | 15,073 | 12 / 16 | 12 / 11 | 112 / 116 |
| 400 turns | | 11 / 16 | 17 / 19 | 96 / 100 |
