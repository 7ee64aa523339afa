# The conversation model test failed once (not reproduced as a wrong answer)

**Found by** a run of the tests on a very loaded machine, whose output is lost. Models ran it and wrote this.

**Suspicion.** `test_conversations_match_the_model[1]` fails if two conversations share a dialogue, or a retry gets another reply.

**Attempts,** at 21ed652, on two CPUs that other tests shared. Over a third of the runs had seed 1, and the others had 23 other seeds.

| Disturbance | Runs | Failures |
| --- | --- | --- |
| None | 14 | 0 |
| Background index writes delayed by 0.5 s on average | 14 | 0 |
| That, and random delays of 20 ms around log operations | 28 | 0 |
| The event loop blocked for 0.5-4 s at random | 13 | 0 |
| The event loop blocked for 3-7 s | 6 | 5, each a 503 "no quorum" |

**Conclusion.** No run shared a dialogue or changed a reply. The test's nodes share one event loop and its client does not
retry, so a pause of over 5 s fails it with a correct 503. That fits the lost failure, but does not prove its cause.
Neither the code nor the test was changed for it.

**False lead.** One more run got a 503 without a pause. Another pytest process had removed its data directory, which
`tmp_path_retention_policy=none` leaves unlocked.
