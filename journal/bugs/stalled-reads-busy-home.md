# A stalled disk made an idle home answer `busy` without end

**Found.** A tester stalled one disk under ten dialogues of 8,200 tokens. Six got 429 for all 200 s. The
tester and the fix's author are models, so this is model-labelled.

**Cause.** Four stalled reads kept 87% of the KV pool. The router never replaces a home for `busy`, and a
handover needs the cache, which was on the stalled disk.

**Fix.** While its disk is stalled, a node refuses with `unavailable`, so the turn tries another site.

**Cost.** Those turns rebuild their caches.

**Test.** `tests/engine/load_control/test_fair_admission.py::test_a_node_with_a_stalled_disk_lets_refused_turns_move`.
