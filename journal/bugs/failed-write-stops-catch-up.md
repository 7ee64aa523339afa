# A failed write could leave a replica waiting for a recovery

`test_replica_does_not_vote_until_its_completeness_is_stored` hung once in four full runs, and the node logged that it needed a recovery.
By reading: if the write fails in the last sync of a catch-up, the rollback also undoes `needs_mark`. No source is then awaited, and no exchange of marks
retries the step. The rollback now derives `needs_mark` again. The test then passed in 36 of 36 concurrent copies, with 26 s each. The old code was not
run that way, and no test forces this order of events.
