# A restarted home ignored its standby copy

**Found.** A tester restarted a home without a spill disk, and its 12,000-token dialogue was
rebuilt. The finder and the fix's author are models, so this account is model-labelled.

**Cause.** Only the request that took a dialogue over fetched the copy.

**Fix.** Any turn whose rebuild would cost more than 10,000 tokens fetches it first, also from a
slow node. Concurrent requests share the fetch, which outlives a cancelled one.

**Cost.** One call to each standby node before a costly rebuild.

**Tests.** `tests/dialogues/home/test_standby.py::test_a_home_that_has_lost_its_cache_restores_it`.

**A related lead.** Loading from a stopping home first dropped the local standby copy, so that home's
exit cost a whole rebuild. The copy is now extended instead:
`tests/kv_cache/test_transfer.py::test_a_standby_copy_survives_the_loss_of_an_attached_source`.
