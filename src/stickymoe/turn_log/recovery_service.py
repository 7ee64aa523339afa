"""Recoveries on a real node: as a participant, as the coordinator, and for a new cluster."""

import asyncio
import logging
import random
import secrets
import time
from collections.abc import Awaitable, Callable, Collection, Iterable
from contextlib import suppress
from functools import partial
from typing import Any, cast

from stickymoe.config.node_config import NodeConfig
from stickymoe.errors import ServiceError, UnavailableError, UsageError
from stickymoe.transport.rpc.methods import Method, PeerUnavailableError
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.core.messages import ResponseT
from stickymoe.turn_log.core.recovery import messages
from stickymoe.turn_log.core.recovery.coordinator import Recovery, RecoveryGoal
from stickymoe.turn_log.core.recovery.inventory import Inventory
from stickymoe.turn_log.core.recovery.participant import handle_request
from stickymoe.turn_log.core.recovery.segments import ResultT, SilentNodeError
from stickymoe.turn_log.core.shard_map import Location
from stickymoe.turn_log.core.store import Store
from stickymoe.turn_log.data_directory import ORIGINAL_FILE_PREFIX, UNREADABLE_FILE_PREFIX
from stickymoe.turn_log.log_file import LogFile
from stickymoe.turn_log.replica_worker import ReplicaWorker

logger = logging.getLogger(__name__)

COMMIT_POLL_INTERVAL_S = 2.0
SALVAGE_TIMEOUT_S = 600.0
POLLED_NODE_COUNT = 4

_METHODS: dict[type[Any], Method[Any, Any]] = {
    request_type: Method(
        f"turn_log.recovery.{request_type.__name__}", request_type, response_type, is_bulk=True
    )
    for request_type, response_type in messages.RESPONSE_TYPES.items()
}
GET_TIMELINE: Method[None, int] = Method("turn_log.recovery.get_timeline", type(None), int)


def get_locations(config: NodeConfig) -> dict[str, Location]:
    topology = config.topology
    return {
        node.name: Location(node.site, topology.get_site(node.site).zone) for node in config.nodes
    }


class NodeDisk:
    """Implements core.recovery.participant.Disk, on the storage thread."""

    def __init__(self, worker: ReplicaWorker, log_file: LogFile) -> None:
        self._worker = worker
        self._log_file = log_file
        self.list_quarantined = log_file.list_quarantined
        self.open_quarantined = log_file.open_quarantined
        self.delete_quarantined = log_file.delete_quarantined
        self.quarantine_store = worker.quarantine_store
        self.restart_replica = worker.restart_replica

    @property
    def store(self) -> Store:
        return self._worker.store

    def list_unread_files(self) -> list[str]:
        names = self._log_file.list_files(UNREADABLE_FILE_PREFIX)
        is_upgraded = self.store.shard_map.shards or self.list_quarantined()
        return names + ([] if is_upgraded else self._log_file.list_files(ORIGINAL_FILE_PREFIX))


