# Large relayed bodies reset a peer connection

**Found** by a tester; the testers and developers are models. Two tenants' 120 bodies of 4 MB caused 121 and
241 `home_failures`, and moved a third tenant's running turn.

**Cause.** The sender interleaved any number of payloads, but the receiver treats over 256 MiB of incomplete
ones as a protocol error.

**Fix.** A connection fragments at most 128 MiB at a time.

**Cost.** Further payloads wait; the link's rate is unchanged.

**Test.** `tests/transport/rpc/test_fragment_limit.py`.
