# Equal greetings delayed each other by seconds

**Found by** the tester of the request record. The tester and this account's author are models, so it is model-labelled.

**How it showed.** One client at each of seven idle sites streamed the same new chat completion. With 150 ms between sites,
3 of 56 streams ended with "no quorum".

**Cause.** Each node proposed to the same prompt log, suffix logs and history log, so their ballots preempted each other.

**Fix.** Nodes forward these writes to the log's first available replica, as for the [end-user index](end-user-index-contention.md).
After 2 s or an error they propose the entry themselves.

| Round trip | Median first token before | After | Distinct messages, before |
| --- | --- | --- | --- |
| 20 ms | 1.0-1.3 s | 0.20-0.24 s | 0.13 s |
| 150 ms | 8-15 s | 1.2-1.4 s, without errors | 0.8 s |

**What failed.** A tester put one of three sites 120 ms away, and a third of the first tokens then waited for it. A node now skips
a replica that is much more distant than its nearest quorum. Nodes in different regions may thus select different replicas.

**Cost.** One more round trip for each forwarded write, and two for the reply of a dialogue's turn 0, which is read back.
Equal prompts still take one round trip each at that replica, until their log is full after nine entries.

**Test.** `test_streams_with_an_equal_message_share_one_proposer` in `tests/api/openai/test_record_writer.py`.
