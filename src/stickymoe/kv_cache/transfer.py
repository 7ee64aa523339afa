"""Copies a cache to another node, paced behind all other traffic.

The receiver pulls chunks and is the only writer of its leased blocks. A response that arrives
after its call was cancelled has no destination, so it cannot overwrite reused blocks.
"""

import asyncio
import logging

import msgspec
import numpy as np

from stickymoe.errors import NotFoundError, ServiceError
from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.kv_cache.entry import CacheLease, TokenIds, count_blocks
from stickymoe.kv_cache.incoming_copies import IncomingCopies
from stickymoe.kv_cache.manager import KvCacheManager
from stickymoe.kv_cache.peer_lookup import CacheLookup, find_entry
from stickymoe.kv_cache.snapshots import SnapshotExchange
from stickymoe.tasks import run_pipelined
from stickymoe.transport.rpc.methods import ItemCallback, Method
from stickymoe.transport.transport import Transport

logger = logging.getLogger(__name__)

_MAX_PENDING_CHUNKS = 24
_DESCRIBE_TIMEOUT_S = 30.0
_ATTACH_TIMEOUT_S = 8.0


class _Description(msgspec.Struct, array_like=True):
    version: int
    token_ids: bytes


class _ChunkRequest(msgspec.Struct, array_like=True):
    """One layer group of the block that ends at token `end_position`."""

    key: str
    version: int
    end_position: int
    group_index: int

    @property
    def block_index(self) -> int:
        return count_blocks(self.end_position) - 1


_DESCRIBE = Method("kv_cache.describe", CacheLookup, _Description, is_bulk=True)
# Streams without items: they have no timeout on a thin link, and cancellation stops the peer.
_FETCH = Method("kv_cache.fetch", str, bool, is_bulk=True)
_READ_CHUNK = Method("kv_cache.read_chunk", _ChunkRequest, bytes, is_bulk=True)


class CacheTransfer:
    """Serves this node's caches to peers, and fetches theirs."""

    def __init__(self, manager: KvCacheManager, transport: Transport) -> None:
        self.incoming_copies = IncomingCopies()
        self._transport = transport
        self._manager = manager
        self._snapshots = SnapshotExchange(manager, transport)
        transport.register(_DESCRIBE, self._describe_cache)
        transport.register_stream(_FETCH, self._receive_cache)
        transport.register_stream(_READ_CHUNK, self._read_chunk)

    async def send_cache(self, peer: str, key: str) -> bool:
        """Copy the cache `key` to `peer`, and return whether `peer` now has all of it.

        `peer` leases `key` meanwhile. It keeps an incomplete copy, and a retry resumes from there.
        """
        try:
            return await self._transport.call_stream(peer, _FETCH, key, lambda _: None)
        except ServiceError:
            return False

    async def attach_cache(self, peer: str, key: str) -> bool:
        """Load the cache `key` from `peer` during the next turn, instead of before it.

        A standby copy is extended at once instead: replacing it would lose it if `peer` failed.
        """
        if (entry := self._manager.get_entry(key)) is not None and entry.is_standby:
            try:
                async with asyncio.timeout(_ATTACH_TIMEOUT_S):
                    return await self.fetch_cache(peer, key, is_standby=True)
            except TimeoutError:
                return False
        return await self._snapshots.attach_cache(peer, key)

    async def fetch_cache(self, peer: str, key: str, is_standby: bool = False) -> bool:
        """Like `send_cache`, from `peer` to this node."""
        try:
            request = CacheLookup(key, epoch=self._manager.epoch)
            description = await self._transport.call(peer, _DESCRIBE, request, _DESCRIBE_TIMEOUT_S)
            if request.epoch != self._manager.epoch:
                return False
            token_ids = np.frombuffer(description.token_ids, np.int32)
            if self._manager.has_local_copy(key, token_ids):
                return True
            # A cache is reused only up to the last token of a prompt, so add one.
            prompt_token_ids = np.append(token_ids, np.int32(0))
            lease = self._manager.acquire(key, prompt_token_ids, len(token_ids))
            if lease is None:
                return False
            lease.entry.is_standby = is_standby
            await self._fill_lease(peer, lease, description.version, token_ids)
        except ServiceError as error:
            logger.info("cache transfer failed", extra={"peer": peer, "error": error.message})
            return False
        return not lease.is_dropped

    async def _receive_cache(self, peer: str, key: str, _send: ItemCallback) -> bool:
        return await self.incoming_copies.run_copy(key, self.fetch_cache(peer, key))

    async def _fill_lease(
        self, peer: str, lease: CacheLease, version: int, token_ids: TokenIds
    ) -> None:
        """Fetch the missing chunks in order, then release `lease` with the complete blocks."""
        manager = self._manager
        valid_count = lease.num_cached_tokens

        async def read_chunk(request: _ChunkRequest) -> bytes:
            return await self._transport.call_stream(peer, _READ_CHUNK, request, lambda _: None)

        def store_chunk(request: _ChunkRequest, chunk: bytes) -> None:
            nonlocal valid_count
            if lease.is_dropped:
                raise NotFoundError("the cache was dropped during the transfer")
            layers = manager.layer_groups[request.group_index]
            target = manager.pool[
                layers.start : layers.stop, lease.block_table[request.block_index]
            ]
            target[:] = np.frombuffer(chunk, np.uint8).reshape(target.shape)
            if layers.stop == len(manager.pool):
                valid_count = request.end_position

        try:
            await manager.prefaulter.wait_until_resident()
            if lease.needs_load and not await manager.load(lease, lambda _layer_count: None):
                valid_count = 0
            requests = self._plan_requests(lease, version, len(token_ids))
            await run_pipelined(read_chunk, store_chunk, requests, _MAX_PENDING_CHUNKS)
        finally:
            manager.release(lease, token_ids[:valid_count])

    def _plan_requests(
        self, lease: CacheLease, version: int, token_count: int
    ) -> list[_ChunkRequest]:
        return [
            _ChunkRequest(
                lease.entry.key, version, min((block + 1) * BLOCK_SIZE, token_count), group
            )
            for block in range(lease.num_cached_tokens // BLOCK_SIZE, count_blocks(token_count))
            for group in range(len(self._manager.layer_groups))
        ]

    async def _describe_cache(self, _peer: str, request: CacheLookup) -> _Description:
        if (entry := find_entry(self._manager, request)) is None:
            raise NotFoundError("the peer has no cache of this key")
        return _Description(entry.version, entry.token_ids.tobytes())

    async def _read_chunk(self, _peer: str, request: _ChunkRequest, _send: ItemCallback) -> bytes:
        entry = self._manager.get_entry(request.key)
        is_current = entry is not None and entry.version == request.version
        if entry is None or not is_current or not 0 < request.end_position <= len(entry.token_ids):
            raise NotFoundError("the cache changed during the transfer")
        layers = self._manager.layer_groups[request.group_index]
        try:
            chunk = await self._manager.read_block(entry, request.block_index, layers)
        except OSError as error:
            raise NotFoundError(f"the spilled cache is unusable: {error}") from None
        if entry.version != request.version:
            raise NotFoundError("the cache changed while it was read from disk")
        return chunk
