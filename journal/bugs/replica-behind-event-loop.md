# A busy event loop limited its replica to one batch per three iterations

**Found by** a model that ran the audit's `restarts` plan on three CPUs. The fix is a model's too, and the labels are model-labelled.

**How it showed.** A replica ran about two batches a second, with its storage thread at most 24% busy. Its queue outlasted the
3 s of a vote for minutes, and it was named in 95% of 4,500 errors for a missing quorum.

**Cause.** The loop submitted 128 jobs and waited for them, but enqueued requests without that bound.

**Fix.** One submission runs further batches for up to four times the loop's last delay, and starts none after 1 s.
On four CPUs, the plan then had 1,130 such errors instead of 3,227, and took 1,088 s instead of 1,365 (one run each).

**Rejected.** One transaction of 4,096 jobs. It cut those errors from 3,532 to 195, but one failing job would rerun all of them singly,
and a starved node could exceed the timeout for a stalled disk.

**Cost.** Behind a backlog, a batch's results wait for the later batches of its submission. In that run, 110 of 210,289
requests got a saturated node's refusal, and none in the run without the change. The storage thread's larger share of the GIL may be the cause.

**Test.** `tests/turn_log/test_replica_worker.py::test_busy_event_loop_submits_several_batches_at_once`.
