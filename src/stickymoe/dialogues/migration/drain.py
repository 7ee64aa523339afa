"""Moves the idle dialogues of a draining or saturated node, with their caches, to other homes."""

import asyncio
import contextlib
import heapq
import logging
import math
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator
from functools import partial

import msgspec

from stickymoe.capacity.moves import MOVE_INTERVAL_S
from stickymoe.dialogues.balancing.balancer import HomeBalancer
from stickymoe.dialogues.balancing.home_hints import HomeHints
from stickymoe.dialogues.home.cache_copies import CacheCopier, CopyCosts, LocalCaches
from stickymoe.dialogues.home.lifecycle import Home
from stickymoe.dialogues.home.standby import StandbyCaches
from stickymoe.dialogues.keys import (
    DialogueKey,
    parse_dialogue_keys,
)
from stickymoe.dialogues.storage.records import count_context_tokens
from stickymoe.engine.interface import GenerationRequest, InferenceEngine
from stickymoe.errors import BusyError, ContextLengthExceededError, RetryableError, ServiceError
from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.kv_cache.entry import count_blocks
from stickymoe.model.sampling import SamplingParams
from stickymoe.schema import DrainStatus
from stickymoe.tasks import contain_failure
from stickymoe.ticks import get_aligned_delay_s
from stickymoe.transport.rpc.methods import ItemCallback, Method
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.service import DialogueLog, TurnLog

MAX_CONCURRENT_MOVES = 8
# A larger copy fills its link, and leases much memory. A smaller one mostly waits for round trips.
MAX_CONCURRENT_COPY_BYTES = 2 << 20
# A copy fails if a turn starts, the target has no free memory, or the spill file is damaged. After
# this many, the target computes what it lacks, or adopts the dialogue without it.
MAX_COPY_ATTEMPTS = 3
# A dialogue whose next turn always starts before its move would never leave. After this many such
# turns, it leaves without its cache.
MAX_POSTPONED_MOVES = 5

logger = logging.getLogger(__name__)


class AdoptRequest(msgspec.Struct, array_like=True):
    key: DialogueKey
    recomputes_cache: bool


# A stream without items: recomputation has no time limit, but is cancelled with its caller.
ADOPT: Method[AdoptRequest, None] = Method("dialogues.adopt", AdoptRequest, type(None))


