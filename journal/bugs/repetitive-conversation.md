# A repetitive conversation keeps branching after one retry (open)

**Found by** the tester of clients. The tester and this account's author are models, so it is model-labelled.

**Symptom.** A conversation of over 16 equal exchanges repeated one unkeyed request. All 40 later turns
branched, each with a copy of the history. Nothing was lost or shared.

**Cause.** The [suffix index](edited-history.md) compares 16 exchanges, so the dialogue before the branch always matches.

**Fix.** None. These options were reasoned through, not built:

| Option | Why not |
| --- | --- |
| Store each history's length, and ignore shorter ones | Each turn needs its own entry, so the path is full after 64 turns, even without a retry. |
| Store a length that is rounded up | The branches before the next bound fill the path as well. |
| Ignore a branch's ancestors | Another conversation may continue the ancestor, and trim to this history. |

An `Idempotency-Key` or `previous_response_id` avoids it, and one different exchange ends it.

**Expected to fail:** `tests/api/openai/test_altered_histories.py::test_conversation_with_many_equal_exchanges_continues_its_branch`.
