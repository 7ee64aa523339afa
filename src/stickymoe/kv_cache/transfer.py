"""Copies a cache to another node, paced behind all other traffic.

The sender offers its token ids, and then sends the blocks that the receiver lacks. The receiver
stores each chunk by itself and leases nothing in between, so no turn waits for a copy. A turn at
either end stops the copy, and the next one resumes after its complete blocks.
"""

import logging
import sys

import msgspec
import numpy as np

from stickymoe.errors import NotFoundError, ServiceError
from stickymoe.kernels.kv_layout import BLOCK_SIZE, LAYOUT_VERSION
from stickymoe.kv_cache.entry import count_blocks
from stickymoe.kv_cache.manager import KvCacheManager
from stickymoe.transport.rpc.methods import ItemCallback, Method
from stickymoe.transport.transport import Transport

logger = logging.getLogger(__name__)

_CHUNK_BYTES = 2 << 20


class _Prefix(msgspec.Struct, array_like=True):
    """The first tokens of the sender's cache."""

    key: str
    token_ids: bytes
    epoch: str
    layout_version: int = LAYOUT_VERSION


class _Chunk(msgspec.Struct, array_like=True):
    """`blocks` is [layer, block, bytes], and ends with the last token of `prefix`."""

    prefix: _Prefix
    blocks: memoryview
    is_standby: bool


_OFFER = Method("kv_cache.offer", _Prefix, int, is_bulk=True)
_STORE = Method("kv_cache.store", _Chunk, bool, is_bulk=True)
_REQUEST = Method("kv_cache.request", str, bool, is_bulk=True)


class CacheTransfer:
    """Both ends of a copy. Its calls are streams without items, which have no timeout."""

    def __init__(self, manager: KvCacheManager, transport: Transport) -> None:
        self._transport = transport
        self._manager = manager
        transport.register_stream(_OFFER, self._count_held_tokens)
        transport.register_stream(_STORE, self._store_chunk)
        transport.register_stream(_REQUEST, self._send_requested_cache)

    async def send_cache(
        self, peer: str, key: str, is_standby: bool = False, sufficient_count: int = sys.maxsize
    ) -> bool:
        """Copy all of the cache `key` to `peer`, unless it has `sufficient_count` of its tokens.

        Return False if the copy is incomplete.
        """
        try:
            await self._send_missing_blocks(peer, key, is_standby, sufficient_count)
        except (ServiceError, OSError) as error:
            logger.debug("cache copy stopped", extra={"peer": peer, "error": str(error)})
            return False
        return True

    async def fetch_cache(self, peer: str, key: str) -> bool:
        """Like `send_cache`, from `peer` to this node."""
        try:
            return await self._transport.call_stream(peer, _REQUEST, key, _ignore_item)
        except ServiceError:
            return False

    async def _send_missing_blocks(
        self, peer: str, key: str, is_standby: bool, sufficient_count: int
    ) -> None:
        manager = self._manager
        if (entry := manager.get_entry(key)) is None or not len(entry.token_ids):
            raise NotFoundError("this node has no cache of the key")
        version, token_ids, epoch = entry.version, entry.token_ids, manager.epoch
        offer = _Prefix(key, token_ids.tobytes(), epoch)
        held_count = await self._transport.call_stream(peer, _OFFER, offer, _ignore_item)
        if held_count >= min(len(token_ids), sufficient_count):
            return
        block_indices = range(held_count // BLOCK_SIZE, count_blocks(len(token_ids)))
        step = max(1, _CHUNK_BYTES // manager.pool[:, 0].size)

        def check_source() -> None:
            is_current = manager.get_entry(key) is entry and entry.version == version
            if not is_current or len(entry.token_ids) < len(token_ids):
                raise NotFoundError("the cache changed during the copy")

        # One at a time: the fragments of concurrent calls alternate, so a short one would overtake.
        for start in range(0, len(block_indices), step):
            run = block_indices[start : start + step]
            check_source()
            blocks = await manager.read_blocks(entry, run, range(len(manager.pool)))
            check_source()
            prefix = _Prefix(key, token_ids[: run.stop * BLOCK_SIZE].tobytes(), epoch)
            chunk = _Chunk(prefix, blocks.reshape(-1).data, is_standby)
            if not await self._transport.call_stream(peer, _STORE, chunk, _ignore_item):
                raise NotFoundError("the peer did not store a chunk")

    async def _send_requested_cache(self, peer: str, key: str, _send: ItemCallback) -> bool:
        return await self.send_cache(peer, key)

    async def _count_held_tokens(self, _peer: str, prefix: _Prefix, _send: ItemCallback) -> int:
        self._check_compatibility(prefix)
        entry = self._manager.get_entry(prefix.key)
        return entry.count_common_tokens(np.frombuffer(prefix.token_ids, np.int32)) if entry else 0

    async def _store_chunk(self, _peer: str, chunk: _Chunk, _send: ItemCallback) -> bool:
        layer_count, _, block_bytes = self._manager.pool.shape
        if not chunk.blocks or len(chunk.blocks) % (layer_count * block_bytes):
            raise NotFoundError(f"a chunk of {len(chunk.blocks)} bytes has no whole blocks")
        blocks = np.frombuffer(chunk.blocks, np.uint8).reshape(layer_count, -1, block_bytes)
        token_ids = np.frombuffer(chunk.prefix.token_ids, np.int32)
        self._check_compatibility(chunk.prefix)
        return await self._manager.append_blocks(
            chunk.prefix.key, token_ids, blocks, chunk.is_standby
        )

    def _check_compatibility(self, prefix: _Prefix) -> None:
        if prefix.layout_version != LAYOUT_VERSION:
            raise NotFoundError(f"block layout is {LAYOUT_VERSION}, not {prefix.layout_version}")
        if prefix.epoch != self._manager.epoch:
            raise NotFoundError(f"cache epoch is {self._manager.epoch!r}, not {prefix.epoch!r}")


def _ignore_item(_item: object) -> None:
    pass
