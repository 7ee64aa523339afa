# Turn lifecycle and token path

## Problem

A home must stream nothing from a stale history, without adding a log round trip to the first token.
At the goal a 2-core node emits about 2,000 tokens a second, so Python time per token costs capacity.

## Decisions

These were settled by reasoning and tests, not by timing both sides.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Confirming the home | A quorum read during prefill; text is withheld until it returns. | Confirming by takeover: a home that returns from a partition would pull its dialogues back. |
| Who declares a home dead | The entry node, in `excluded_nodes`. | The callee: just after a partition heals it still sees every peer as dead. |
| When a refusal is sent | After the quorum read. | At once: the request may be a replay, which must succeed under overload. |
| When headers are sent | With the first token. | At admission: an expert failure in prefill would be a 503 unstreamed and a 200 streamed. |
| The home fails mid-stream | The entry node continues on a new home and skips the text already sent. | An `error` event: correct, but it makes the client retry. |
| The new home is busy after such a failure | `unavailable`. | `busy` promises that nothing was applied, which is then unknown. |
| Writing a token | The engine's callback frames an HTTP chunk and writes to the transport. | A queue and `await response.write`: one task switch per token. |
| A stalled reader | Text is merged above 16 KiB of unsent bytes; `TCP_USER_TIMEOUT` closes it after 60 s. | Backpressure into the engine would hold up duplicates and keep the reservation. |

## Measured

    python benchmarks/token_path.py stickymoe-data/cluster.json --tokens 150

Event-loop CPU per token above the idle rate, summed over all nodes, in three alternating runs.
`one-metro.toml` ran on 6 CPUs that other jobs also used (load average about 40 on 32 cores), with
32 streams, so few tokens shared a wakeup. Treat these as upper bounds.

| Path | Microseconds per token |
| --- | --- |
| Not streamed | 414, 78, 21 |
| Streamed by the home | 139, 125, 113 |
| Relayed | 379, 304, 289 |

The 414 was the cluster's first load after its start; its cause was not found. A first version of
the script reported 340-430 for unstreamed tokens in every run, because it included the idle work of
seven event loops, 18-22 ms per second each.

Relaying adds a TLS write, a TLS read and a link-emulator timer. Tokens for one peer in one loop
iteration share the write. Holding tokens for a few milliseconds to share more was not tried: it
would add that time to the slowest gaps, which the SLO limits.
