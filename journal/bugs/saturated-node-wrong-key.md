# A saturated node answered a wrong key with 503

**Found** by a review of the [saturated node's refusals](starved-node-silence.md). The finder and the fix's author are models, so this is model-labelled.

**How it showed.** A missing, unknown or admin key got `unavailable` instead of 401, so its client kept retrying.

**Cause.** Both the refusal at the socket and the middleware preceded authentication.

**Fix.** The socket refuses only a request that has a tenant's key, and the middleware authenticates first.

**Cost.** One hash per refusal. A request with a wrong key passes the HTTP parser, as one for `/health` does.

**Test.** `tests/dialogues/entry/test_saturated_node.py::test_saturated_node_refuses_a_wrong_key_as_unauthorized`.
