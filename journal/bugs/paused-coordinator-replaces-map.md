# A paused coordinator's recovery replaced later shard maps

**Found by** a model that read the code. The fix and the labels are a model's too.

**How it showed,** in the simulation only. The map's own shard had no quorum. One coordinator paused after it had collected its
reports, and another recovered every shard. The first then resumed, and the nodes installed its plan over the later map.
That would undo any site change in between.

**Cause.** Such a map's [version is the time](unblocked-shards-skip-recovery.md), which the coordinator read after its reports.

**Fix.** It reads the clock first. A plan then exceeds another only if its coordinator started later, and still found every node on the old map.

**Limit.** Two commands that start within one round of reports, or within their clocks' difference, still install two recoveries
in a row. They have the same members, so the second only repeats the catch-up, unless it is also delayed past a site change.
The manual allows one command at a time.

**Cost.** None.

**Test.** The race `resume_coordinator_after_another_recovery`, in `tests/turn_log/test_simulation.py`.
