# The Vercel AI SDK's second turn failed

**Found by** the tester of clients. The tester and the fix's author are models, so this account is model-labelled.

**Symptom.** Its default model got "Invalid enum value 'item_reference'", and reported a stream's `error`
event as a validation error.

**Cause.** It resends a reply as a reference, which the server does not resolve. The event lacked the fields
of OpenAI's schema.

**Fix.** The refusal says what to send instead, and the manual names `openai.chat`. A response's `error`
event also has `sequence_number`, `code`, `message` and `param`. References remain unsupported.

**Cost.** None.

**Tests.** `tests/api/openai/test_error_events.py`, and `test_refusal_names_the_parameter` in `test_requests.py`.
