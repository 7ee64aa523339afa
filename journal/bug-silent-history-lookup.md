# Under overload, an OpenAI request can be silent at every attempt (open)

**Found** by the audit's `restarts` plan with 400 clients on four CPUs, at c3181f8. A model ran it and wrote this.

**How it shows.** Two chat completions without a key, among 66,766 turns, had no result after 180 s. Most of their attempts
were silent for the client's 15 s, and refusals took 3-8 s. No drain stalled, and no turn was lost or wrong.

**Suspected cause, not confirmed.** The history lookup and the branch take several log operations in sequence. A stream
sends nothing before they end, because its headers name the dialogue, and each retry starts again.

**Fix.** None was tried.

**Test.** `tests/openai_api/test_slow_lookups.py` is expected to fail. It injects the delay; only the audit shows the real stall.