class Drainer:
    """Both ends of a move. The source serves a dialogue until the target has taken it over."""

    def __init__(
        self,
        home: Home,
        balancer: HomeBalancer,
        engine: InferenceEngine,
        caches: LocalCaches,
        transport: Transport,
        turn_log: TurnLog,
        copier: CacheCopier,
        costs: CopyCosts,
        standby: StandbyCaches,
        hints: HomeHints,
    ) -> None:
        self._home = home
        self._balancer = balancer
        self._engine = engine
        self._caches = caches
        self._transport = transport
        self._timeouts = home.timeouts
        self._turn_log = turn_log
        self._copier = copier
        self._costs = costs
        self._standby = standby
        self._hints = hints
        self._draining = asyncio.Event()
        self._move_semaphore = asyncio.Semaphore(MAX_CONCURRENT_MOVES)
        self._copy_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._moving_keys: set[str] = set()
        self._recompute_deadlines_s: dict[str, float] = {}
        self._postponement_counts = Counter[str]()
        self._moved_count = 0
        self.counters = Counter(attempted_moves=0, moved_dialogues=0)
        transport.register_stream(ADOPT, self._adopt_dialogue)

    def set_draining(self, is_draining: bool) -> None:
        self._balancer.set_draining(is_draining)
        if is_draining:
            self._draining.set()
        else:
            self._draining.clear()
            self._recompute_deadlines_s.clear()
            self._postponement_counts.clear()
            self._moved_count = 0

    def get_status(self) -> DrainStatus:
        """A turn that started during its dialogue's move still runs here afterwards."""
        return DrainStatus(
            draining=self._draining.is_set(),
            remaining_dialogues=max(
                len(self._home.list_dialogues()), self._home.running_turn_count
            ),
            moved_dialogues=self._moved_count,
        )

    async def move_dialogues_while_draining(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while await self._draining.wait():
                for key in self._home.list_dialogues():
                    if key not in self._moving_keys:
                        self._moving_keys.add(key)
                        tasks.create_task(self._try_move(key))
                if self._is_retired():
                    for name in self._caches.list_standby_keys():
                        self._engine.drop_cache(name)
                await asyncio.sleep(self._timeouts.drain_retry_interval_s)

    async def move_dialogues_while_saturated(self) -> None:
        """Small dialogues go first: half of them hold 15% of the bytes. Nothing is recomputed."""
        due_count = 0.0
        while True:
            await asyncio.sleep(get_aligned_delay_s(MOVE_INTERVAL_S))
            due_count = min(due_count + self._balancer.count_due_moves(), MAX_CONCURRENT_MOVES)
            if due_count >= 1 and not self._draining.is_set():
                active_keys = parse_dialogue_keys(self._balancer.committed_load.list_keys())
                keys = filter(self._is_movable, active_keys)
                smallest_keys = heapq.nsmallest(int(due_count), keys, self._caches.count_tokens)
                await asyncio.gather(*map(self._offer_dialogue, smallest_keys))
                due_count %= 1

    def _is_movable(self, key: DialogueKey) -> bool:
        return self._caches.has_primary_cache(key) and not self._home.has_running_turn(key)

    async def _offer_dialogue(self, key: DialogueKey) -> None:
        target = self._balancer.select_move_target(key, self._hints.get_entry_site(key))
        if target is None or not self._costs.is_copy_faster(target, self._caches.count_tokens(key)):
            return
        self.counters["attempted_moves"] += 1
        async with contain_failure("move dialogue"):
            with contextlib.suppress(RetryableError):
                is_copied = await self._copier.send_cache(target, key, is_standby=True)
                if is_copied and self._is_movable(key):
                    await self._request_adoption(key, target, recomputes_cache=False)
                    self._hints.announce_move(key, target)
                    self._home.release(key)
                    self.counters["moved_dialogues"] += 1

    async def _request_adoption(
        self, key: DialogueKey, target: str, recomputes_cache: bool
    ) -> None:
        request = AdoptRequest(key, recomputes_cache)
        await self._transport.call_stream(target, ADOPT, request, lambda _item: None)

    def _is_retired(self) -> bool:
        """A draining node that still holds shards is expected back, with its standby copies."""
        name, shards = self._transport.config.name, self._turn_log.shard_map.shards
        return not any(name in replica_set.holders for replica_set in shards.values())

    async def _try_move(self, key: DialogueKey) -> None:
        async with contain_failure("move dialogue"):
            try:
                if await self._home.finish_or_move_turn(key):
                    await asyncio.sleep(
                        self._timeouts.release_delay_s
                    )  # Its new home may fetch the cache.
                await self._move_between_turns(key)
            except RetryableError as error:
                logger.debug("dialogue move deferred", extra={"reason": error.message})
        self._moving_keys.remove(key)

    async def _move_between_turns(self, key: DialogueKey) -> None:
        """A dialogue without a cache needs no takeover, which costs three quorum operations."""
        has_state = self._caches.has_primary_cache(key) or self._home.has_running_turn(key)
        if not has_state or self._postponement_counts[key] >= MAX_POSTPONED_MOVES:
            self._home.release(key)  # A draining node declines a dialogue that has no state here.
            return
        async with self._move_semaphore:
            if self._home.has_running_turn(key):
                self._postponement_counts[key] += 1
            elif self._draining.is_set():
                await self._move_dialogue(key)

    async def _move_dialogue(self, key: DialogueKey) -> None:
        """Only the log knows whether the dialogue of a cache or a view is still homed here."""
        view = self._home.open_view(key)
        await view.read()
        if view.home == self._transport.config.name and view.payloads:
            target = self._balancer.select_drain_target(key)
            await self._move_to_target(key, view, target)
            self._hints.announce_move(key, target)
            self._moved_count += 1
            if self._balancer.get_mirror(key, target) == self._transport.config.name:
                self._caches.set_standby(key, True)
        self._recompute_deadlines_s.pop(key, None)
        self._home.release(key, keeps_standby_copy=bool(view.payloads))

    async def _move_to_target(self, key: DialogueKey, view: DialogueLog, target: str) -> None:
        request_adoption = partial(self._request_adoption, key, target)
        has_cache = self._caches.has_primary_cache(key)
        is_copy_faster = self._costs.is_copy_faster(target, count_context_tokens(view.payloads))
        is_overdue = time.monotonic() > self._recompute_deadlines_s.get(key, math.inf)
        if has_cache and not (is_copy_faster or is_overdue):
            try:
                async with self._copy_locks[target]:  # It would refuse a second recomputation.
                    return await request_adoption(recomputes_cache=True)
            except ServiceError:
                deadline_s = time.monotonic() + self._timeouts.recompute_retry_s
                self._recompute_deadlines_s.setdefault(key, deadline_s)
                raise
        if has_cache and is_copy_faster and not await self._copy_cache(key, target):
            with contextlib.suppress(ServiceError, TimeoutError):
                async with (
                    self._admit_another_move(),
                    asyncio.timeout(self._timeouts.recompute_retry_s),
                ):
                    return await request_adoption(recomputes_cache=True)
        return await request_adoption(recomputes_cache=False)

    @contextlib.asynccontextmanager
    async def _admit_another_move(self) -> AsyncIterator[None]:
        self._move_semaphore.release()
        try:
            yield
        finally:
            await self._move_semaphore.acquire()

    def _is_small_copy(self, key: DialogueKey, target: str) -> bool:
        """Concurrent copies lease at most half of the KV memory of `target`."""
        config = self._transport.config
        memory_bytes = config.topology.get_site(config.get_node(target).site).kv_memory_mib << 20
        token_count = BLOCK_SIZE * count_blocks(self._caches.count_tokens(key))
        max_bytes = min(MAX_CONCURRENT_COPY_BYTES, memory_bytes // (2 * MAX_CONCURRENT_MOVES))
        return self._costs.get_size_bytes(token_count) <= max_bytes

    async def _copy_cache(self, key: DialogueKey, target: str) -> bool:
        for attempt in range(1, MAX_COPY_ATTEMPTS + 1):
            # The last attempt waits for the lock, since concurrent copies may refuse each other.
            is_concurrent = attempt < MAX_COPY_ATTEMPTS and self._is_small_copy(key, target)
            async with contextlib.nullcontext() if is_concurrent else self._copy_locks[target]:
                if await self._copier.send_cache(target, key):
                    return True
            async with self._admit_another_move():
                await asyncio.sleep(self._timeouts.drain_retry_interval_s)
        return False

    async def _adopt_dialogue(self, peer: str, request: AdoptRequest, _send: ItemCallback) -> None:
        view = self._home.open_view(request.key)
        await view.read()
        if request.recomputes_cache and view.payloads and view.home == peer:
            await self._recompute_cache(request.key, view)
        if self._balancer.report.is_draining:  # It may have reported that no dialogue remains.
            raise BusyError("the target node is draining")
        if view.home == peer:
            await view.take_over()
        if not view.payloads or view.home != self._transport.config.name:
            self._home.release(request.key)
        elif not self._home.is_home_of(request.key):
            self._home.register_idle_dialogue(request.key, view)
            self._standby.update_copies(request.key, count_context_tokens(view.payloads))

    async def _recompute_cache(self, key: DialogueKey, view: DialogueLog) -> None:
        history_ids = self._home.codec.build_history(view.payloads)
        request = GenerationRequest(key, history_ids, 0, SamplingParams(max_tokens=1))
        try:
            generation = self._engine.submit(request, lambda _token_ids: None)
        except ContextLengthExceededError:  # The dialogue is full, so no turn needs its cache.
            return
        try:
            await generation.wait()
        finally:
            generation.abort()
