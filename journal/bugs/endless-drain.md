# A drain over a slow link never ended

**Found.** An earlier audit predicted it, and a tester showed it while another tenant sent long
prompts. The finder and the fix's author are models, so this account is model-labelled.

**Cause.** A target recomputes a cache only while it has no other background prefill. The source
repeated the refused request without limit.

**Fix.** A dialogue moves without its cache 60 s after its first failed recomputation. A source
sends one recomputation at a time to each target, so that a long drain does not refuse itself. The
reproduction now drains in 62 s.

**A second stall.** The overload audit then had a drain that exceeded 180 s. Its logs do not show why.
By reading, a move held one of four slots while it slept between failed copies or waited for an
overloaded target's recomputation, and the first fix made that also block copies to the target. Such
a move now frees its slot, and that recomputation ends after 60 s.

**A third.** The next audit had two such drains, with dialogues that ran a dozen more turns at the
draining node. A move is skipped if the next turn has started, so a dialogue now leaves without its
cache after five skips. The audit was not run again, and this is not shown to be the whole cause.

**Rejected.** Giving up at the first refusal: one long prompt would cost every cache.

**Cost.** Such a dialogue's next turn is a rebuild.

**Tests.** `tests/dialogues/migration/test_drain_failures.py`.
