# A recovery erased a learner's only copy

**Found by** a model that tested the turn log. The fix and its labels are a model's too.

**How it showed.** With three sites lost during a rebalance, `--accept-data-loss` lost 3 of 60 dialogues that a
surviving disk held.

**Cause.** The recovery epoch was built from members and sources, which exclude the learner. Unless the allocator chose
it again, it erased the shard.

**Fix.** A surviving learner becomes a member. The outgoing member stays a source, since the two may share a site.

**Failed attempts.** The race twice passed without the fix: with five nodes the allocator had to choose the learner, and
with six, repair copied the turn first.

**Test.** The race `accept_data_loss_beside_learner`, with the mutation `recover_without_learner`.
