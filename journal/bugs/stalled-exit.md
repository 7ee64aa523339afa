# A node with a stalled disk never exited

**Found by** a tester of the engine. The tester and the fix's author are models, so this account is model-labelled.

**Symptom.** The process still ran 70 s after SIGTERM.

**Cause.** The node had stopped, but the interpreter's exit joins the executors' threads, which were blocked in I/O.

**Fix.** Ten seconds after the node stops, `serve` exits with status 1. It logs nothing, since the log may be
on the same disk. With a blocked `fsync`, the process ended 25 s after SIGTERM (one run).

**Cost.** That exit is a crash for the blocked write, which was never acknowledged. A thread in uninterruptible
kernel I/O still holds the process.

**At a start.** Another tester found the same hang while the log opens: the stop waited for that job, which has no stall
detection. It now waits only as for any stalled disk, and the process ended after 26 s. A long, healthy open is interrupted
likewise. A disk that also blocks reads, before the log opens, was not tested.

The interrupted open could still write after `serve` had released the directory's lock, as a tester saw in the code. The lock
is now held until every thread has ended.

**Test.** `tests/cluster/test_stalled_exit.py`, and
`tests/turn_log/test_replica_worker.py::test_stall_while_the_file_opens_does_not_block_the_stop`.
