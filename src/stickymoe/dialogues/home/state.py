"""What a node holds of the dialogues that it is the home of, and how it gives them up."""

import asyncio
import contextlib

from stickymoe.config.node_config import NodeConfig
from stickymoe.dialogues.balancing.balancer import HomeBalancer
from stickymoe.dialogues.balancing.committed_load import ACTIVE_WINDOW_S
from stickymoe.dialogues.home.cache_copies import LocalCaches
from stickymoe.dialogues.home.checkpoints import CheckpointIndex
from stickymoe.dialogues.home.hints import ConversationHints
from stickymoe.dialogues.home.running_turn import RunningTurn
from stickymoe.dialogues.keys import (
    DialogueKey,
    parse_dialogue_keys,
)
from stickymoe.dialogues.storage.cluster_clock import ClusterClock
from stickymoe.dialogues.storage.records import count_context_tokens, decode_record
from stickymoe.engine.interface import InferenceEngine
from stickymoe.errors import (
    NotFoundError,
    UnavailableError,
)
from stickymoe.lru import LruCache
from stickymoe.timeouts import DialogueTimeouts
from stickymoe.turn_log.service import DialogueLog, TurnLog

# About 1,000 dialogues of the standard workload. An evicted view costs one more quorum read.
VIEW_CACHE_BYTES_PER_CORE = 24 << 20
VIEW_OVERHEAD_BYTES = 4096
CACHED_TOKEN_BYTES = 2
# At shutdown, lets the last outcomes reach their entry nodes before the transport closes.
RELAY_DELIVERY_TIME_S = 0.1
DELETED_DIALOGUE = "the dialogue was deleted"