class RecoveryService:
    """Implements core.recovery.segments.RecoveryEnvironment."""

    def __init__(self, transport: Transport, worker: ReplicaWorker, log_file: LogFile) -> None:
        self._transport = transport
        self._timeouts = transport.timeouts.log
        self._name = transport.config.name
        self._worker = worker
        self._log_file = log_file
        self._disk = NodeDisk(worker, log_file)
        transport.register(GET_TIMELINE, self._serve_timeline)
        for method in _METHODS.values():
            transport.register(method, self._serve_request)

    def create_recovery(
        self,
        lost_names: Collection[str] = (),
        excluded_labels: Collection[str] = (),
        accept_conflicts: bool = False,
        accept_data_loss: bool = False,
        is_needed: Callable[[Inventory], bool] = lambda _inventory: True,
    ) -> Recovery:
        """`lost_names` are those of sites or nodes."""
        config = self._transport.config
        targets = {
            node: location
            for node, location in get_locations(config).items()
            if node not in lost_names and location.site not in lost_names
        }
        goal = RecoveryGoal(
            targets,
            time.time_ns() // 1000,
            secrets.randbits(62) + 1,
            excluded_labels,
            accept_conflicts,
            accept_data_loss,
            config.topology.log_shards,
            config.topology.log_replicas,
            config.topology.get_log_replicas(),
            is_needed,
        )
        return Recovery(self, goal)

    async def create_first_timeline(self) -> None:
        """Return once this node has a map. Only the first node creates one, on empty disks.

        A node that does not answer may hold the cluster's data, so every node must answer.
        """
        names = sorted(node.name for node in self._transport.config.nodes)
        while self._name == names[0] and not self._worker.status.shard_map.shards:
            with suppress(UnavailableError, UsageError):
                for name in names:
                    if await self._fetch_timeline(name) != 0:
                        break
                else:
                    recovery = self.create_recovery(is_needed=lambda inventory: inventory.is_empty)
                    await recovery.run_phases()
            await asyncio.sleep(self._timeouts.recovery_poll_interval_s)

    async def commit_periodically(self) -> None:
        """A peer's timeline proves that every node was verified, if the coordinator has failed."""
        names = [node.name for node in self._transport.config.nodes]
        while True:
            await asyncio.sleep(COMMIT_POLL_INTERVAL_S)
            if self._worker.status.is_frozen:
                with suppress(UnavailableError):
                    metadata = await self._worker.run_job(lambda replica: replica.store.metadata)
                    peers = random.sample(names, min(len(names), POLLED_NODE_COUNT))
                    timelines = await self.gather(map(self._fetch_timeline, peers))
                    if metadata.is_verified() and metadata.attempt in timelines:
                        await self.call(self._name, messages.Commit(metadata.attempt))

    async def finish_upgrade(self) -> None:
        """Delete the originals that a recovery has merged whole. Raises UsageError for others."""
        worker, status = self._worker, self._worker.status
        if status.is_frozen or status.catching_up_shards or not status.shard_map.shards:
            raise UsageError(f"node {self._name} has not caught up; see `stickymoe status`")
        digests = await worker.run_job(lambda replica: replica.store.metadata.original_digests)
        kept_names = await asyncio.to_thread(self._log_file.delete_originals, digests)
        await worker.run_between_batches(worker.measure_disk)
        if kept_names:
            raise UsageError(
                f"no recovery has merged all of {', '.join(kept_names)}, which may hold the only "
                "copy of some turns; move or delete the file once the dialogues are complete"
            )

    async def _fetch_timeline(self, node: str) -> int | None:
        with suppress(ServiceError):
            return await self._transport.call(node, GET_TIMELINE, None, self._timeouts.call_s)
        return None

    async def _serve_timeline(self, _peer: str, _request: None) -> int:
        return self._worker.status.shard_map.timeline

    async def _serve_request(self, _peer: str, request: messages.RecoveryRequest[Any]) -> Any:
        run_request = partial(handle_request, self._name, self._disk, request)
        if isinstance(request, messages.WriteLogs):  # These share their commits.
            return await self._worker.run_job(lambda _replica: run_request())
        if isinstance(request, messages.ListFiles):
            await self._wait_for_salvage()
        return await self._worker.run_between_batches(run_request)

    async def _wait_for_salvage(self) -> None:
        """A damaged head would fail the comparison. A frozen file is salvaged without delay."""
        with suppress(TimeoutError):
            async with asyncio.timeout(SALVAGE_TIMEOUT_S):
                while self._worker.status.is_frozen and self._worker.status.is_damaged:
                    await asyncio.sleep(self._timeouts.recovery_poll_interval_s)

    async def call(self, node: str, request: messages.RecoveryRequest[ResponseT]) -> ResponseT:
        try:
            if node == self._name:
                return cast(ResponseT, await self._serve_request(node, request))
            return await self._call_peer(node, request)
        except ServiceError as error:
            is_silent = isinstance(error, PeerUnavailableError)
            error_type = SilentNodeError if is_silent else UnavailableError
            raise error_type(f"node {node} failed: {error.message}") from None

    async def _call_peer(
        self, node: str, request: messages.RecoveryRequest[ResponseT]
    ) -> ResponseT:
        """Repeat `request` after a lost connection. `ListFiles` reports a node that is down."""
        method: Method[Any, ResponseT] = _METHODS[type(request)]
        deadline_s = None
        while True:
            try:
                return await self._transport.call_stream(node, method, request, lambda _item: None)
            except PeerUnavailableError:
                deadline_s = deadline_s or time.monotonic() + self._timeouts.recovery_reconnect_s
                if isinstance(request, messages.ListFiles) or time.monotonic() > deadline_s:
                    raise
            await asyncio.sleep(self._timeouts.recovery_poll_interval_s)

    async def gather(self, awaitables: Iterable[Awaitable[ResultT]]) -> list[ResultT]:
        tasks = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
        try:
            return await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
