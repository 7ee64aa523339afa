# Resuming, following and cancelling a reply

**Problem.** A reply lived in one connection. With a reset every 6 s, a reply of 500 tokens never finished
(`disconnect_discards_reply`). A stop button lost the text on the screen, and a second device could not see a running turn.

## Decisions

**Following is a duplicate request.** The entry node reads the log, asks the hinted home for the running turn's request, and then
sends that request like any retry. A separate subscription would have needed its own failover, pacing and replay. The cost is one more round trip.

**Cancelling is the same request with a limit.** `kept_token_count` joins or starts the turn, so a running, paused, moved or never
started turn takes one path. Restarting the generation with `max_tokens` = N was the alternative: it needs no engine change, but recomputes
N tokens, and every joined stream would have had to move. The engine, not the home, sets `finish_reason`. Otherwise a cancellation that
arrives just after an end token at position N + 1 would label a digest of N + 1 states as cancelled.

**A background turn is held twice.** The home ignores its last client's disconnect, which survives the entry node. The entry node
keeps the request in a task, which survives the home and keeps the tenant's concurrency limit honest.

**Event ids must be unique.** A reply that ends inside a character, or with the start of a stop string, used to get one more event with no
token. It would have had the last token's id, so resuming there either repeats or loses that text. A resumable stream therefore holds a token that leaves
pending text until the next one or the end arrives. The first version held that token's whole batch, which hid a follower's backlog.
With `ignore_eos`, only token `max_tokens` is held. One case remains: a stream that is cancelled exactly at such a token gets the extra event.

**A follower's event id names the request.** With a count alone, a follower that resumed after another request had taken the index joined two replies. A response header with a query
parameter would have kept the ids numeric, but SSE libraries resend only `Last-Event-ID`. The digest omits `max_tokens`, which only the saved turn has resolved.

**Usage on every chunk** needs the prompt's length before the home reports it. The entry node tokenizes the prompt again, for those
requests only. A new event would have crossed the relay, the reply stream and every sink.

## Times

`benchmarks/stream_control.py`: three idle nodes on four CPUs, 2 ms apart, the synthetic model; median and maximum of five, in ms. Each
operation enters at another node than the turn. The least possible is one quorum read and one call to the home, about 5 ms, and a pass of about
30 ms for new text or an append for a cancellation.

| Operation | Message of 100 tokens, 10 seen | 8,000 tokens, 500 seen |
| --- | --- | --- |
| Resume a paused turn, to new text | 36, 58 | 37, 58 |
| Follow a background turn, to new text | 39, 51 | 26, 51 |
| Cancel a paused turn | 32, 33 | 32, 34 |
| Cancel a running turn | 42, 63 | 52, 59 |
| Replay a saved turn | 11, 12 | 11, 13 |
| Responses: create in the background | 10, 12 | 13, 15 |
| Responses: poll | 9, 9 | 9, 9 |
| Responses: cancel | 46, 57 | 52, 60 |
| Responses: replay | 10, 12 | 11, 12 |

These were not measured under load.
