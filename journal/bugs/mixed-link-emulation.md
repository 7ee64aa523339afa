# Turning link emulation off stopped expert calls

**Found.** A tester changed `emulate_links` by a rolling restart of machines with different uptimes.
Every turn failed until the last restart. The finder and the fix's author are models, so this
account is model-labelled.

**Cause.** A sender stamped frames with its own clock. A receiver without emulation did not measure
that clock's offset, but still held the frames.

**Fix.** Such a receiver ignores the stamp.

**Cost.** None.

**Tests.**
`tests/experts/wire/test_wire.py::test_a_node_without_link_emulation_ignores_a_peers_delivery_time`.
