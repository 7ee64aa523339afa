# A turn saved after a machine's pause expired early

**Found.** retention.md listed it, and a tester showed it by stopping both clocks of one process for
45 s, with 40 s of retention: 46 of 184 new dialogues were deleted within 13 s. The finder and the
fix's author are models, so this account is model-labelled.

**Cause.** Peers' clocks were kept as offsets from the local monotonic clock. Until the next sample,
all three values of the median came from the paused machine.

**Fix.** A turn's timestamp comes from samples that are requested after its generation ends. The
first answer suffices if it agrees with the local clock; otherwise the turn waits for the second.

**Rejected.** Discarding samples when a connection is lost: the paused node sees the loss only after
it has resumed and used them. Sampling at the turn's start misses a pause during the turn. Sampling
only when `retention_days` is set leaves wrong timestamps for a later setting.

**Cost.** Two small calls per turn, and one round trip to the nearest site before `complete`. The
first token and the token gaps are unchanged. A test that required a turn not to wait for any sample
asserted the cause; it now requires a turn not to wait for the second one.

**Test.**
`tests/dialogues/erasure/test_retention.py::test_a_pause_of_both_clocks_during_a_turn_does_not_shorten_retention`.
