# Tombstones used up a full disk's reserve

**Found.** A tester of the log sent about 2,500 deletions of dialogues that a full replica had never
stored. Deletions of saved dialogues then failed, and two restarts stopped the cluster. The finder
and the fix's author are models, so this account is model-labelled.

**Cause.** Every write without a payload could use the whole reserve, although a new key's row is
never freed.

**Fix.** New keys must leave a quarter of the reserve. Catch-up treats one that does not fit as a
missing head.

Another model then emptied the reserve with 1,900 such deletions. The floor was checked only for a write that did not fit.
A new key's promise fitted, and its tombstone, now essential, freed a reserve row for more promises. On a full disk, free
pages now count as reserve until the floor is met.

**Cost.** Half-saved turns get 11/16 of the reserve instead of 12/16. With two full disks, deleting
an id without a turn eventually gets 503.

**Still open** for a reserve that 21ed652 or an earlier release has already emptied. If the disk is still full at the upgrade, the node
cannot store its fences, and its shards answer 503 until space is freed. No turn is lost. The only other allocated space is the
write-ahead log's, which deletions need, and which another program could take once it is released.
`tests/turn_log/test_disk_faults.py::test_restart_stores_fences_after_an_earlier_release_emptied_the_reserve` is expected to fail.

**Test.**
`tests/turn_log/test_disk_faults.py::test_new_keys_leave_the_reserve_that_deletions_and_restarts_need` and
`test_new_key_does_not_use_the_space_that_a_tombstone_freed`.
