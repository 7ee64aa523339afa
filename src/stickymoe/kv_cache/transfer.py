"""Copies a cache to another node, over a bulk connection (journal/cache-copies.md).

Each call has the cache's token ids and a chunk of its blocks. The response is the number of those
tokens that the receiver then holds. The receiver stores each chunk by itself and leases nothing in
between, so no turn waits for a copy. A turn at either end stops the copy, and the next one resumes
after its complete blocks.
"""

import logging
import math

import msgspec
import numpy as np
from numpy.typing import NDArray

from stickymoe.errors import NotFoundError, ServiceError
from stickymoe.kernels.kv_layout import BLOCK_SIZE, LAYOUT_VERSION
from stickymoe.kv_cache.entry import CacheEntry, HistoryTail, count_blocks, hash_tokens
from stickymoe.kv_cache.manager import KvCacheManager
from stickymoe.transport.bulk import BulkService
from stickymoe.transport.rpc.methods import ItemCallback, Method
from stickymoe.transport.rpc.traffic import sent_byte_counts
from stickymoe.transport.transport import Transport

logger = logging.getLogger(__name__)

_CHUNK_BYTES = 2 << 20
_CALL_TIMEOUT_S = 2.0
_REFUSED, _DECLINED = -1, -2


class _Chunk(msgspec.Struct, array_like=True):
    """The payload is [layer, block, bytes] from index `first_block`, and may be empty."""

    key: str
    token_ids: bytes
    first_block: int
    is_standby: bool
    is_optional: bool
    provenance_tag: str
    history_tail: HistoryTail | None
    is_mirror: bool
    layout_version: int = LAYOUT_VERSION


class _CopyOffer(msgspec.Struct, array_like=True):
    """`digest` is that of the first `sufficient_count` tokens."""

    key: str
    token_count: int
    sufficient_count: int
    digest: bytes


_OFFER = Method("kv_cache.offer", _CopyOffer, bool)
# A stream without items, which has no timeout.
_REQUEST = Method("kv_cache.request", tuple[str, float], bool)
_CHUNK_DECODER = msgspec.msgpack.Decoder(_Chunk)


