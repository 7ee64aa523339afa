# Oversized messages exhausted memory in the tokenizer

**Found by.** The tester of clients.

**Symptom.** Eight 4 MB messages took up to 2.3 GB with a checkpoint, before they got 400.

**Cause.** Each was tokenized whole, at the same time, before any length check.

**Fix.** A prompt of over 65,536 characters is first counted in chunks, and refused at four times the
context limit. One thread handles those prompts, and two others the shorter ones.

**Rejected.** A bound on characters: a normalizer can shorten text, and some tokens are very long.

**Cost.** A long prompt that fits is tokenized twice.

**Tests.** `tests/dialogues/home/test_prompt_encoder.py`.

The testers and the author of the fix are models, and all labels here are model-labelled.
