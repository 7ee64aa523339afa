"""Makes pool memory resident shortly before its first use, on a background thread.

The first write to a huge page can take 10 ms in a virtual machine, and every layer reaches a new
page at the same block. Without this, a growing pool would stall a worker once per layer.
"""

import asyncio
from concurrent.futures import Future, ThreadPoolExecutor

import numpy as np

from stickymoe.kv_cache.entry import Pool
from stickymoe.native.atomic import fetch_and_add
from stickymoe.native.compiler import kernel
from stickymoe.native.pointer import Pointer, cast_pointer, get_pointer

_HEADROOM_BYTES = 32 << 20
_PAGE_BYTES = 4096


@kernel
def _touch_pages(memory: Pointer[np.uint8], byte_count: int, zero: int) -> None:
    """Add `zero` atomically, as a page may be in use. LLVM would turn a literal 0 into a load."""
    for offset in range(0, byte_count, _PAGE_BYTES):
        fetch_and_add(cast_pointer(memory + offset, np.int64), zero)


class Prefaulter:
    """Relies on unused blocks being allocated in ascending order."""

    def __init__(self, pool: Pool) -> None:
        self._pool = pool
        self.executor = ThreadPoolExecutor(1, "kv-prefault")
        self._headroom_blocks = _HEADROOM_BYTES // (pool.shape[0] * pool.shape[2])
        self._block_count = 0
        self._completion: Future[None] | None = None

    def extend_resident_range(self, used_block_count: int) -> None:
        block_count = min(used_block_count + self._headroom_blocks, self._pool.shape[1])
        if block_count > self._block_count:
            block_ids = range(self._block_count, block_count)
            self._completion = self.executor.submit(self._touch_blocks, block_ids)
            self._block_count = block_count

    async def wait_until_resident(self) -> None:
        if self._completion and not self._completion.done():
            await asyncio.shield(asyncio.wrap_future(self._completion))

    def _touch_blocks(self, block_ids: range) -> None:
        for memory in self._pool[:, block_ids.start : block_ids.stop]:
            _touch_pages(get_pointer(memory), memory.size, 0)
