# A trimmed or stripped history joined another conversation

**Found by.** The tester of clients.

**Symptom.** Ben's client dropped his first exchange. The rest equalled Ann's whole history, so his
next message was saved in her dialogue, and his DELETE removed it. Neither sent `user`.

**Cause.** The index knew only the exact histories that the server had returned, and took one
receiver as proof of the sender.

**Fix.** Each turn also enters a trie of history suffixes, with replies stripped. A history is
exclusive only if no other turn's history ends like it. A log keyed by the last exchange alone would
have made every conversation branch after a common "Thanks".

**What failed.** The first version hashed the system message too. A tester trimmed that as well.
It also named turns instead of dialogues, so a conversation with 17 equal exchanges matched itself.

**Later fixes.**

| The sender's own history | Fix | Cost |
| --- | --- | --- |
| Ended with an unfinished stream | The home adds the prompt to a second trie before the first token. Another dialogue's stream there makes a history branch. | One more permanent record per streamed or keyed turn, and one more read. A conversation branches once if its first message was also streamed in another context. |
| Had a longer last reply, which the client cut | The other saved replies to that prompt are read. A history branches if one begins with its reply, or is unreadable. | Up to eight dialogue reads after a regeneration. Deleting a discarded reply causes one branch. |
| Was saved by 4ef07f7 or 5d0fafb | Each node adds those turns to the trie, once, in the background. A history that ends with such a turn branches. | One record per old turn, and one branch per old conversation. |

The first token waited for that write at first. A tester sent one message in 28 conversations at seven
sites, whose ballots then competed for one log: the first token took 1.8 s instead of 0.2 s. So the write
moved to the background, which was wrong: with a home cut off from two of five sites, 6 of 30 trimmed streams
continued another conversation's dialogue. The token waits again (0 of 30), and homes forward the write to one
replica, so that no ballots compete. If the write fails, the turn moves to another site, or gets 503.

| First token, 30 ms between five sites, one run on two shared CPUs | Background write | Awaited | Awaited and forwarded |
| --- | --- | --- | --- |
| One stream, median of 25 | 0.16 s | 0.15 s | 0.17 s |
| 20 streams with one new message, median and maximum | 0.32, 0.56 s | 1.60, 1.97 s | 0.41, 0.53 s |

Marking a finished stream in the second trie would save that first branch, but needs another write
per turn. Branching every history until the old turns are indexed was rejected: on a large log that
takes hours, and each branch stores a copy.

**Still open.** A trim, if an earlier release left nothing to index: its unfinished streams, and
dialogues of 4ef07f7 and 5d0fafb that are deleted or not yet indexed. Only a hash of their whole text remains.

Also any other rewrite that gives exactly another conversation's history, such as a replaced
reply or a removed middle exchange. No fix keeps the other promises. Take one run in which Ann resends her
history, and another in which Ben rewrites his to it. The server has the same logs and receives the same bytes, so it
does the same in both. The manual promises that Ann's request continues her dialogue, so Ben's does too. The alternatives
withdraw that promise or add to the request:

| Option | What it breaks |
| --- | --- |
| Always branch without `user` | A program that deletes a conversation by its one `X-Dialogue-Id` leaves the text, and storage grows quadratically. |
| Put a hidden marker in the reply | The reply no longer equals the reference. |
| Require a cookie, a header or `user` | Standard clients resend only the text. Different `user` values already prevent it. |

**Cost.** One more index write per OpenAI turn, and one more read per resent history, each beside
the existing ones. The record, with up to 16 digests of 8 bytes, is permanent.

**Tests.** `tests/api/openai/test_altered_histories.py`, `test_record_writer.py` and `test_legacy_index.py`.
`test_rewritten_reply_does_not_continue_an_equal_conversation` is expected to fail.

The testers and the author of the fix are models, and all labels here are model-labelled.
