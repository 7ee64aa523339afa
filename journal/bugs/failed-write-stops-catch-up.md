# A failed write could leave a replica waiting for a recovery

`test_replica_does_not_vote_until_its_completeness_is_stored` hung once in four full runs, and the node logged that it needed a recovery.
If the write fails in the last sync of a catch-up, the rollback also undoes `needs_mark`. No source is then awaited, and no exchange of marks
retries the step. The rollback now derives `needs_mark` again.

**A second reader** forced that order in the simulation (`failed_write_races.py`). The first fix, made from reading alone, was right but covered only a
replica that catches up. A new member that seals waited forever in the same way, which would have stopped a `rebalance`. The rollback now keeps
every step that needs no write, in every role. A learner was not affected, by luck: its fences always differ from its sources', so it registers again.
