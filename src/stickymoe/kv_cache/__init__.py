"""The paged KV cache: block pool, eviction, disk spill and transfer between nodes."""
