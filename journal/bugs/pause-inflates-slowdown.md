# After a pause during prefill, an idle home answered busy

**Found.** A tester paused a home for 60 s. It then forecast 56 s of queued prefill for a few short
prompts. The finder and the fix's author are models, so this account is model-labelled.

**Cause.** The pause counted as attention time in the measured slowdown, which only later prefills
correct.

**Fix.** A sample is clipped to three times the current estimate.

**Cost.** A real slowdown takes a few more samples to measure.

**Tests.** `tests/engine/load_control/test_load_monitor.py`.
