# Scheduling on virtual machines whose hosts are oversubscribed

## The question

On [43 sites](43-sites.md) a third of the machines lost 30-60% of their time, and their steal was proportional to their demand, also when nearly idle.
So each wakeup of a vCPU waits in the host's run queue. Does a node on such a machine have shorter passes with fewer awake workers, fewer wakeups or fewer
cohorts, and does its event loop answer sooner with priority over the workers?

One machine cannot answer that, since our model of steal does not depend on what the node does. One metro of two nodes per site can: 12 servers.
The variants rotate every 3.5 s on one population, so that drift cancels.

## Result: no variant beats the defaults, and this set could not test the guess

The set was Zen 3 without AVX-512, and quiet: its machines lost 1-10% of their time. So it says nothing about machines that lose half.
7a02cf0 with `patches/scheduling-variants.patch`, at 45 dialogues per core, which kept 5.5 of 8 vCPUs busy. Nine or ten slots per variant, without each
slot's first second; ± is a standard error. Replies were not verified.

| Variant | ms per token | Short first pass, ms | Real path per pass, ms | Busy vCPUs | Event loop's lag, ms |
| --- | --- | --- | --- | --- | --- |
| **Default** | 82.8 ± 1.2 | 160 ± 2 | 23 | 5.5 | 1.5 |
| No spinning | 82.5 ± 2.3 | 160 ± 4 | 24 | 5.3 | 1.2 |
| Unpinned workers | 85.5 ± 0.9 | 161 ± 3 | 21 | 5.4 | 1.1 |
| Wake a worker for 625 µs of tasks, not 25 | 86.0 ± 0.8 | 162 ± 2 | 25 | 5.5 | 1.3 |
| Five workers awake at most, no spinning | 88.8 ± 1.3 | 159 ± 3 | 20 | 5.2 | 0.9 |
| Four cohorts | 85.7 ± 1.3 | 152 ± 3 | 20 | 5.3 | 1.2 |
| Fourteen cohorts | 85.2 ± 1.6 | 175 ± 3 | 28 | 5.7 | 1.7 |
| Workers at nice 10, which the loop and the tunnel preempt | 88.0 ± 1.6 | 169 ± 2 | 35 | 5.4 | 0.9 |
| Every draft with a probability of 0.09 | 85.1 ± 1.1 | 163 ± 3 | 29 | 6.4 | 1.6 |

The three noisiest machines ranked the variants alike. Frames are what a first pass pays for: each four cohorts cost it about 9 ms.

**The CPU type decides more than any of these.** A token cost the workers 4.5 ms here, against about 0.9 on Zen 5: 2.4 for decode attention,
0.65 for prefill attention, 0.64 for experts and 0.38 for sockets. Such machines cannot hold more than about 55 per core with these kernels.
The cluster was given back after 15 minutes and 27 core-hours.
