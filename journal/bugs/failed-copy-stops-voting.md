# One failed rename stopped a replica's votes

**Found.** A tester of the log failed the rename of a repaired copy while another site was down. 10
of 10 reads got 503. The finder and the fix's author are models, so this account is model-labelled.

**Cause.** Any reopening began a new incarnation, which must catch up from both peers.

**Fix.** The digests in memory cover every acknowledged write, so a reopened file with equal digests
continues the same replica. A rename whose directory was not synced is synced first.

**Cost.** None.

**Test.**
`tests/turn_log/test_running_salvage.py::test_failed_installation_of_a_copy_does_not_stop_voting`.
