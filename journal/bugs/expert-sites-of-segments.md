# expert_sites omitted the sites of a parallel prefill

**Found.** A tester compared it with the nodes' counters: a site that computed two thirds of a
turn's expert calls was missing. The finder and the fix's author are models, so this account is
model-labelled.

**Cause.** Only the home's sequence recorded its peers.

**Fix.** A peer reports the sites of its segment, and the home adds them. If that report is lost,
the home adds the peer's own site.

**Cost.** One more message per segment.

**Tests.**
`tests/engine/parallel_prefill/test_parallel_prefill.py::test_expert_sites_include_those_that_computed_segments`.
