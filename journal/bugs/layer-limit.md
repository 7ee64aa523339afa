# A model with over 256 layers was accepted

**Found.** A tester noted it by reading. Nobody ran such a model. The finder and the fix's author
are models, so this account is model-labelled.

**Cause.** An expert frame names its layer in one byte, so a peer would have applied the experts of
layer 0 to the rows of layer 256.

**Fix.** `prepare` and `serve` refuse the model and name `num_layers`.

**Rejected.** A wider field. The header has no spare byte, since `row_count` reaches 256, and no
supported checkpoint is known to come near the limit.

**Cost.** Such a model cannot be served.

**Tests.** `tests/engine/test_request_limits.py`.
