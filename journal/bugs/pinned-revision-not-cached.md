# Pinning a model's commit stopped nodes that had cached another

**Found.** A tester of the fix in model-revision.md gave offline nodes a later commit with equal
weights. After `init`, a restarted node exited. The finder and the fix's author are models, so this
account is model-labelled.

**Cause.** `init` pinned the commit of its own machine, and nodes accepted no other.

**Fix.** `node.json` also has the fingerprint. A node that lacks the pinned commit uses its cached
one if the fingerprints are equal. A failed download names the commit.

**Rejected.** Pinning only new clusters would leave existing ones with the first bug. Accepting any
cached commit would bring it back after `prepare`.

**Cost.** None.

**Test.**
`tests/cluster/test_reconfiguration.py::test_a_node_downloads_only_if_its_cached_commit_differs`.
