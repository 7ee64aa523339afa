# Under overload, a starved node is silent and is not marked slow (open)

**Found.** The audit's `shedding` plan with 400 clients. The auditor and this account's author are
models, so it is model-labelled.

**How it shows.** In two rounds on eight CPUs, a node with a tenth of its CPU time became slow after
about 75 s and 160 s. The first left a new turn unanswered for 15 s.

**Cause.** By its log, the first node saw every peer as dead for 36 s, and its TLS handshakes timed out.
It measured a speed of 0.09, but the comparison needs answers from two peers. The likely reason is that
clients' and replicas' requests alone need more time than its event loop gets. That was not profiled.

**Considered, not built.** Counting silent peers as faster ones would mark every node slow after a
stall of a shared machine, and would not make the loop answer. A fix has to refuse connections and log
requests before they cost the loop any time.

**Test.** `tests/transport/test_speed_monitor.py::test_node_that_is_too_starved_to_keep_its_connections_becomes_slow`
is expected to fail. It covers the detection; only the audit shows the silence.
