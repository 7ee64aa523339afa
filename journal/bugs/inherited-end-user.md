# A branch inherited another person's end user

**Found by.** A tester of the API.

**Symptom.** Two people had the same `user` and their own `safety_identifier`. Erasing one deleted
the other's branch.

**Cause.** One common value made the branch inherit all of the parent's end users.

**Fix.** A branch inherits them only if its request names no end user. That is the rule by which
such a request may extend the dialogue.

**Cost.** Branches that are already saved keep their end users.

**Tests.** `tests/api/openai/test_interrupted_turns.py`:
`test_branch_inherits_no_end_user_through_a_common_value`.

The testers and the author of the fix are models, and all labels here are model-labelled.
