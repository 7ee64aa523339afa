# A drain over a slow link never ended

**Found.** An earlier audit predicted it, and a tester showed it while another tenant sent long
prompts. The finder and the fix's author are models, so this account is model-labelled.

**Cause.** A target recomputes a cache only while it has no other background prefill. The source
repeated the refused request without limit.

**Fix.** A dialogue moves without its cache 60 s after its first failed recomputation. A source
sends one recomputation at a time to each target, so that a long drain does not refuse itself. The
reproduction now drains in 62 s.

**Rejected.** Giving up at the first refusal: one long prompt would cost every cache.

**Cost.** Such a dialogue's next turn is a rebuild.

**Tests.** `tests/dialogues/test_drain_failures.py`.
