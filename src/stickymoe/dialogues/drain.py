"""Moves a draining node's dialogues, with their KV caches, to other homes in the background."""

import asyncio
import logging

import msgspec

from stickymoe.dialogues.balancer import HomeBalancer
from stickymoe.dialogues.cache_copies import CacheCopier, CopyCosts
from stickymoe.dialogues.home import Home
from stickymoe.dialogues.records import count_context_tokens
from stickymoe.engine.interface import GenerationRequest, InferenceEngine
from stickymoe.errors import RetryableError
from stickymoe.model.sampling import SamplingParams
from stickymoe.schema import DrainStatus
from stickymoe.transport.rpc import ItemCallback, Method
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.service import DialogueLog

RETRY_INTERVAL_S = 1.0

logger = logging.getLogger(__name__)


class AdoptRequest(msgspec.Struct, array_like=True):
    key: str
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
        transport: Transport,
        copier: CacheCopier,
        costs: CopyCosts,
    ) -> None:
        self._home = home
        self._balancer = balancer
        self._engine = engine
        self._transport = transport
        self._copier = copier
        self._costs = costs
        self._draining = asyncio.Event()
        self._move_lock = asyncio.Lock()
        self._moved_count = 0
        transport.register_stream(ADOPT, self._serve_adopt)

    def set_draining(self, is_draining: bool) -> None:
        self._balancer.set_draining(is_draining)
        if is_draining:
            self._draining.set()
        else:
            self._draining.clear()
            self._moved_count = 0

    def get_status(self) -> DrainStatus:
        return DrainStatus(
            draining=self._draining.is_set(),
            remaining_dialogues=len(self._home.list_dialogues()),
            moved_dialogues=self._moved_count,
        )

    async def move_dialogues_while_draining(self) -> None:
        while await self._draining.wait():
            await asyncio.gather(*map(self._try_move, self._home.list_dialogues()))
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _try_move(self, key: str) -> None:
        await self._home.wait_for_turn(key)
        async with self._move_lock:
            try:
                if self._draining.is_set() and self._home.is_home_of(key):
                    await self._move_dialogue(key)
            except RetryableError as error:
                logger.debug("dialogue move deferred", extra={"reason": error.message})

    async def _move_dialogue(self, key: str) -> None:
        target = self._balancer.select_drain_target(key)
        token_count = count_context_tokens(self._home.open_view(key).payloads)
        is_copied = self._costs.is_copy_faster(target, token_count)
        if is_copied:
            await self._copier.send_cache(target, key)
        request = AdoptRequest(key, recomputes_cache=not is_copied)
        await self._transport.call_stream(target, ADOPT, request, lambda _item: None)
        self._home.release(key)
        self._moved_count += 1

    async def _serve_adopt(self, peer: str, request: AdoptRequest, _send: ItemCallback) -> None:
        view = self._home.open_view(request.key)
        await view.read()
        if request.recomputes_cache and view.payloads and view.home == peer:
            await self._recompute_cache(request.key, view)
        if view.home == peer:
            await self._home.take_over(request.key, view)
        if view.is_deleted or view.home != self._transport.config.name:
            self._home.release(request.key)

    async def _recompute_cache(self, key: str, view: DialogueLog) -> None:
        history_ids = self._home.codec.build_history(view.payloads)
        request = GenerationRequest(key, history_ids, 0, SamplingParams(max_tokens=1))
        generation = self._engine.submit(request, lambda _token_ids: None)
        try:
            await generation.wait()
        finally:
            generation.abort()
