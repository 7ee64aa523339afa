# A log of a refused checkpoint is not lost

**Found.** A developer asked whether 4ef07f7 can still open a log after a later
release has refused its checkpoint. The finder and the fix's author are models, so this account is
model-labelled.

**Check.** 4ef07f7 saved a turn with a tiny checkpoint that had an unused tensor. `up`, `init` and
`serve` of 5d0fafb each exited with 2 and named the tensor. No file of the cluster changed. 4ef07f7
then read the turn, continued the dialogue, and verified it with `reference`. An unsupported
tokenizer was not run.

**Result.** No loss, and no change: the model is loaded before the log is opened. The dialogues can
still be exported with the old release.
