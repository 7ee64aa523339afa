# A fenced process kept its replacement unavailable

**Found by** a model that tested the operator's tools. The fix is a model's too, so the labels are model-labelled.

**How it showed.** A node's DNS name moved to a new machine while the old process ran. That process was fenced, but
the replacement stayed `unavailable` until it was killed. No turn was lost.

**Cause.** Peers resolve a name only when they connect. Their heartbeats, votes and expert calls stayed on the
connections to the old process.

**Fix.** A fenced process closes its incoming peer and expert connections every 5 s, because a peer's next answer may
still be a cached one. It keeps its outgoing connections, on which it learns of deletions.

**Rejected.** Closing connections whenever a periodic lookup changes: one wrong DNS record would then cut off a healthy node.

**Cost.** While the name resolves to a fenced process, calls to it are interrupted every 5 s.

**Test.** `tests/cluster/test_moved_host.py`.
