# A refused first turn restarted its wait at each node

**Found** by the audit's `restarts` load on three CPUs: a branch of 4,608 tokens got 21 refusals in 183 s. The auditor and the fix's
author are models, so this is model-labelled.

**Cause.** Each home measures [a wait](starved-turns.md) from its own first refusal. A first turn has no home, and follows the load
reports. With admissions traced, a turn of 8,066 tokens visited seven nodes in 114 s, and first had priority at its last attempt.

**Fix.** The entry node remembers which node first refused the turn. After 45 s it tries that node instead of selecting one, unless the
node is down, slow or draining. The second choice is unchanged, so the turn still finds a node with room.

**Rejected.** Sending the wait with the turn changes the peer protocol. Choosing the home by the request's hash sends every "Hello" to one node.

**Cost.** Up to 10,000 small records per node. A client that changes its entry node benefits only at those that it used 45 s before.

**Test.** `tests/dialogues/entry/test_refused_turns.py`.
