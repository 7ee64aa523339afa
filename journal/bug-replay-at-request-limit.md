# A replay is refused at a tenant's request limit (open)

**Found by** a model that compared the manual with the code, in one process. This account is model-labelled.

**How it showed.** With `max_concurrent_requests` of 1 and a running turn, a saved turn's replay got `busy`.

**Cause.** The limits on requests and body bytes apply before the body is parsed.

**Fix.** Not attempted. Recognizing a replay needs the memory that those limits bound.

**Expected to fail:** `tests/api/test_open_promises.py::test_replay_is_not_refused_at_the_request_limit`.
