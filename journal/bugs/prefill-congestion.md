# One long prompt collapsed a thin link

**Found.** A tester sent 4,500 tokens over 10 Mbit/s links. Every attempt failed for over 180 s, and
so did other dialogues. The finder and the fix's author are models, so this account is
model-labelled.

**Cause.** Sixteen chunks were in flight whatever the bandwidth. Timeouts ignored transfer time, so
copies queued behind their originals and starved heartbeats.

**Fix.** Prefill waits while a link has over 150 ms of unanswered requests beyond its round trip,
and a chunk is limited to 150 ms of the thinnest link. Timeouts include that backlog. A request
without another holder is repeated only after the peer has answered a later frame. The
reproduction's prompt now completes in 33 s, with no error.

**Rejected.** A limit on chunks per prompt, which many prompts defeat. Holding batches before their
routing stage lets every idle worker pass the limit at once.

**Cost.** One congested link pauses all of a node's prefill. The bound relies on the topology's
`bandwidth_mbps`.

**Tests.** `tests/experts/calls/test_congestion.py`.
