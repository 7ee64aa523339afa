# Gather site

## Problem

A home can gather expert outputs itself, or send its rows to a relay that computes what it holds,
forwards the rest and returns one partial sum. A relay adds a hop but can avoid a slow or thin link.

## Choice

`gather = "auto"` relays a site's calls when two hops plus 1 ms beat the direct link for a 32-row
call. The 1 ms of forwarding is an assumption. The planner sees the same path delays.

Computed floors in ms, mean/worst over edge homes, from `python -m benchmarks.placement`. Rows are
those that the home sends per token; each costs 336 bytes with its reply.

| Topology | Placement | Gather | Decode | Cohort | Prefill | Rows |
| --- | --- | --- | --- | --- | --- | --- |
| `hub-and-spoke` | `eplb` | `home` | 124/144 | 178/205 | 196/227 | 25.0 |
| | `eplb` | `auto` | 66/73 | 91/102 | 106/118 | 20.1 |
| | `latency` | `home` | 108/128 | 147/173 | 189/221 | 24.1 |
| | `latency` | `auto` | 61/68 | 78/89 | 98/111 | 20.3 |
| `thin-link` | `eplb` | `home` | 79/97 | 129/138 | 300/375 | 26.4 |
| | `eplb` | `auto` | 88/117 | 150/176 | 167/208 | 25.2 |
| | `latency` | `home` | 69/79 | 98/132 | 249/441 | 25.2 |
| | `latency` | `auto` | 74/91 | 94/127 | 108/143 | 23.9 |
| `one-metro` | `latency` | either | 69/80 | 86/110 | 98/121 | 24.3 |

Relays nearly halve every floor around a hub, and save 16-20% of the homes' bytes; the hub carries the
second hop. On thin links they bring the worst prefill from 441 to 143 ms but cost that topology 5 ms
of mean decode, because one row fits a thin link. A relay choice per call size would remove that
cost; it was not built. No relay is chosen in `two-metros.toml`.

## Wrong guess

The first forecast chose among an expert's holders by the delay of a 32-row call. It then assumed that
`home` would avoid thin links by calling the cloud, and showed relays as a loss with `eplb` (worst
prefill 208 against 177 ms). The dispatcher ranks holders by measured latency, which small decode
calls should dominate, so the forecast now ranks by round trip. The `thin-link` rows for `home` depend
on that assumption.

## On running clusters

`hot-experts.md` has the measurements. Relays gain time around a hub, but raise the total bytes.
