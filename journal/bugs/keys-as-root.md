# `keys` run as root left files that a node could not read

**Found.** A tester of the operator's tools suspected it, and a test confirmed the change of owner.
The finder and the fix's author are models, so this account is model-labelled.

**Cause.** A file is replaced by a new one with mode 0600, which belonged to the command's user.

**Fix.** The new file gets the owner of the one that it replaces.

**Cost.** None.

**Test.**
`tests/cluster/test_key_revocation.py::test_a_keys_command_of_root_keeps_the_owner_of_each_file`.
