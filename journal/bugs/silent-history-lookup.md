# Under overload, an OpenAI request was silent at every attempt

**Found** by the audit's `restarts` plan with 400 clients on four CPUs, at c3181f8. Models ran it and wrote this.

**How it showed.** Two chat completions without a key, among 66,766 turns, had no result after 180 s. Most of their attempts
were silent for the client's 15 s.

**Wrong guess.** We blamed the history lookup of streams. In a traced run on three CPUs, none of 355 silent attempts ended
in the lookup: 223 were at their home, and 123 were already saved. The requests that failed repeatedly were unstreamed.

**Cause.** A log operation took 1 s (90th percentile: 2.5 s). A retry whose first attempt was saved needs over ten in
sequence: the lookup, a conflict at the home, the branch and its index records. An unstreamed request sent nothing for
50 s, and the client's disconnect discarded all progress. A keyed retry keeps its progress in its claim.

**Fix.** After 12 s, a request without a key commits to its position, and sends its headers and a byte every 4 s. A request
that is still in its lookup commits to a branch, whose id is known from the start. An unstreamed request does so only if it
repeats one whose client disconnected from this node after 12 s or more, in the last five minutes.

**Rejected.**
- `busy` at a deadline: every attempt would be refused.
- Only a shorter padding interval: the headers could name a position that the home is about to refuse, at every attempt.
  So they wait while a home checks the position. That wait is the silence that the dialogue API has too.

**What failed.** A tester erased an end user 14 s into a healthy reply. The SDK returned the error's JSON, which had status 200,
as a completion without an id. Earlier releases did that after 50 s. Such a body now begins with `error: `, so that no SDK can parse it.

A refusal after 12 s also became a broken connection, which the Node SDK does not retry. Exempting the turns that start
within 2 s left that for the slow ones, which are the likeliest to be refused. The disconnect replaces that rule: only a client that
has shown its short timeout needs the early status. A 1xx response would keep the status open, but we expect proxies and some
clients to take it as final, and did not try it.

**Cost.** In a stream, an error after 12 s is an event. An unstreamed client with a short timeout loses one attempt per node
that it tries, and a late error of its retry breaks the connection, as its own timeout did.

**Still open.** A tester's client with a 15 s timeout and three attempts, each at another node, timed out every time.
Padding its first attempt would again cost every other client its late status, and the nodes do not share disconnects.

**Test.** `tests/api/openai/test_slow_lookups.py`. `test_retry_at_another_node_is_kept_alive` is expected to fail if unstreamed.
