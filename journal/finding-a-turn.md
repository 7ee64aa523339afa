# Finding a turn that is between two homes

**Problem.** Only a turn's home was asked for it. While the entry node replaced a failed home, a follower got 404. A Responses
cancellation that reached a new home before the tokens did saved one token. Twelve forced interleavings of that kind failed at 7a02cf0
(`tests/dialogues/home/test_turn_finder.py`).

| Option | Result |
| --- | --- |
| Both homes report a moving turn for 10 s (the former design) | Covers a drain only: a crashed home reports nothing. Deleted |
| Poll the log for a new home, or answer 503 for a while | Not built. Any duration is a guess, a lost turn must get 404, and it finds no tokens |
| Record the entry node in the log | Not built. A write for every turn, and a turn can have several entry nodes |
| **Ask every live node, if the home is unreachable or has just given the turn up** | Chosen. One call per node, only after a fault or during admission. Not measured on a large cluster |

The answer carries the tokens, so a new home verifies them, and a cancellation keeps at least those. A cancellation that has to replace a home
asks again, because that home may have sent more since. If the old home still serves the client across a partition, its stream ends with `turn_conflict`.

**Event ids.** The stream held back a token with pending text only if it could be the last. A cancellation makes any token the last, so no resumable event
ends at such a token now. Sending the pending text only in `complete`, or again at every resumption, would lose or repeat it. The synthetic model's
replies were all ASCII in a sample of 1,800 tokens, so the benchmarks' gaps do not change.

**Deleting a keyed request that another has displaced.** A tombstone would end the other request, so the deletion tells every node to stop the deleted one, waits for an
append that has begun, and reads the log again. If a node does not answer and the slot is still free, it gets 503. Leaving the key to other requests after a deletion
needs a tombstone per request. [Revocations](request-revocation.md) have since replaced this.

**Keys of 4ef07f7.** An upgrade cannot convert them: the position is a hash of the key itself, and the log has only the key's hash. A retry has the key, so it
repeats that release's derivation. Only an alias without a position takes that path.

**A flaky test.** A keyed retry did not join its turn in one full run. 480 rounds with 16 workers on four CPUs all passed; with random delays of peer calls or stalls of up to 0.3 s, 5 of 80 runs failed.
Each time the original had begun its prefill, but the log did not name its home yet, so the retry started at a second one. That saves one turn, and is allowed. Waiting for the
confirmation gave 0 of 80. Under the same delays, 376 neighboring tests showed no such race. I took the one timeout among them for a hang; the test decoded 32,000 tokens on a starved CPU.
