# Scheduling on virtual machines whose hosts are oversubscribed

## The question

On [43 sites](43-sites.md) a third of the machines lost 30-60% of their time, and their steal was proportional to their demand, also when nearly idle.
So each wakeup of a vCPU waits in the host's run queue. Does a node on such a machine have shorter passes with fewer awake workers, fewer wakeups or fewer
cohorts, and does its event loop answer sooner with priority over the workers?

One machine cannot answer that, since our model of steal does not depend on what the node does. One metro of two nodes per site can: 12 servers.
The variants rotate every 3.5 s on one population, so that drift cancels.
