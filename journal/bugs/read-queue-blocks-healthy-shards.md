# Reads of unavailable shards delayed all others

**Found by** a model that read the [read queue](log-overload-gives-503.md); a tester, also a model, found the doubled
timeout. The fix is a model's too, and the labels are model-labelled.

**How it showed.** With two of five sites down and 3,000 readers of unavailable shards, turns on healthy shards took 9.1 s
(median). None got the suspected 503. Separately, overlapping GETs of one unavailable dialogue got their 503 after 9.5 s.

**Cause.** The queue was one FIFO. And any successful read restarted the timeout of every read that got a slot, even
of one that had not waited.

**Fix.** One queue per replica set, served round-robin. A timeout restarts only for a success of the same set during the wait.
Those turns take 0.6 s, and the 503 comes after 5.0 s.

**Failed attempt.** Round-robin with a node-wide success time: the healthy reads then delayed the others' 503 to 9 s.

**Cost.** A replica set with more shards waits longer. With five sites, 300 ms links and 3,000 GETs in flight, in three alternating runs:

| | FIFO | Round-robin |
| --- | --- | --- |
| GETs per second | 764 to 771 | 724 to 773 |
| Slowest GET | 4.2 s | 5.9 to 6.4 s |
| Median turn | 5.8 to 5.9 s | 5.4 to 6.0 s |
| Slowest turn | 6.1 to 6.2 s | 7.4 to 7.7 s |

**Test.** `tests/turn_log/test_read_queue.py`.
