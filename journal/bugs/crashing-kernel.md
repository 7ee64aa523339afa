# A crashing kernel with a valid checksum ended every start

**Found.** node-integrity.md listed it, and a tester showed it with illegal instructions under a
recomputed checksum. The finder and the fix's author are models, so this account is model-labelled.

**Cause.** Kernels were deleted only after a wrong answer. A signal ended the process first.

**Fix.** During the first self-test, `faulthandler` writes to a file in the cache directory. A start
that finds it non-empty deletes the kernels. A kill leaves it empty.

**Rejected.** A self-test in a child process, which every start would pay for. A first version began
recording after the test's thread had started, and missed the crash.

**Cost.** The first start still dies of its signal; the second logs `integrity check failed` and
compiles.

**Tests.**
`tests/cluster/test_integrity.py::test_crashing_kernel_with_a_valid_checksum_is_deleted_at_the_next_start`.
