# An isolated node was healthy

**Found.** An earlier review listed it. After 60 s of isolation, a node failed 10 of 10 turns, while
its `/health` was 200 and `status` exited with 0. The finder and the fix's author are models, so
this account is model-labelled.

**Cause.** Readiness was latched at the start, and `status` ignored unreachable peers.

**Fix.** A node is `unavailable`, with `/health` 503, while it reaches a quorum of under a quarter
of the shards, or no home with every expert. `status` also exits with 1 for unreachable peers and
missing experts.

**Rejected.** Requiring every shard would take all nodes out of a load balancer when two sites are
down. Requiring the node's own coverage would remove a node that can relay.

**Cost.** With most sites down, the rest fail `/health` although they can serve up to a quarter of
the dialogues.

**Test.** The three tests of outages in `tests/dialogues/entry/test_home_replacement.py`.
