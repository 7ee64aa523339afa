# A regeneration that hid the stopped reply

**Found by.** Testers of the clients and of the API.

**Symptom.** A client stopped a stream, regenerated it, and continued with the first variant. Its
turn joined the dialogue of another conversation that had saved that variant.

**Cause.** A stream entry named only its dialogue, so the regenerated reply settled it.

**Fix.** Stream and reply entries carry the request's tag, and only an equal tag settles a stream.
Streams of the history's own dialogue are ignored, so a regenerated reply still continues there.

**Cost.** Both entries gain a field. An older stream entry never counts as settled, so a
conversation branches once if another dialogue streamed a reply to its last message before the
upgrade.

**Tests.** `tests/api/openai/test_interrupted_turns.py`:
`test_regenerated_reply_does_not_settle_the_stopped_one`.

The testers and the author of the fix are models, and all labels here are model-labelled.
