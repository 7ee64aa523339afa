# A home that could not serve was never replaced

**Found.** Three testers found turns that got 503 for over 180 s at healthy entry nodes: the home
reached only one voter, was fenced, or could not reach the shard of an end user's index. The finder
and the fix's author are models, so this account is model-labelled.

**Cause.** The router replaced a home only for a list of known errors, and assumed that all others
recur at any home. It never replaced a local home that lacked a quorum.

**Fix.** After any `unavailable`, local or relayed, the entry node tries one home at another site. A
fenced node declines relayed turns, which does not use that attempt.

**Rejected.** Gossiping that a node is fenced: its successor publishes under the same name, and
would become ineligible too. Trying every site would make a real outage take 5 s per site to report.

**Cost.** A turn on a shard without a quorum gets its 503 after two log timeouts instead of one. An
error that does recur everywhere can move a dialogue and lose its cache.

**Test.** `tests/dialogues/entry/test_home_replacement.py`.
