# Rebuilds and large turns starved under overload

**Found.** The audit recorded turns that got `busy` for 180 s. A tester starved a rebuild with
another tenant's long prompts. The finder and the fix's author are models, so this account is
model-labelled.

**Cause.** All tenants' prompts and rebuilds shared one backlog limit. Refusals by that limit and by
KV memory had no order, and small turns took memory as soon as it was free.

**Fix.** Each tenant's prompts and its rebuilds queue separately. A turn that has been refused for
45 s, and nearly as long as any other, is exempt from the limits, at most one every 2 s. If its
lease does not fit, the node refuses other turns for up to 20 s until it does.

**Rejected.** Reserving memory without a time limit: one long reply would close the node for
minutes.

**Cost.** In a long overload a node may exceed its pressure limit by a quarter, and spend a quarter
of its time emptying memory for old turns.

**Later finds.** Turns still gained no priority [without an `Idempotency-Key`](unkeyed-retry-priority.md), or if they
[changed their node](first-turn-restarts-wait.md). Both are fixed. [Overlapping long replies](reservation-too-short.md) can still starve one.

**Tests.** `tests/engine/load_control/test_fair_admission.py`.
