# A node's former data directory stayed established

**Found by** a model that attacked the fix for [two replaced nodes](two-replaced-nodes.md). The fix is a model's too.

**How it showed.** A had moved to a second machine. Later A and B were cut off, and were replaced: A on its first
machine, and B on an empty disk. Nothing waited, and both sides saved a different turn 1 in five dialogues.

**Cause.** A directory counted as established if its replica had ever caught up there. The lock proves something only
about the last such directory.

**Fix.** A generation's round now begins with a count of claims and a tag of the claimed directory. A process that has
caught up under another directory's tag claims its own, and catches up again before it votes. Both peers therefore store
the claim. A former directory becomes new when it learns of it. Until then its generation is below the third replica's
fence, so B's sync from it does not count. The map that promotes a learner holds its claim. No stored format changes.

**Rejected.** Treating any higher fence as a claim: a waiting replacement raises the fence too, so the return to the last
directory would wait. Claiming with the first vote: the third replica might never learn of it. A field after the round:
enough restarts in the former directory would exceed the claim.

**Regression.** A model that tested a rebalance during a rolling upgrade found 92 shards blocked at the next restart. A learner
of 21ed652 reports no directory, and the map claimed the default one for it. It now claims none. In the reverse case, a learner
also recognizes itself in a map without a claim. The races are `promote_learner_that_reports_no_directory` and
`promote_learner_without_claim`.

**Cost.** One more sync pass, of differences only, in a new directory and at the first start after the upgrade. A directory
that was left under an earlier release is recognized only after that start. One pair of directories in 16 million shares a tag.

More shards now wait for the operator. Seeds 1151, 2111, 2824, 20552 and 21474 of 8,000 random schedules ended with two nodes
in empty or unclaimed directories, and no longer recovered alone. The schedule now checks that cause, gives the confirmation,
and still expects every turn. Those seeds and 3,000 more pass.

**Test.** `tests/turn_log/test_replaced_directories.py::test_former_directory_and_an_empty_one_do_not_catch_up_from_each_other`,
and the races `replace_two_nodes_on_former_and_empty_directories` and `replace_two_nodes_on_former_directory_of_learner`.
