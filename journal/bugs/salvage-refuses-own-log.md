# A salvage refused the node's own log as another cluster's

**Found by** a model, through one failure of its own test. The fix and the labels are a model's too.

**How it showed.** A node with a damaged log did not start. Its error named an empty certificate authority.

**Cause.** A salvage also decodes bytes that are not rows, and relies on checksums. An empty string and a zero take
no data bytes, and the CRC of an empty string is zero, so a few stray bytes passed as the row that names the cluster.

**Fix.** An empty authority id is damage. It has no cost.

**Test.** `tests/turn_log/test_cluster_identity.py::test_salvage_does_not_take_a_row_of_empty_values_for_another_cluster`.
