"""Assembles a node's dialogue components, and runs their background tasks."""

import asyncio
import contextlib
from collections.abc import Callable

from stickymoe.dialogues.balancing.balancer import HomeBalancer
from stickymoe.dialogues.balancing.home_hints import HomeHints
from stickymoe.dialogues.entry.health import describe_outage
from stickymoe.dialogues.entry.home_resolver import HomeResolver
from stickymoe.dialogues.entry.node_handlers import NodeHandlers
from stickymoe.dialogues.entry.shedding import NodeCondition, TurnShedder
from stickymoe.dialogues.entry.turn_server import TurnServer
from stickymoe.dialogues.erasure.deletion import CachePurger, DialogueDeleter
from stickymoe.dialogues.erasure.retention import RetentionSweeper
from stickymoe.dialogues.home.cache_copies import CacheCopier, CopyCosts, LocalCaches
from stickymoe.dialogues.home.checkpoints import CheckpointIndex
from stickymoe.dialogues.home.copy_names import CopyNames
from stickymoe.dialogues.home.hints import ConversationHints
from stickymoe.dialogues.home.lifecycle import Home
from stickymoe.dialogues.home.standby import StandbyCaches
from stickymoe.dialogues.home.turn_finder import RunningTurnFinder
from stickymoe.dialogues.keys import (
    DialogueKey,
)
from stickymoe.dialogues.migration.cache_recovery import CacheRecovery
from stickymoe.dialogues.migration.drain import Drainer
from stickymoe.dialogues.migration.mirror_switch import MirrorSwitch
from stickymoe.dialogues.storage.backup_service import BackupService
from stickymoe.dialogues.storage.cluster_clock import ClusterClock
from stickymoe.dialogues.storage.index_rebuild import IndexRebuilder
from stickymoe.dialogues.storage.records import HistoryCodec
from stickymoe.engine.interface import InferenceEngine
from stickymoe.errors import UnavailableError
from stickymoe.model.registry import Model
from stickymoe.placement.planning.forecast import Forecast
from stickymoe.tasks import TaskSet
from stickymoe.transport.membership.service import Membership
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.service import TurnLog
from stickymoe.turn_log.watch_client import WatchClient


class DialogueLayer:
    """Registers RPC handlers, so construct it before `transport.start()`."""

    def __init__(
        self,
        model: Model,
        transport: Transport,
        membership: Membership,
        turn_log: TurnLog,
        engine: InferenceEngine,
        get_forecast: Callable[[], Forecast | None],
        copier: CacheCopier,
        caches: LocalCaches,
        read_local_clock: Callable[[], float],
    ) -> None:
        config = transport.config
        self._node_name = config.name
        self._membership = membership
        self._turn_log = turn_log
        self._engine = engine
        codec = HistoryCodec(model, config.topology.max_context_tokens, config.first_model or None)
        checkpoints = CheckpointIndex(engine, caches)
        costs = CopyCosts(config, model.config)
        self.balancer = HomeBalancer(
            config,
            model.config.kv_bytes_per_token,
            membership,
            engine,
            get_forecast,
            checkpoints.get_placement,
            costs.can_mirror_between,
        )
        self._tasks = tasks = TaskSet()
        copy_names = CopyNames(transport, checkpoints, caches)
        standby = StandbyCaches(config, self.balancer, caches, copier, copy_names, costs, tasks)
        self.clock = clock = ClusterClock(transport, membership, read_local_clock)
        self.home = Home(
            config,
            codec,
            engine,
            caches,
            turn_log,
            self.balancer,
            standby,
            ConversationHints(transport, membership, turn_log),
            checkpoints,
            clock,
            transport.timeouts.dialogues,
            tasks,
        )
        copy_names.on_renamed = self.home.release
        self.home.user_index.connect_peers(transport, membership)
        watches = WatchClient(
            transport,
            membership,
            turn_log.get_shard_map_for_watches,
            lambda key: self.home.purge(DialogueKey(key)),
        )
        self.purger = CachePurger(self.home, caches, watches, turn_log)
        self._recovery = CacheRecovery(config.name, self.home, self.balancer, caches)
        self.shedder = TurnShedder(config.name, self.get_condition)
        membership.subscribe_liveness(lambda *_: self.shedder.shed_turns_if_slow())
        self._hints = HomeHints(transport)
        self._switch = MirrorSwitch(self.home, self.balancer, caches, copier, costs, transport)
        self.finder = finder = RunningTurnFinder(self.home, transport, membership)
        self._resolver = HomeResolver(transport, self.home, self.balancer, self._hints, turn_log)
        self._turn_server = TurnServer(
            self.balancer, self._hints, self._switch, self.shedder, finder, turn_log, transport
        )
        self._deleter = DialogueDeleter(self.home, finder, transport)
        self.retention = RetentionSweeper(turn_log, clock, transport)
        self._rebuilder = IndexRebuilder(config.name, turn_log, self.home.user_index.add_dialogue)
        self.backups = BackupService(
            model, turn_log, self.home.user_index, config.first_model or None
        )
        self.entry_handlers = NodeHandlers(
            self.home,
            self.balancer,
            self._resolver,
            self._turn_server,
            self._deleter,
            self._rebuilder,
        ).table
        self.drainer = Drainer(
            self.home,
            self.balancer,
            engine,
            caches,
            transport,
            turn_log,
            copier,
            costs,
            standby,
            self._hints,
        )

    async def run_background_tasks(self) -> None:
        async with contextlib.AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
            stack.push_async_callback(self._tasks.cancel_tasks)
            tasks.create_task(self.balancer.publish_periodically())
            tasks.create_task(self._recovery.classify_caches())
            tasks.create_task(self._hints.share_periodically())
            tasks.create_task(self.clock.sample_periodically())
            tasks.create_task(self.retention.sweep_periodically())
            tasks.create_task(self._turn_log.expire_tombstones(self.clock.fetch_confirmed_time))
            tasks.create_task(self._rebuilder.rebuild_after_recoveries())
            tasks.create_task(self.drainer.move_dialogues_while_draining())
            tasks.create_task(self.drainer.move_dialogues_while_saturated())

    def get_condition(self) -> NodeCondition:
        membership = self._membership
        return NodeCondition(
            self._turn_log.is_fenced,
            membership.is_slow(self._node_name),
            membership.is_saturated,
            membership.timer_error_s if membership.is_saturated else 0.0,
        )

    def describe_outage(self) -> str | None:
        if self._engine.get_load().is_hung:
            return "has a worker thread that has hung"
        return describe_outage(self._turn_log, self.balancer)

    def raise_if_unable_to_serve(self) -> None:
        """Raise UnavailableError unless a load balancer should send this node turns."""
        self.shedder.raise_if_shedding()
        if (outage := self.describe_outage()) is not None:
            raise UnavailableError(f"this node {outage}")
        if self.balancer.report.is_draining:
            raise UnavailableError("this node is draining")
        if self._membership.is_degraded:
            raise UnavailableError("this node is short of CPU time, and most of its peers are not")

    def get_turn_counts(self) -> dict[str, int]:
        return {**self._resolver.counters, **self._switch.counters, **self.drainer.counters}

    def get_status(self) -> dict[str, object]:
        return {
            "running_turns": self.home.running_turn_count,
            "active_dialogues": self.balancer.committed_load.dialogue_count,
            "active_context_tokens": self.balancer.committed_load.context_tokens,
            "turn_counts": self.get_turn_counts(),
            "outage": self.describe_outage(),
            "drain": self.drainer.get_status(),
        }
