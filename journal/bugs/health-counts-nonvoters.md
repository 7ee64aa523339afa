# `/health` was 200 while no shard had two voters

**Found by** a model that tested the operator's tools. The fix and its labels are a model's too.

**How it showed.** Two of three sites crashed, and one restarted. After 45 s both running nodes passed `/health`, and
one was `ready`, while 40 of 40 turns got 503.

**Cause.** The check counted live replicas, including those that were still catching up.

**Fix.** A node gossips the shards on which it does not vote, or all of them if its disk has failed, once that has
lasted 5 s. The check counts only the other replicas.

A model that read this fix found that the gossip began only once the log was open:
`/health` stayed 200 while two of three logs took 35 s to open.
It now begins before, and a node without a shard map reports every shard.

**Cost.** Two gossip updates for a start that takes over 5 s, and up to four a second while its shards finish.

**Test.** `tests/dialogues/entry/test_voter_health.py`.