class CacheTransfer:
    """Both ends of a copy."""

    def __init__(self, manager: KvCacheManager, transport: Transport) -> None:
        self._transport = transport
        self._manager = manager
        layer_count, _, block_bytes = manager.pool.shape
        self._stride_bytes = layer_count * block_bytes
        self._chunk_block_count = max(1, _CHUNK_BYTES // self._stride_bytes)
        chunk_bytes = self._chunk_block_count * self._stride_bytes
        self._bulk = BulkService(transport, "stickymoe-caches/1", chunk_bytes, self._receive_chunk)
        transport.register(_OFFER, self._needs_copy)
        transport.register_stream(_REQUEST, self._send_requested_cache)

    async def start(self) -> None:
        await self._bulk.start()

    async def close(self) -> None:
        await self._bulk.close()

    async def send_cache(
        self,
        peer: str,
        key: str,
        is_standby: bool = False,
        sufficient_count: int | None = None,
        is_mirror: bool = False,
    ) -> bool:
        """Copy all of the cache `key` to `peer`. Return False if the copy is incomplete.

        With `sufficient_count` the copy is optional: a peer that has so many of the tokens, or no
        spare disk space, declines it, and the result is True. `is_mirror` means that `peer`
        usually has all but the last turn.
        """
        try:
            if (entry := self._manager.get_entry(key)) is None or not len(entry.token_ids):
                raise NotFoundError("this node has no cache of the key")
            if sufficient_count is not None and not is_mirror:  # Saves a handshake.
                prefix_ids = entry.token_ids[:sufficient_count]
                offer = _CopyOffer(
                    key, len(entry.token_ids), len(prefix_ids), hash_tokens(prefix_ids)
                )
                if not await self._transport.call(peer, _OFFER, offer, _CALL_TIMEOUT_S):
                    return True
            is_optional = sufficient_count is not None
            await self._send_missing_blocks(peer, entry, is_standby, is_optional, is_mirror)
        except (ServiceError, OSError, msgspec.DecodeError) as error:
            logger.debug("cache copy stopped", extra={"peer": peer, "error": str(error)})
            return False
        return True

    async def fetch_cache(self, peer: str, key: str, max_token_count: float = math.inf) -> bool:
        """Like `send_cache`, from `peer` to this node. A longer cache is not sent at all."""
        request = key, max_token_count
        try:
            return await self._transport.call_stream(peer, _REQUEST, request, lambda _item: None)
        except ServiceError:
            return False

    async def _send_missing_blocks(
        self, peer: str, entry: CacheEntry, is_standby: bool, is_optional: bool, is_mirror: bool
    ) -> None:
        """A mirror's first call has the blocks that it probably lacks. Any other's has none."""
        manager, version, token_ids = self._manager, entry.version, entry.token_ids
        key, tail = entry.key, entry.history_tail
        chunk = _Chunk(
            key,
            token_ids.tobytes(),
            0,
            is_standby,
            is_optional,
            manager.create_tag(key),
            tail,
            is_mirror,
        )
        purpose = "mirror" if is_mirror else "standby" if is_optional else "moved_cache"
        all_indices = range(count_blocks(len(token_ids)))

        def is_source_unchanged() -> bool:
            is_current = manager.get_entry(key) is entry and entry.version == version
            return is_current and len(entry.token_ids) >= len(token_ids)

        async def send_chunk(run: range) -> int:
            async with self._bulk.acquire_connection(peer) as connection:
                blocks = self._reshape_blocks(connection.payload[: len(run) * self._stride_bytes])
                if run and is_source_unchanged():
                    await manager.export_blocks(entry, run, blocks)
                if not is_source_unchanged():
                    return _REFUSED
                chunk.first_block = run.start
                metadata = msgspec.msgpack.encode(chunk)
                sent_byte_counts[f"sent_{purpose}_bytes"] += len(metadata) + blocks.size
                response, _ = await connection.exchange_messages(metadata, blocks.size)
                return msgspec.msgpack.decode(response, type=int)

        def select_run(held_count: int) -> range:
            return all_indices[held_count // BLOCK_SIZE :][: self._chunk_block_count]

        has_guess = is_mirror and (
            entry.mirrored_count or len(all_indices) <= self._chunk_block_count
        )
        held_count = await send_chunk(select_run(entry.mirrored_count) if has_guess else range(0))
        while 0 <= held_count < len(token_ids):
            if is_mirror:
                entry.mirrored_count = held_count
            previous_count, held_count = held_count, await send_chunk(select_run(held_count))
            if held_count <= previous_count:
                held_count = _REFUSED
        if held_count < 0 and held_count != _DECLINED:
            raise NotFoundError("the cache changed during the copy, or the peer refused a chunk")
        if is_mirror:
            entry.mirrored_count = max(held_count, 0)

    async def _receive_chunk(
        self, peer: str, metadata: memoryview, payload: NDArray[np.uint8]
    ) -> bytes:
        try:
            held_count = await self._store_chunk(_CHUNK_DECODER.decode(metadata), payload)
        except (NotFoundError, ValueError) as error:
            logger.debug("cache chunk refused", extra={"peer": peer, "error": str(error)})
            held_count = _REFUSED
        return msgspec.msgpack.encode(held_count)

    async def _store_chunk(self, chunk: _Chunk, payload: NDArray[np.uint8]) -> int:
        manager = self._manager
        if chunk.layout_version != LAYOUT_VERSION:
            raise NotFoundError(f"block layout is {LAYOUT_VERSION}, not {chunk.layout_version}")
        source_sites = manager.provenance.parse_tag(chunk.provenance_tag)
        token_ids, blocks = np.frombuffer(chunk.token_ids, np.int32), self._reshape_blocks(payload)
        end_block = chunk.first_block + blocks.shape[1]
        if chunk.first_block < 0 or end_block > count_blocks(len(token_ids)):
            raise ValueError(f"{len(token_ids)} tokens have no blocks up to index {end_block}")
        if chunk.is_optional and not manager.has_room_for_copy(chunk.key, len(token_ids)):
            return _DECLINED
        entry = manager.get_entry(chunk.key)
        held_count = entry.count_common_tokens(token_ids) if entry else 0
        stored_ids = token_ids[: end_block * BLOCK_SIZE]
        if chunk.first_block * BLOCK_SIZE <= held_count < len(stored_ids):
            if not await manager.append_blocks(
                chunk.key, stored_ids, blocks, chunk.is_standby, source_sites
            ):
                return _REFUSED
            held_count = len(stored_ids)
        if held_count == len(token_ids) and (entry := manager.get_entry(chunk.key)):
            entry.history_tail = chunk.history_tail
            entry.mirrored_count = held_count if chunk.is_mirror else 0
        return held_count

    async def _needs_copy(self, _peer: str, offer: _CopyOffer) -> bool:
        entry = self._manager.get_entry(offer.key)
        if entry is None or hash_tokens(entry.token_ids[: offer.sufficient_count]) != offer.digest:
            return self._manager.has_room_for_copy(offer.key, offer.token_count)
        self._manager.mark_used(offer.key)  # Its dialogue has had a turn.
        return False

    async def _send_requested_cache(
        self, peer: str, request: tuple[str, float], _send: ItemCallback
    ) -> bool:
        key, max_token_count = request
        is_short = self._manager.count_tokens(key) <= max_token_count
        return is_short and await self.send_cache(peer, key)

    def _reshape_blocks(self, payload: NDArray[np.uint8]) -> NDArray[np.uint8]:
        """Raises ValueError unless `payload` has whole blocks."""
        layer_count, _, block_bytes = self._manager.pool.shape
        return payload.reshape(layer_count, len(payload) // self._stride_bytes, block_bytes)
