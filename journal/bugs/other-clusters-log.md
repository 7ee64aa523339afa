# One node on another cluster's data destroyed turns at every site

**Found.** A tester of the operator's tools restored one production node from a staging cluster with
equal site names. Up to 60 of 60 dialogues were erased or replaced, and every node was `ready`. The
finder and the fix's author are models, so this account is model-labelled.

**Cause.** `cluster_id` hashes only names, sites and zones. Peers adopted the foreign shard map,
fences and tombstones.

**Fix.** The log stores a hash of the certificate authority's public key, and a node refuses another
one. A copy keeps it, and a salvage checks it even if the header is damaged.

**Failed attempt.** Binding the new file before a salvage: after the refusal, the rightful cluster
could no longer open the directory.

**Format 1.** Such a log names no cluster, and the first fix bound it to whichever opened it. It now
stays closed until a node of another site finds something random in both logs: an incarnation in a
ballot or fence, or the digest of a first turn, which has a timestamp. If no peer does and two sites
have data, the file is renamed and the node starts empty. If no peer has data, it opens.

**Rejected.** A marker beside the credentials: a new machine has none, and it would refuse a whole
cluster's restore. Fences alone: an old backup shares none with the present ones. Refusing to start:
a node's own backup shares nothing either once all of its dialogues are deleted. Asking only the
peers that run at that moment: the first node to start would never be checked.

**Limits.** A cluster that was created from a copy of another's format-1 data has the same origin. A
cluster without any key cannot tell a foreign log from its only backup. Two foreign sites confirm
each other unless a bound log with data answers. Format 2 has none of these limits.

**Why they remain.** Format 1 stores nothing of the authority, so in each case the same three files also arise in a run
that must be accepted.

| Case | Equal run | Effect |
| --- | --- | --- |
| A cluster without keys | Two sites lost their disks, and the third has the only log | The foreign dialogues are served. No turn is lost. |
| Two foreign sites | The other cluster upgrades with one foreign site | The own log is renamed, not erased. |
| A clone's later turn at the last index | A node accepted a later proposal for a slot that only one peer had accepted | That turn replaces the saved one. |

The last equal run exists even if both peers hold the saved turn. B alone accepts it, and A and C then save the other. C is restored
from a backup, and copies B's log before it reaches A. The simulation reaches that state, in which A's turn must win.
Only peers that keep running know more, and [relying on them failed](copy-from-abandoned-history.md). In the second case, the two
foreign sites could wait for the third, but then no cluster could upgrade while a site is down, and the three files would still not
show which cluster is the right one. A sync [refuses the clone's other conflicts](copy-from-abandoned-history.md), except its tombstones.

**Cost.** The first start must be able to write. A new authority needs a manual step at each node.
With a format-1 log, a node reads its heads twice, and does not listen before a second site runs. No
deletion reaches a renamed file, which is kept because it may be another cluster's only copy.

**Test.** `tests/turn_log/test_cluster_identity.py` and `tests/turn_log/test_log_confirmer.py`. Expected to fail:
`test_cluster_without_dialogues_adopts_no_foreign_log` and `test_two_foreign_sites_do_not_outvote_a_log_of_format_1` there, and
`tests/turn_log/test_rolled_back_cluster.py::test_later_turn_in_a_format_1_log_of_a_cloned_cluster_replaces_no_turn`.
