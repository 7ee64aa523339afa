# Generated files accepted unknown keys

**Found.** An earlier review listed it for `cluster.json`, `manifest.json` and `operator-keys.json`.
A misspelled optional key was ignored. The finder and the fix's author are models, so this account
is model-labelled.

**Cause.** Their types lacked `forbid_unknown_fields`.

**Fix.** They have it.

**Cost.** A `cluster.json` with keys of another tool is refused.

**Test.**
`tests/cluster/test_operator_commands.py::test_an_unknown_key_in_a_generated_file_is_refused`.
