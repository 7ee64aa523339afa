# A busy event loop starves the disk threads

In [full-size.md](full-size.md), a commit took 37 ms on a loop that was half busy and 331 ms on a saturated one, of which the disk's
share was 5 ms. One cause is the GIL. A thread that waits for it asks for a switch only after a whole interval without one. A loop
that never blocks releases the GIL at each poll, too briefly for the thread to take it, and that restarts the interval.

A thread job that releases the GIL ten times, beside a uvloop that never blocks. Medians of 2 s, on a busy machine:

| Loop iteration | `sys.setswitchinterval` | Job, ms | The loop's share of the time |
| --- | --- | --- | --- |
| 3 ms | 5 ms, the default | 1,416 and 2,652 in two runs | 0.98 |
| 3 ms | **1 ms** | 6 and 6 | 0.96 |
| 3 ms | 0.2 ms | 6 | 0.96 |
| 0.3 ms | 5; 1; 0.2 ms | 1.0; 1.5; 1.4 | 0.91; 0.93; 0.88 |

Nodes now use 1 ms. Its effect on a cluster has not been measured by itself.
