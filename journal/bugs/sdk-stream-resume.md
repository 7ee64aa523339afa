# A resumed stream lost the rest of its reply

**Found by.** The tester of clients.

**Symptom.** The SDK's `responses.stream(response_id=..., starting_after=N)` gave no further delta,
and no error.

**Cause.** The SDK skips a replay's events by their number. The replay had one delta, numbered 4.

**Fix.** Each character takes one sequence number, and a delta has that of its last. A replay sends
one delta per character, with backpressure.

**What failed.** The first version lost the replay's framing over HTTP/1.0 and answered HEAD with a
body, which another tester found. One live delta per character would avoid gaps, but multiplies
every stream's size.

**Cost.** Live numbers can have gaps. A replay takes about 230 bytes per character.

**Tests.** `tests/api/openai/test_responses.py`: `test_sdk_resumes_a_stream_after_any_event`,
`test_replay_is_framed_like_a_live_stream`.

The testers and the author of the fix are models, and all labels here are model-labelled.