class HomeState:
    """Each dialogue's view of the log, its running turn, its cache and its committed load."""

    def __init__(
        self,
        config: NodeConfig,
        engine: InferenceEngine,
        caches: LocalCaches,
        turn_log: TurnLog,
        balancer: HomeBalancer,
        hints: ConversationHints,
        checkpoints: CheckpointIndex,
        clock: ClusterClock,
        timeouts: DialogueTimeouts,
    ) -> None:
        self.checkpoints = checkpoints
        self.hints = hints
        self.timeouts = timeouts
        self._node_name = config.name
        self._engine = engine
        self._caches = caches
        self._turn_log = turn_log
        self._balancer = balancer
        self._clock = clock
        self._views = LruCache[DialogueLog](VIEW_CACHE_BYTES_PER_CORE * config.site.cores_per_node)
        self._running: dict[DialogueKey, RunningTurn] = {}
        self._is_stopping = False

    @property
    def running_turn_count(self) -> int:
        return len(self._running)

    def list_dialogues(self) -> list[DialogueKey]:
        """Return the keys that have a primary cache or a view here, most recently used first."""
        names = self._caches.list_primary_keys() + self._views.list_keys()
        return parse_dialogue_keys(dict.fromkeys(names))

    def is_home_of(self, key: DialogueKey) -> bool:
        return key in self._running or self._views.get(key) is not None

    def has_running_turn(self, key: DialogueKey) -> bool:
        return key in self._running

    def get_running_turn(self, key: DialogueKey) -> RunningTurn | None:
        return self._running.get(key)

    def open_view(self, key: DialogueKey) -> DialogueLog:
        return self._views.get(key) or self._turn_log.open_dialogue(key)

    def get_retained_view(self, key: DialogueKey) -> DialogueLog | None:
        return self._views.get(key)

    async def wait_for_turn(self, key: DialogueKey) -> None:
        """Wait until the dialogue's running turn, if any, has an outcome."""
        if (turn := self._running.get(key)) is not None:
            await asyncio.wait([turn.outcome])

    async def finish_or_move_turn(self, key: DialogueKey) -> bool:
        """Like `wait_for_turn`, but sends a long turn to another node. Returns whether it did."""
        turn = self._running.get(key)
        while turn is not None and not turn.outcome.done():
            await asyncio.wait([turn.outcome], timeout=self.timeouts.move_delay_s)
            if self._balancer.has_admitting_node({self._node_name}) and turn.redirect_clients():
                return True
        return False

    def register_idle_dialogue(self, key: DialogueKey, view: DialogueLog) -> None:
        """Date a recovered or adopted dialogue by its last saved turn: it may have ended."""
        finished_at_s = decode_record(view.payloads[-1]).finished_at_s
        idle_s = max(0.0, self._clock.get_time() - finished_at_s)
        self._caches.set_standby(key, False)
        self._caches.mark_used(key, idle_s)
        self.hints.announce_home(self.add_checkpoint(key, view))
        if idle_s < ACTIVE_WINDOW_S:
            self._retain_view(key, view, idle_s)

    def add_checkpoint(self, key: DialogueKey, view: DialogueLog) -> str:
        """Let requests that resend the saved history find the cache `key`. Returns its digest."""
        payloads = view.payloads
        origin = decode_record(payloads[-1]).origin
        history = self.checkpoints.get_history_hash(key).add_payloads(payloads)
        digest = history.compute_digest(key, origin)
        if self._caches.count_tokens(key):
            placement = history.compute_placement(key, origin) if origin.request_id else None
            self.checkpoints.add_checkpoint(key, digest, history, placement)
        return digest

    def release(self, key: DialogueKey, keeps_standby_copy: bool = False) -> None:
        """Drop this node's state for a dialogue that is deleted or homed elsewhere."""
        self._drop_view(key)
        is_standby = self._caches.count_tokens(key) > 0 and not self._caches.has_primary_cache(key)
        if not (is_standby and keeps_standby_copy):
            self._engine.drop_cache(key)
            self.checkpoints.remove_cache(key)

    def release_to_mirror(self, key: DialogueKey) -> None:
        """Like `release`, but the cache stays as the mirror of its former mirror."""
        self._caches.set_standby(key, True)
        self.release(key, keeps_standby_copy=True)

    def discard_paused_turn(self, key: DialogueKey) -> None:
        """Drop the tokens and KV of an aborted turn, with the rest of the dialogue's cache."""
        if key not in self._running:
            self._engine.drop_cache(key)

    def purge(self, key: DialogueKey) -> None:
        """Fail the running turn of a deleted dialogue, and drop its state."""
        turn = self._running.get(key)
        if turn is not None and not turn.outcome.done():
            turn.abort_generation()
            turn.outcome.set_exception(NotFoundError(DELETED_DIALOGUE))
        self.release(key)

    async def finish_running_turns(self, timeout_s: float) -> None:
        """Send new and long turns to other nodes, and fail those that remain after `timeout_s`."""
        self._is_stopping = True
        self._balancer.set_draining(True)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                if any(await asyncio.gather(*map(self.finish_or_move_turn, self._running))):
                    await asyncio.sleep(
                        self.timeouts.release_delay_s
                    )  # The new homes may fetch their caches.
        for turn in self._running.values():
            if not turn.outcome.done():
                turn.outcome.set_exception(UnavailableError("the home node is shutting down"))
        await asyncio.sleep(RELAY_DELIVERY_TIME_S)

    def restore_cache_name(self, key: DialogueKey) -> DialogueKey | None:
        """Give an unsaved turn's cache back to the dialogue that it came from, if there is one."""
        if saved_key := self.checkpoints.restore_name(key):
            self._balancer.committed_load.record(saved_key, self._caches.count_tokens(saved_key))
        return saved_key

    def _retain_view(self, key: DialogueKey, view: DialogueLog, idle_s: float = 0.0) -> None:
        payloads = view.payloads
        token_count = count_context_tokens(payloads)
        size = VIEW_OVERHEAD_BYTES + sum(map(len, payloads)) + CACHED_TOKEN_BYTES * token_count
        self._views.put(key, view, size)
        self._balancer.committed_load.record(key, token_count, idle_s)

    def _drop_view(self, key: DialogueKey) -> None:
        self._views.discard(key)
        self._balancer.committed_load.remove(key)
