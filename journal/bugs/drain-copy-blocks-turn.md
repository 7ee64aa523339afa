# A drain's copy from a slow home kept the dialogue from resuming

**Found** by a tester. The tester and the fix's author are models, so this is model-labelled.

**How it showed.** A draining home was starved during the copy of 30,000 tokens. The next turn resumed at the copy's target, and got 429 for all 90 s.

**Cause.** A copy leases its key without a time limit. The [earlier fix](standby-copy-blocks-turn.md) ended only standby copies.

**Fix.** A turn ends every copy that a peer started, after 2 s. By reading, one more had no limit: a new home's extension of its standby
copy from the former home. It now ends after 8 s, like the fetch from a standby node. Complete blocks are kept.

**Cost.** On a thin link, the turn computes what that extension did not fetch in time.

**Tests.** `test_ending_a_sent_copy_frees_its_key_and_answers_the_sender` and `test_extending_a_standby_copy_for_a_turn_times_out` in
`tests/kv_cache/test_transfer.py`.
