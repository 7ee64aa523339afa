# Under overload, a drain spent minutes on dialogues without a cache

**Found.** The audit's `restarts` plan, whose drains did not end in 180 s. The auditor and the fix's author are models, so this is
model-labelled.

**Cause.** A node had 875 dialogues, and caches of at most 77. Each move needed three quorum operations, which took over 2 s on the
overloaded cluster, so four at a time moved under two dialogues per second. The earlier fix for postponed moves did not touch this.

**Fix.** A dialogue without a cache is only released. Its next turn selects a new home, as after its view's eviction. Eight moves run at once.
With that alone, 113 small caches still took 117 s, at one copy per target. So copies of up to 2 MiB no longer wait for each other.

**A regression.** A tester then lost up to 16 of 30 caches at idle targets with 4 MiB of KV memory, where the copies refused and evicted each
other. Concurrent copies now lease at most half of a target's memory, and a copy's last attempt waits for the lock.

**Cost.** Such dialogues are not counted as moved, and stay at the site if their next turn comes after the drain has been ended.

**Tests.** `test_dialogues_without_a_cache_leave_without_waiting_for_a_target` and the two after it in
`tests/dialogues/migration/test_drain_failures.py`.
