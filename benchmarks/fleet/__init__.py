"""Load tests on many machines. `docs/load-testing.md` has the steps."""
