# `test_dialogue_size_limit` timed out

**Found by.** An earlier run of the test suite.

**Symptom.** The test writes, reads and deletes 16 MiB. With five copies on one CPU, 4 of 5 got "no
quorum" at 5d0fafb.

**Cause.** The log's fixed timeouts included the transfer of entries.

**Fix.** The log now excludes transfers from its timeouts, and 5 of 5 pass. The test is unchanged.
With eight copies on one CPU, a fortieth of a CPU per node, 7 of 8 still exceed the 5 s of the final
deletion.

The testers and the author of the fix are models, and all labels here are model-labelled.
