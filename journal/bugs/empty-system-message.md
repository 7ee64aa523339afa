# Changing `instructions` dropped an empty system message

**Found by** the tester of clients, with a random SDK load.

**How it showed.** A response had `instructions` and the system message `""`. Its continuation without them was saved with no
system message, so Granite's default prompt appeared: 128 input tokens instead of 62.

**Cause.** The branch took an empty remainder of the saved system text for a missing one.

**Fix.** The remainder exists if the text includes the separator after the instructions. Saved branches stay as they are.

**Test.** `test_empty_system_message_outlasts_the_instructions` in `tests/api/openai/test_responses.py`.

The tester and this account's author are models, so it is model-labelled.
