# Two kinds of refusal were accounted wrongly

**Found.** An earlier review listed both. The finder and the fix's author are models, so this
account is model-labelled.

**Cause.** A prompt that its backlog refused always got `Retry-After` 1. A turn without a lease was
released like a finished one, which overstated the node's rate.

**Fix.** Both count as waiting clients, whose `Retry-After` grows from 1 to 10 s, and neither counts
as finished.

**Cost.** None.

**Tests.** `tests/engine/load_control/test_fair_admission.py`.
