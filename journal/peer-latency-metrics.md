# Which latency locates a slow site

**Problem.** With 30 ms added to one site, token gaps doubled at the others, and no metric named the cause.

**Wrong guess.** The first metric was the dispatcher's moving mean of expert calls. With a proxy that added 30 ms before one of four nodes,
it showed 0.5 ms: outliers are clipped, and callers stop calling a slow peer before the mean has moved. Idle nodes had no value at all.

**Chosen.** The round trip of the pings that placement already sends, beside the topology's. The expert latency stays as a second series,
because it includes a busy peer's queues. Peer names need a key, since `/metrics` has always promised to name no peer without one.
