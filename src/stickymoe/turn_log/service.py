"""`TurnLog` and its views, the interface that the rest of a node uses."""

import asyncio
import random
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from functools import partial

from msgspec.structs import replace

from stickymoe.config.cluster_file import expand_names
from stickymoe.config.node_config import NodeConfig
from stickymoe.errors import UnavailableError, UsageError
from stickymoe.transport.membership.service import Membership
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.abstentions import Abstentions
from stickymoe.turn_log.core.key_listing import list_shard_keys
from stickymoe.turn_log.core.key_pages import KeyPage, list_key_page
from stickymoe.turn_log.core.messages import (
    ExchangeMaps,
)
from stickymoe.turn_log.core.reconfiguration import (
    REBALANCE_STEP_TIMEOUT_S,
    RebalanceGoal,
    RebalanceStatus,
    advance_shard_map,
    read_shard_map,
)
from stickymoe.turn_log.core.records import Head
from stickymoe.turn_log.core.replica import Replica
from stickymoe.turn_log.core.shard_map import (
    SHARD_MAP_KEY,
    UNKNOWN_SHARD_MAP,
    ShardMap,
)
from stickymoe.turn_log.core.shard_planner import create_shard_map
from stickymoe.turn_log.dialogue_log import (
    REVOCATION_PREFIX,
    DialogueLog,
    HistoryToken,
    is_revocation,
)
from stickymoe.turn_log.disk_space import DiskSpaceSurvey
from stickymoe.turn_log.healer import Healer
from stickymoe.turn_log.home_lookup import find_home
from stickymoe.turn_log.log_file import LogFile
from stickymoe.turn_log.log_identity import LogIdentity, read_authority_id
from stickymoe.turn_log.moved_shards import MovedShardEraser, RecentPurges
from stickymoe.turn_log.node_environment import NodeEnvironment
from stickymoe.turn_log.quarantine_eraser import QuarantineEraser
from stickymoe.turn_log.recovery_service import RecoveryService, get_locations
from stickymoe.turn_log.replica_worker import ReplicaWorker
from stickymoe.turn_log.request_server import RequestServer
from stickymoe.turn_log.scrubber import Scrubber
from stickymoe.turn_log.shared_proposer import (
    ProposerPool,
)
from stickymoe.turn_log.statistics import LogStatistics
from stickymoe.turn_log.synchronizer import SEED_NODE_COUNT, Synchronizer
from stickymoe.turn_log.tombstone_expirer import TombstoneExpirer
from stickymoe.turn_log.tombstone_sweeper import TombstoneSweeper
from stickymoe.turn_log.watch_server import WatchServer

__all__ = ["DialogueLog", "HistoryToken", "TurnLog"]

HINT_TIMEOUT_MARGIN_S = 0.025
HINT_FALLBACK_TIMEOUT_S = 0.5
SCAN_PAGE_INTERVAL_S = 0.02
SCAN_ROW_COUNT = 1024
PEER_MAP_INTERVAL_S = 5.0
SECONDS_PER_DAY = 86_400


