# Parallel prefill sent another tenant's deleted KV to a peer

**Found.** A tester found the keys of a deleted dialogue in the memory of a paused prefill peer. The
finder and the fix's author are models, so this account is model-labelled.

**Cause.** KV streams send whole blocks from the pool. A block's unused positions hold its previous
owner's KV, and only spill files and cache copies were masked.

**Fix.** Before its sequence starts, the home zeroes the rest of its last cached block, and a peer
the rest of its segment's last block. Every other block that is sent is full, or was received whole.

**Rejected.** Zeroing each block at its allocation, which costs every turn a pass over its lease.

**Cost.** One masked block per node and parallel prefill.

**Tests.**
`tests/engine/parallel_prefill/test_parallel_prefill.py::test_streams_carry_no_kv_of_a_blocks_previous_owner`.
