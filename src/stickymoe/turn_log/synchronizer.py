"""Schedules the sync passes that catch a replica up and then keep it repaired."""

import asyncio
import itertools
import logging
import random
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field

from stickymoe.errors import UnavailableError
from stickymoe.tasks import contain_failure
from stickymoe.transport.rpc.methods import PeerUnavailableError
from stickymoe.turn_log.core.catch_up import sync_from_peer
from stickymoe.turn_log.core.mark_exchange import survey_nodes
from stickymoe.turn_log.core.messages import GetProgress, Progress
from stickymoe.turn_log.core.replica import Replica
from stickymoe.turn_log.job_pacer import JobPacer
from stickymoe.turn_log.node_environment import NodeEnvironment
from stickymoe.turn_log.replica_worker import ReplicaStatus, ReplicaWorker

logger = logging.getLogger(__name__)

# Every peer is compared within this time, which bounds the life of a copy that missed its purge.
MAX_REPAIR_CYCLE_S = 15.0
FIRST_RETRY_DELAY_S = 0.05
MAX_RETRY_DELAY_S = 2.0
SEED_NODE_COUNT = 4
# A starting node asks its peers for their marks, and this many others: its map may be stale.
SURVEYED_NODE_COUNT = 16
RECOVERY_HINT = (
    "some log shards may lack saved turns, because a quorum of their disks is empty, copied or "
    "old; return the disks on which they last voted if you can, and run `stickymoe recover`"
)


@dataclass
class _PendingSync:
    is_requested: bool = True
    retry_now: asyncio.Event = field(default_factory=asyncio.Event)


