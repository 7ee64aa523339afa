# A large max_tokens locked out other tenants

**Found.** An earlier review listed it: tiny prompts with `max_tokens` of 32,000 got 78 of another
tenant's 78 turns refused. The finder and the fix's author are models, so this account is
model-labelled.

**Cause.** A lease covers the whole reply and is never preempted, and nothing limited one tenant's
share.

**Fix.** Beyond its first, a tenant's turns with `max_tokens` over 1,024 may reserve half of the
memory that other tenants' such turns leave. These refusals do not count as overload. The
reproduction now refuses 0 of 320.

**Follow-up.** A tester saw this limit refuse a 24,000-token reply for 19 s on a nearly idle node.
After 45 s, such a turn now holds back its own tenant's long replies for up to 20 s.

**Rejected.** Growing leases on demand, which needs preemption. A share of three quarters would
still block rebuilds.

**Cost.** A lone tenant that always asks for long replies runs as few as half as many at once.

**Tests.**
`tests/engine/load_control/test_fair_admission.py::test_large_max_tokens_leave_memory_to_another_tenant`.
