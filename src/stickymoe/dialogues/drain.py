"""Moves a draining node's dialogues, with their KV caches, to other homes in the background."""

import asyncio
import logging
from collections.abc import Awaitable, Callable

import msgspec

from stickymoe.dialogues.balancer import HomeBalancer
from stickymoe.dialogues.home import Home
from stickymoe.dialogues.records import count_context_tokens
from stickymoe.engine.interface import GenerationRequest, InferenceEngine
from stickymoe.errors import RetryableError
from stickymoe.model.config import ModelConfig
from stickymoe.model.sampling import SamplingParams
from stickymoe.schema import DrainStatus
from stickymoe.transport.rpc import ItemCallback, Method
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.service import DialogueLog

CacheSender = Callable[[str, str], Awaitable[bool]]
"""Copies the cache of a key (second argument) to a node. False without a cache or free space."""

RETRY_INTERVAL_S = 1.0
# A nominal rate of one core. The two estimates usually differ by an order of magnitude.
PREFILL_MACS_PER_S = 1e11

logger = logging.getLogger(__name__)


class AdoptRequest(msgspec.Struct, array_like=True):
    key: str
    recomputes_cache: bool


# A stream without items: recomputation has no time limit, but is cancelled with its caller.
ADOPT: Method[AdoptRequest, None] = Method("dialogues.adopt", AdoptRequest, type(None))


def is_copy_faster(model: ModelConfig, token_count: int, bandwidth_mbps: float) -> bool:
    """Compare sending a cache of `token_count` tokens with computing it again."""
    query_size = model.num_attention_heads * model.head_dim
    key_size = model.num_key_value_heads * model.head_dim
    expert_size = 3 * model.num_experts_per_tok * model.moe_intermediate_size
    weight_macs = model.hidden_size * (2 * query_size + 2 * key_size + expert_size)
    macs_per_token = model.num_layers * (weight_macs + query_size * token_count)
    copy_s_per_token = model.kv_bytes_per_token * 8 / (bandwidth_mbps * 1e6)
    return copy_s_per_token < macs_per_token / PREFILL_MACS_PER_S


class Drainer:
    """Both ends of a move. The source serves a dialogue until the target has taken it over."""

    def __init__(
        self,
        model_config: ModelConfig,
        home: Home,
        balancer: HomeBalancer,
        engine: InferenceEngine,
        transport: Transport,
        send_cache: CacheSender,
    ) -> None:
        self._model_config = model_config
        self._home = home
        self._balancer = balancer
        self._engine = engine
        self._transport = transport
        self._send_cache = send_cache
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
                    await self._move(key)
            except RetryableError as error:
                logger.debug("dialogue move deferred", extra={"reason": error.message})

    async def _move(self, key: str) -> None:
        config = self._transport.config
        target = self._balancer.select_drain_target(key)
        link = config.topology.get_link(config.address.site, config.get_node(target).site)
        token_count = count_context_tokens(self._home.open_view(key).payloads)
        is_copied = is_copy_faster(self._model_config, token_count, link.bandwidth_mbps)
        if is_copied:
            await self._send_cache(target, key)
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