class Synchronizer:
    """Runs at most one pass per peer at a time, and retries it until it succeeds."""

    def __init__(
        self,
        environment: NodeEnvironment,
        worker: ReplicaWorker,
        list_other_nodes: Callable[[], Sequence[str]],
    ) -> None:
        self._survey_lock = asyncio.Lock()
        self._surveyed_incarnation = 0
        self._environment = environment
        self._timeouts = environment.timeouts
        self._worker = worker
        self._pacer = JobPacer(environment)
        self._list_other_nodes = list_other_nodes
        self._pending: dict[str, _PendingSync] = {}
        self._seen_incarnations: dict[str, int] = {}
        self._has_synced = False
        self._has_started_without_map = False

    @property
    def needs_recovery(self) -> bool:
        return self._worker.status.needs_recovery

    async def start(self) -> None:
        """Return once this node and each reachable peer have caught up from each other.

        Otherwise this node's crash just after start-up would block its peers' catch-up.
        Catch-up that takes longer than `sync_start_s` continues in the background.
        """
        deadline_s = asyncio.get_running_loop().time() + self._timeouts.sync_start_s
        first_status = self._worker.status
        with suppress(UnavailableError):
            await self._survey_nodes()
        if not self._worker.status.peers:
            with suppress(TimeoutError):  # These passes also copy the shards of the fetched map.
                await asyncio.wait_for(self._fetch_shard_map(), self._timeouts.sync_start_s)
        # The commit of a new cluster's map restarts the replica, and may precede this line.
        is_restarted = self._worker.status.incarnation != first_status.incarnation
        status = first_status if is_restarted else self._worker.status
        self._has_started_without_map = not status.shard_map.shards
        self._worker.on_status_change = self._handle_status_change
        self._request_all_syncs()
        self._environment.tasks.spawn_essential_task(self._repair_periodically())
        with suppress(TimeoutError):
            async with asyncio.timeout_at(deadline_s):
                await self._wait_for_peer_syncs()

    async def wait_for_first_syncs(self) -> None:
        """Complete a `start` that had no shard map. A new cluster gets one once all nodes run."""
        if not self._has_started_without_map:
            return
        with suppress(TimeoutError):
            async with asyncio.timeout(self._timeouts.sync_start_s):
                if all(await asyncio.gather(*map(self._is_reachable, self._list_other_nodes()))):
                    while not self._worker.status.shard_map.shards:
                        await asyncio.sleep(FIRST_RETRY_DELAY_S)
                await self._wait_for_peer_syncs()

    async def _is_reachable(self, node: str) -> bool:
        try:
            await self._environment.call(node, GetProgress())
        except UnavailableError as error:
            return not isinstance(error, PeerUnavailableError)
        return True

    async def _fetch_progress(self, node: str) -> Progress:
        """A new cluster's replica refuses until it has committed the map and compared its marks."""
        while True:
            try:
                return await self._environment.call(node, GetProgress())
            except UnavailableError as error:
                if isinstance(error, PeerUnavailableError) or not self._has_started_without_map:
                    raise
            await asyncio.sleep(FIRST_RETRY_DELAY_S)

    async def _wait_for_peer_syncs(self) -> None:
        peers = self._worker.status.peers
        if all(await asyncio.gather(*map(self._wait_for_mutual_sync, peers))):
            await self._wait_for_blocked_syncs({self._environment.name, *peers})

    def request_sync(self, peer: str) -> None:
        """Schedule a pass that starts after this call, if `peer` shares a shard with this node."""
        if peer in self._pending:
            self._pending[peer].is_requested = True
            self._pending[peer].retry_now.set()
        elif peer in self._worker.status.peers:
            self._pending[peer] = _PendingSync()
            self._environment.tasks.spawn_task(self._run_passes(peer))

    def handle_registration(self, peer: str, incarnation: int) -> None:
        """End all retry delays if `peer` has just started: other sources may have awaited it."""
        if self._seen_incarnations.get(peer) != incarnation:
            for sync in self._pending.values():
                sync.retry_now.set()
        self._seen_incarnations[peer] = incarnation

    def _sample_other_nodes(self, count: int) -> list[str]:
        nodes = [node for node in self._list_other_nodes() if node not in self._worker.status.peers]
        return random.sample(nodes, min(len(nodes), count))

    async def _survey_nodes(self) -> None:
        async with self._survey_lock:
            if (status := self._worker.status).incarnation != self._surveyed_incarnation:
                nodes = [*status.peers, *self._sample_other_nodes(SURVEYED_NODE_COUNT)]
                await survey_nodes(self._environment, nodes)
                self._surveyed_incarnation = status.incarnation

    def _request_all_syncs(self) -> None:
        for peer in self._worker.status.peers:
            self.request_sync(peer)

    def _handle_status_change(self, previous: ReplicaStatus) -> None:
        status = self._worker.status
        has_new_map = status.shard_map.version != previous.shard_map.version
        # The pass after catch-up copies the writes on which this replica abstained.
        has_caught_up = previous.catching_up_shards > 0 and status.catching_up_shards == 0
        has_new_damage = status.damaged_key_count > previous.damaged_key_count
        is_reopened = status.incarnation != previous.incarnation
        if has_new_map or has_caught_up or has_new_damage or is_reopened:
            self._request_all_syncs()
        if is_reopened and not (status.peers or status.is_frozen):
            self._environment.tasks.spawn_task(self._fetch_shard_map())
        if status.needs_recovery and not previous.needs_recovery:
            logger.error("turn log needs a recovery", extra={"reason": RECOVERY_HINT})
        if has_caught_up:
            logger.info("turn log caught up", extra={"map_version": status.shard_map.version})

    async def _wait_for_mutual_sync(self, peer: str) -> bool:
        """Return False at once if `peer` is unreachable."""
        name, delay_s = self._environment.name, FIRST_RETRY_DELAY_S
        with suppress(UnavailableError):
            while await self._needs_source(peer, name) or await self._needs_source(name, peer):
                await asyncio.sleep(delay_s)
                delay_s += FIRST_RETRY_DELAY_S
            return True
        return False

    async def _wait_for_blocked_syncs(self, nodes: set[str]) -> None:
        """Two starting peers catch up from each other only after this node's start."""

        async def wait_for_node(node: str) -> None:
            with suppress(UnavailableError):
                while nodes.intersection((await self._fetch_progress(node)).missing_sources):
                    await asyncio.sleep(FIRST_RETRY_DELAY_S)

        await asyncio.gather(*map(wait_for_node, nodes))

    async def _needs_source(self, node: str, source: str) -> bool:
        return source in (await self._fetch_progress(node)).unblocked_sources

    async def _run_passes(self, peer: str) -> None:
        sync, delay_s = self._pending[peer], FIRST_RETRY_DELAY_S
        try:
            while sync.is_requested and peer in self._worker.status.peers:
                sync.is_requested = False
                sync.retry_now.clear()
                error = await self._try_pass(peer)
                self._has_synced |= error is None
                is_awaited = await self._request_awaited_syncs(peer)
                if error is None and not is_awaited:
                    continue
                if error is not None and delay_s < MAX_RETRY_DELAY_S <= 2 * delay_s:
                    logger.warning("turn log sync fails", extra={"peer": peer, "reason": error})
                sync.is_requested = True
                with suppress(TimeoutError):
                    async with asyncio.timeout(delay_s):
                        await sync.retry_now.wait()
                delay_s = min(2 * delay_s, MAX_RETRY_DELAY_S)
        finally:
            del self._pending[peer]

    async def _request_awaited_syncs(self, peer: str) -> bool:
        """Return whether `peer` is still awaited. A pass can void earlier ones with other peers."""
        awaited_peers = [peer]
        with suppress(UnavailableError):
            awaited_peers = await self._worker.run_job(Replica.list_awaited_peers)
        for other in set(awaited_peers).difference(self._pending):
            self.request_sync(other)
        return peer in awaited_peers

    async def _try_pass(self, peer: str) -> str | None:
        """Return the error message of a failed pass."""
        async with contain_failure("sync turn log", backoff_s=0):
            try:
                await self._survey_nodes()
                await sync_from_peer(self._environment, peer, self._pacer.run_job)
            except UnavailableError as error:
                return error.message
            return None
        return "the pass raised an unexpected error"

    def _may_miss_maps(self) -> bool:
        """A node without shards has no peers, and those of an old disk may all be gone."""
        peers = set(self._worker.status.peers)
        return not (peers and self._has_synced and peers.issubset(self._list_other_nodes()))

    async def _fetch_shard_map(self) -> None:
        """Follow the map of random nodes. Each peer has its own passes."""
        await asyncio.gather(*map(self._try_pass, self._sample_other_nodes(SEED_NODE_COUNT)))

    async def _repair_periodically(self) -> None:
        """Compare digests with one peer at a time."""
        for round_index in itertools.count():
            peer_count = len(self._worker.status.peers) or 1
            await asyncio.sleep(
                min(self._timeouts.sync_interval_s, MAX_REPAIR_CYCLE_S / peer_count)
            )
            if peers := self._worker.status.peers:
                self.request_sync(peers[round_index % len(peers)])
            if self._may_miss_maps():
                await self._fetch_shard_map()
