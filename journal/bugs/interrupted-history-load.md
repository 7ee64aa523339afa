# The load generator forgot a saved request

**Found by** the audit of the run with 200,000 dialogues (b924cb6, seed 11). The analysis and the fix are a model's.

**How it showed.** Three `rejected` violations, `turn_conflict: index=N holds a different request`. The run had four loads, and the third
was interrupted during its history load.

**Cause.** The generator, not the server. A dialogue kept one undecided request.

1. The second load stopped while a turn was ending. The server saved it, and the client had no `complete`.
2. The third load sent a short replacement for that index, which overwrote the undecided request. It was interrupted before its 409.
3. The fourth load sent the replacement, got the 409, and resent "the interrupted request", which was now the replacement too.

**Evidence.** The second load's clients received their last `complete` at Unix time 1799594760.12-.13. Times below are seconds after 1799594000.

| Dialogue | Index | `max_tokens` | First sent | The client's record | The server's `completed_at` |
| --- | --- | --- | --- | --- | --- |
| 116513-1 | 9 | 268 | 733.6 | Streaming, no end | 760.62 |
| 32344-0 | 5 | 96 | 751.9 | Streaming, no end | 760.19 |
| 131368-1 | 0 | 78 | 726.2, `busy` until 751 | No end | 760.09 |

- Regenerated from the seed, each saved request equals the scheduled turn at its index in message, seed, `max_tokens` and every sampling field.
  So do the 13 earlier timed turns of these dialogues. The audit reported no `changed`, its finding for a request that nobody sent.
- The fourth load's five timed turns of these dialogues were other requests for the same indices, so their 409s were right.
- The first load also stopped with 3,000 streams per shard. Its successor's history load was not interrupted, and no violation dates from it.

**Could the server have refused the saved request itself?** Requests of history loads are not recorded, so step 2 is inferred, and the run's data alone cannot exclude that.
The 409 comes from `find_saved_turn`, which compares the request with the saved record. On four real nodes, 200 turns were dropped after 1-12 of 12 tokens, followed by an
interrupted replacement and then both requests at random nodes. Exactly one was accepted each time, and it was the saved one: the original 9 times, the replacement 191 times.
Steps 1-3 against a mock give the run's error with the old generator.

**Fix.** A dialogue keeps every request that was sent for its next index. After a 409, a history load sends each of the others until one completes.
If all get 409, that is still a violation. The checker is unchanged.

**Rejected.** Keeping only the first request: a replacement can be the saved one, and a shift of the topics changes the next replacement.
Reading the dialogue and skipping the index: that would not check that the server replays the saved request.

**Limit.** As before, a false 409 to a replacement goes unnoticed if an interrupted request then completes at that index.

**Test.** `tests/bench/test_interrupted_loads.py`: three interrupted requests, with each of them saved in turn, and with a foreign one saved.
Two of the three cases fail without the fix.
