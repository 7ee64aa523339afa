"""Loads a cache from another node layer by layer, behind the prefill of a turn that needs it.

The source serves an immutable snapshot, so it can reuse or drop the cache's blocks at once.
"""

import asyncio
import functools
import random
from collections.abc import Callable

import msgspec
import numpy as np

from stickymoe.errors import BusyError, NotFoundError, ServiceError
from stickymoe.kv_cache.entry import Pool, count_blocks
from stickymoe.kv_cache.manager import KvCacheManager
from stickymoe.kv_cache.peer_lookup import CacheLookup, find_entry
from stickymoe.tasks import run_pipelined
from stickymoe.transport.rpc.methods import ItemCallback, Method
from stickymoe.transport.transport import Transport

MAX_SNAPSHOT_BYTES = 32 << 20
_MAX_SNAPSHOT_COUNT = 4
_SNAPSHOT_TTL_S = 3.0
_OPEN_TIMEOUT_S = 1.0
_LAYERS_PER_CALL = 2
_MAX_PENDING_CALLS = 3


class _ReadRequest(msgspec.Struct, array_like=True):
    snapshot_id: int
    first_layer: int


class _Description(msgspec.Struct, array_like=True):
    snapshot_id: int = 0
    token_ids: bytes = b""


_OPEN = Method("kv_cache.open_snapshot", CacheLookup, _Description, is_bulk=True)
_READ = Method("kv_cache.read_snapshot", _ReadRequest, bytes, is_bulk=True)


class SnapshotExchange:
    """Both ends of a load from a peer."""

    def __init__(self, manager: KvCacheManager, transport: Transport) -> None:
        self._manager = manager
        self._transport = transport
        self._layers = range(len(manager.pool))
        self._snapshots: dict[int, Pool | None] = {}
        transport.register(_OPEN, self._open_snapshot)
        transport.register_stream(_READ, self._read_snapshot)

    async def attach_cache(self, peer: str, key: str) -> bool:
        """Make the next lease of `key` load from `peer`. False: `peer` cannot serve its cache."""
        lookup = CacheLookup(key, epoch=self._manager.epoch)
        try:
            snapshot = await self._transport.call(peer, _OPEN, lookup, _OPEN_TIMEOUT_S)
        except ServiceError:
            return False
        if lookup.epoch != self._manager.epoch:
            return False
        token_ids = np.frombuffer(snapshot.token_ids, np.int32)
        # A retry of a turn that has already moved finds a longer cache here than at `peer`.
        if len(token_ids) and not self._manager.has_local_copy(key, token_ids):
            block_count = count_blocks(len(token_ids))
            load = functools.partial(self._load_layers, peer, snapshot.snapshot_id, block_count)
            self._manager.add_remote_cache(key, token_ids, load, _SNAPSHOT_TTL_S)
        return True

    async def _load_layers(
        self,
        peer: str,
        snapshot_id: int,
        block_count: int,
        block_ids: list[int],
        on_progress: Callable[[int], None],
    ) -> None:
        async def read_layers(first_layer: int) -> bytes:
            request = _ReadRequest(snapshot_id, first_layer)
            return await self._transport.call_stream(peer, _READ, request, lambda _item: None)

        def store_layers(first_layer: int, chunk: bytes) -> None:
            target = self._manager.pool[first_layer : first_layer + _LAYERS_PER_CALL]
            shape = len(target), block_count, target.shape[2]
            blocks = np.frombuffer(chunk, np.uint8).reshape(shape)
            target[:, block_ids] = blocks[:, : len(block_ids)]
            on_progress(first_layer + len(target))

        try:
            first_layers = self._layers[::_LAYERS_PER_CALL]
            await run_pipelined(read_layers, store_layers, first_layers, _MAX_PENDING_CALLS)
        except (ServiceError, ValueError) as error:  # ValueError: a chunk has the wrong size.
            raise OSError(f"cannot load a cache from {peer}: {error}") from None

    async def _open_snapshot(self, _peer: str, request: CacheLookup) -> _Description:
        if (entry := find_entry(self._manager, request)) is None:
            return _Description()
        version, token_ids = entry.version, entry.token_ids
        block_count = count_blocks(len(token_ids))
        size_bytes = self._manager.pool[:, :block_count].size
        if size_bytes > MAX_SNAPSHOT_BYTES or len(self._snapshots) >= _MAX_SNAPSHOT_COUNT:
            raise BusyError(f"the node has no room for a snapshot of {size_bytes} bytes")
        snapshot_id = random.getrandbits(63)
        self._snapshots[snapshot_id] = None
        try:
            blocks = await self._manager.read_blocks(entry, range(block_count), self._layers)
        except OSError as error:
            raise NotFoundError(f"the spilled cache is unusable: {error}") from None
        finally:
            del self._snapshots[snapshot_id]
        if entry.version != version:
            raise NotFoundError("the cache changed while it was read from disk")
        self._snapshots[snapshot_id] = blocks
        loop = asyncio.get_running_loop()
        loop.call_later(_SNAPSHOT_TTL_S, self._snapshots.pop, snapshot_id, None)
        return _Description(snapshot_id, token_ids.tobytes())

    async def _read_snapshot(self, _peer: str, request: _ReadRequest, _send: ItemCallback) -> bytes:
        if (blocks := self._snapshots.get(request.snapshot_id)) is None:
            raise NotFoundError(f"snapshot_id={request.snapshot_id} has expired")
        end_layer = request.first_layer + _LAYERS_PER_CALL
        if end_layer >= len(blocks):
            del self._snapshots[request.snapshot_id]
        return blocks[request.first_layer : end_layer].tobytes()
