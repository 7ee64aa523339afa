# A late group of replicas with logs of 4ef07f7 waits for the operator (open)

**Found by** a model, as a lead on the [confirmation of format-1 logs](other-clusters-log.md). Another model
reproduced it in one process; the labels are model-labelled.

**How it showed.** Six sites held two dialogues, on disjoint replicas. Three sites were upgraded and restarted before
the others first started. Those then waited. Nothing is lost, and their warning names the file that ends the wait.
Started together, or late without that restart, all six opened.

**Cause.** 4ef07f7 stored no fences, so such groups share no record. The late one looks like several sites with
another cluster's data, which may not confirm each other beside a bound log.

**Fix.** None was built. Letting them confirm each other would let foreign logs replace saved turns. A log could instead
remember that it was upgraded, but that would remove the protection from every upgraded cluster.

**Expected to fail:**
`tests/turn_log/test_log_confirmer.py::test_late_group_of_replicas_opens_after_the_others_have_restarted`.
