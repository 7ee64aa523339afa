# A saved turn that no node could decode

**Found by.** The testers of stress and of clients.

**Symptom.** A `previous_response_id` with 16,384 empty messages got 503, but was saved. Listing and
erasing its end user then failed, and retention, a drain or a restart stopped each node that read
it.

**Cause.** `TurnInput` carried the request's limit of 8,192 exchanges, and is also the stored type.
A branch joined saved and sent exchanges with `replace`, which checks nothing.

**Fix.** The limit moved to `TurnRequest`, so such turns, also those already stored, decode.
`encode_record` decodes each record before it is appended, and answers 400 if that fails.

**Rejected.** Refusing the branch: a long conversation could then not be edited, and the stored
turns would stay unreadable.

**Cost.** One decode per saved turn.

**Tests.** `tests/api/openai/test_saved_turns.py`.

The testers and the author of the fix are models, and all labels here are model-labelled.