class TurnLog:
    """A node's replica of its shards, and its client of all shards.

    Without a stored shard map, it computes version 0 from `config.nodes`, or with `is_joining`
    gets the map from a peer or from a recovery.
    """

    def __init__(
        self,
        config: NodeConfig,
        transport: Transport,
        membership: Membership,
        *,
        is_joining: bool = False,
    ) -> None:
        def create_initial_map() -> ShardMap:
            if is_joining:
                return UNKNOWN_SHARD_MAP
            topology = config.topology
            return create_shard_map(
                get_locations(config), topology.log_shards, topology.get_log_replicas()
            )

        self._transport = transport
        self._membership = membership
        self._peer_shard_map = UNKNOWN_SHARD_MAP
        identity = LogIdentity(read_authority_id(config.ca_file), config.name)
        self._log_file = LogFile(config.data_dir, identity, create_initial_map)
        timeouts = transport.timeouts.log
        self._worker = ReplicaWorker(config.name, self._log_file, timeouts, config.address.site)
        self._environment = NodeEnvironment(config.name, transport, membership, self._worker)
        self.recovery = RecoveryService(transport, self._worker, self._log_file)
        self.abstentions = Abstentions(membership, self._worker, timeouts)
        self._healer = Healer(
            self._environment,
            membership,
            self.abstentions,
            DiskSpaceSurvey(transport, self._worker),
            get_locations(config),
            config.topology.replace_after_s,
        )
        lifetime_s = config.topology.tombstone_days * SECONDS_PER_DAY
        self._expirer = TombstoneExpirer(self._environment, membership, lifetime_s)
        self._proposers = ProposerPool(self._environment)
        self._synchronizer = Synchronizer(self._environment, self._worker, self._list_other_nodes)
        self._scrubber = Scrubber(self._environment, self._worker, self._log_file)
        self._watch_server = WatchServer(
            transport, membership, self._worker.find_purged_keys, self._environment.tasks
        )
        recent_purges = RecentPurges(transport)
        self._eraser = MovedShardEraser(self._environment, transport)
        self._quarantine_eraser = QuarantineEraser(self._environment, self._worker, self._log_file)

        def publish_purges(keys: set[str]) -> None:
            self._quarantine_eraser.add_purged_keys(keys)
            recent_purges.add_keys(keys)
            self._watch_server.notify_watchers(keys)

        self._worker.on_purge = publish_purges
        self._server = RequestServer(
            transport, self._environment, self._worker, self._synchronizer, self.abstentions
        )

    @property
    def catching_up_shards(self) -> int:
        """Includes shards with damaged entries. A node without the shard map counts every shard."""
        status = self._worker.status
        shard_count = self._transport.config.topology.log_shards
        is_active = status.shard_map.shards and not status.is_frozen
        return status.catching_up_shards if is_active else shard_count

    @property
    def is_fenced(self) -> bool:
        """Whether another process has taken over this node's name."""
        return self._worker.status.is_fenced

    @property
    def shard_map(self) -> ShardMap:
        return self._environment.shard_map

    def get_shard_map_for_watches(self) -> ShardMap:
        """Return a peer's map while the log opens, which can take minutes."""
        return self.shard_map if self.shard_map.shards else self._peer_shard_map

    async def start(self) -> None:
        """Open the file and catch up from the reachable peers, without waiting for the others."""
        tasks = self._environment.tasks
        tasks.spawn_essential_task(self.abstentions.publish_periodically())
        tasks.spawn_task(self._fetch_peer_maps_until_open())
        try:
            await self._worker.run_job(lambda _replica: None)
        except UnavailableError as error:
            raise UsageError(f"cannot open {self._log_file.path}: {error}") from None
        self._membership.subscribe_liveness(self._handle_liveness_change)
        tasks.spawn_essential_task(self.recovery.commit_periodically())
        tasks.spawn_essential_task(self._healer.heal_periodically())
        tasks.spawn_essential_task(self._eraser.erase_periodically())
        tasks.spawn_essential_task(self._quarantine_eraser.erase_periodically())
        tasks.spawn_essential_task(self._expirer.erase_periodically())
        tasks.spawn_essential_task(TombstoneSweeper(self._environment).sweep_periodically())
        await asyncio.gather(self._synchronizer.start(), self._scrubber.start())

    async def wait_for_first_syncs(self) -> None:
        """Call this after `start`, while `recovery` can create a new cluster's shard map."""
        await self._synchronizer.wait_for_first_syncs()

    async def close(self) -> None:
        await self._scrubber.close()
        await self._worker.close()
        await self._environment.tasks.cancel_tasks()

    def get_statistics(self) -> LogStatistics:
        statistics, shard_map = self._worker.get_statistics(self.catching_up_shards), self.shard_map
        return replace(
            statistics,
            has_residue=statistics.has_residue or self._eraser.has_moved_shards,
            needs_recovery=self._synchronizer.needs_recovery,
            moving_shards=shard_map.count_moving_shards(),
            target_nodes=list(shard_map.target_nodes),
            healing_error=self._healer.refusal,
            is_expiry_blocked=self._expirer.is_blocked,
        )

    def get_recovery_version(self) -> int:
        """Return the timeline if it began with a recovery, or 0."""
        return self._environment.shard_map.get_recovery_version()

    @property
    def absence_count(self) -> int:
        """Grows when this node returns too late to learn of every deletion."""
        return self._worker.absence_count

    async def expire_tombstones(self, fetch_time: Callable[[], Awaitable[float]]) -> None:
        """Runs until cancelled. `fetch_time` returns a Unix time that is not in the future."""
        await self._expirer.advance_periodically(fetch_time)

    async def confirm_first_period(self, first_period: int) -> bool:
        """Return whether a quorum shows that no tombstone of `first_period` has expired."""
        shard_map, proposer = await read_shard_map(self._environment)
        return proposer is not None and shard_map.first_period == first_period

    async def list_keys(self, shard: int) -> set[str]:
        """Return at least the keys of `shard` that have payloads. Raises UnavailableError."""
        keys = await list_shard_keys(self._environment, shard)
        return {key for key in keys if not key.startswith(SHARD_MAP_KEY)}

    async def list_key_page(self, shard: int, after_key: str | None) -> KeyPage:
        """Also lists tombstones and reserved keys. Raises UnavailableError."""
        return await list_key_page(self._environment, shard, after_key)

    def open_dialogue(self, key: str) -> DialogueLog:
        """Return an empty view of the log named `key`, without any I/O."""
        if not key or key.startswith(SHARD_MAP_KEY):
            raise ValueError(f"key={key!r} is reserved")
        return DialogueLog(self._proposers.open_proposer(key), self._environment)

    async def scan_last_payloads(self) -> AsyncIterator[tuple[str, bytes]]:
        """Yield each local dialogue with its last payload, which may be stale or undecided.

        An empty payload is the tombstone of an interrupted deletion, which a read completes.
        """
        after_id, start_s = 0, time.monotonic()
        while page := await self._worker.list_last_entries(after_id):
            after_id, page_s = page[-1][0], time.monotonic() - start_s
            for _, key, entries in page:
                if entries and not (key.startswith(SHARD_MAP_KEY) or is_revocation(entries[-1])):
                    yield key, entries[-1].payload
            await asyncio.sleep(min(SCAN_PAGE_INTERVAL_S, page_s))
            start_s = time.monotonic()

    async def scan_unused_keys(self, before_s: float) -> AsyncIterator[str]:
        """Yield the local keys without payloads whose last promise precedes that Unix time."""

        def read_page(after_id: int, _replica: Replica) -> tuple[dict[str, Head], int | None]:
            return self._worker.store.list_unused_heads(after_id, SCAN_ROW_COUNT, REVOCATION_PREFIX)

        after_id: int | None = 0
        while after_id is not None:
            heads, after_id = await self._worker.run_job(partial(read_page, after_id))
            for key, head in heads.items():
                if head.promised.time_s < before_s:
                    yield key
            await asyncio.sleep(SCAN_PAGE_INTERVAL_S)

    async def find_home(self, key: str) -> str | None:
        """Return the nearest replica's home hint, which may be stale. Never raises."""
        return await find_home(
            self._environment, key, HINT_TIMEOUT_MARGIN_S, HINT_FALLBACK_TIMEOUT_S
        )

    async def rebalance_shards(
        self,
        retiring_sites: Collection[str] = (),
        lost_sites: Collection[str] = (),
    ) -> RebalanceStatus:
        """Take one step toward an even spread of the shards over the other configured sites.

        Repeat the call, at any node, until the status is complete. `retiring_sites` must run
        until then; `lost_sites` need not. Both may also name single nodes.
        Raises UsageError for an impossible goal.
        """
        configured = get_locations(self._transport.config)
        known = self.shard_map.locations | configured
        sites = {node: location.site for node, location in known.items()}
        retiring, lost = expand_names(retiring_sites, sites), expand_names(lost_sites, sites)
        targets = {node: known[node] for node in configured.keys() - retiring - lost}
        goal = RebalanceGoal(targets, retiring, lost)
        try:
            async with asyncio.timeout(REBALANCE_STEP_TIMEOUT_S):
                return await advance_shard_map(self._environment, goal)
        except (UnavailableError, TimeoutError):
            shard_map = self.shard_map
            waiting_for = list(shard_map.get_members(shard_map.log_key))
            return RebalanceStatus(
                False,
                shard_map.version,
                shard_map.count_moving_shards(),
                waiting_for,
                has_quorum=False,
            )

    async def _fetch_peer_maps_until_open(self) -> None:
        await asyncio.sleep(PEER_MAP_INTERVAL_S)
        while not self.shard_map.shards:
            nodes = list(filter(self._membership.is_alive, self._list_other_nodes()))
            seeds = random.sample(nodes, min(len(nodes), SEED_NODE_COUNT))
            requests = dict.fromkeys(seeds, ExchangeMaps(UNKNOWN_SHARD_MAP))
            maps = await self._environment.broadcast(requests, lambda _: False)
            self._peer_shard_map = max([self._peer_shard_map, *maps], key=lambda item: item.version)
            await asyncio.sleep(PEER_MAP_INTERVAL_S)

    def _list_other_nodes(self) -> list[str]:
        config = self._transport.config
        return [node.name for node in config.nodes if node.name != config.name]

    def _handle_liveness_change(self, node: str, is_alive: bool) -> None:
        if is_alive:
            self._synchronizer.request_sync(node)
