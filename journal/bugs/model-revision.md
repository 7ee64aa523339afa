# A replacement node downloaded a newer model, and never joined

**Found.** A tester of the operator's tools changed the weights on a mock hub and replaced one
machine. Its node stayed `catching up`. The finder and the fix's author are models, so this account
is model-labelled.

**Cause.** A machine without a cached snapshot downloaded the latest commit.

**Fix.** `init` and `up` record the commit in `manifest.json` and each `node.json`. They and the
nodes download that commit.

**Cost.** An existing deployment is pinned only after `init` has run again and the node files are
updated. `prepare`, `reference` and `bench` still use their machine's cached commit, or the latest.

**Test.**
`tests/cluster/test_reconfiguration.py::test_init_and_nodes_keep_the_first_model_revision`.
