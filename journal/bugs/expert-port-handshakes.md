# Idle connections to the expert port could lock out peers

**Found.** A design review, by reading; an in-process test then showed it. The reviewer and the fix's
author are models, so this account is model-labelled.

**Cause.** A connection took one of a fixed number of channels before its TLS handshake.

**Fix.** Only an authenticated peer gets a channel. Beyond 1,024 pending handshakes, the oldest ends.

**Cost.** None.

**Test.** `tests/experts/wire/test_wire.py::test_connections_without_a_certificate_cannot_lock_out_a_member`.
