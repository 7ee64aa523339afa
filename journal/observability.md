# Metrics and per-reply sites at little cost per token

**Problem.** The event loop shares its cores with the workers, so Python per token costs capacity.

**Counters** stay with their owners, mostly in the workers' structs, and `/metrics` reads them at
scrape time. Only latency needs work per token: the entry node appends a timestamp, and bins the
gaps with NumPy when the turn ends. The same timestamps give the SLO outcome through the function
that `bench` uses, which per-token histogram updates could not give.

Three runs of 1,000 turns of 400 tokens through `TurnStatistics.measure_turn`, against a bare sink,
cost 0.81, 0.83 and 0.51 us of thread CPU time per token, end-of-turn work included, on a contended
machine. Summarising 2,048 recent turns for a scrape took 1.0 ms. The fastest of 50 whole scrapes
took 4 ms, and the endpoint has no key, so concurrent scrapes share one rendering per 100 ms.

**The sites behind a reply.** Placement says only which sites could have served it, and a mask set
at dispatch would include peers that refused or lost a hedge. One mask per batch would give every
dialogue of a cohort its neighbours' sites. So `combine_sums` sets a bit per row when it adds a
response, one OR beside a loop over the hidden size, and a batch folds its rows into their sequences
once, when it retires. Its cost was not measured separately.

Peer slots used to be reused lowest first, which would have attributed a failed site's work to its
replacement. A slot now stays with its site until all 62 have been used.

A relay chooses its own holders and its response does not name them, so it stands for them. Naming
them needs a new field in the response frame and site ids that all nodes share.
