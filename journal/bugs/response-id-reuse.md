# A stopped response's id named a later turn

**Found by.** The testers of clients and of the request record.

**Symptom.** After a stream was stopped, its id returned and continued the next request's turn.

**Cause.** The id held only a dialogue and an index, and was sent before that slot was decided.

**Fix.** The id holds 48 bits of the request id. GET and a branch compare them with the saved turn.
For an extension the home does, so there is no extra round trip. A resent history is checked in the
same way, since a slot can be refilled after a data loss. New request ids begin with `ot`; older
ones have an empty tag, so their responses keep their ids.

**Cost.** Ids are 12 characters longer.

**Tests.** `tests/api/openai/test_interrupted_turns.py`:
`test_id_of_a_stopped_response_names_no_other_turn`. `tests/upgrade` covers the older ids.

The testers and the author of the fix are models, and all labels here are model-labelled.
