# A new certificate authority locked every log

**Found.** A tester of the log's fixes replaced a lost administration directory by a new `init`. All
three nodes refused their own data, and the error advised an empty directory. The finder and the
fix's author are models, so this account is model-labelled.

**Cause.** Binding a log to its authority made this look like another cluster's data. The only
remedy was an SQL statement in a document, which the error did not mention.

**Fix.** The error names an empty file, `accept-authority-ID`. With it, the next start moves the log
from that authority, also through a salvage, and deletes the file.

**Rejected.** An option of `serve`: it would not reach the nodes of `up`, and needs an edited unit
under systemd.

**Cost.** One manual step per node, because a node cannot tell the two cases apart.

**Test.**
`tests/turn_log/test_cluster_identity.py::test_file_that_the_error_names_moves_a_log_to_a_new_authority`.
