"""Moves a turn, with its dialogue, from a home that is full or short of memory to a node with room.

    entry -> home:    Redirect(target, handover)
    entry -> target:  quorum read ------+-> prefill, as the KV arrives -> decode
                      snapshot at home -+   takeover ------------------^

A target that declines redirects the turn back, and its home then runs or refuses it. A moved turn
is often late, so only the prospect of a refusal justifies a move. Memory runs out abruptly, whereas
a home that is short of compute only slows down: journal/handover.md.
"""

import asyncio
import contextlib
import time

from stickymoe.dialogues.balancing import selection
from stickymoe.dialogues.balancing.balancer import HomeBalancer
from stickymoe.dialogues.home.cache_copies import CacheCopier, CopyCosts
from stickymoe.dialogues.home.lifecycle import Home
from stickymoe.dialogues.messages import Handover, Redirect, TextSink, TurnCall, TurnOutcome
from stickymoe.dialogues.storage.records import count_context_tokens
from stickymoe.engine.interface import NEARLY_FULL_PRESSURE, InferenceEngine
from stickymoe.errors import BusyError
from stickymoe.kv_cache.snapshots import MAX_SNAPSHOT_BYTES

# A copy of this duration mostly hides behind the round trips of a prefill.
HIDDEN_COPY_S = 0.06
MAX_COPY_S = 1.0
MAX_MOVABLE_MESSAGE_CHARACTERS = 256
# Behind another copy, a turn's first token or its refusal would wait for that copy too.
LINK_RESERVATION_FACTOR = 2.0


class HandoverService:
    """Stands in front of `Home.run_turn`, at both ends of a handover."""

    def __init__(
        self,
        node_name: str,
        home: Home,
        balancer: HomeBalancer,
        engine: InferenceEngine,
        copier: CacheCopier,
        costs: CopyCosts,
    ) -> None:
        self._node_name = node_name
        self._home = home
        self._balancer = balancer
        self._engine = engine
        self._copier = copier
        self._costs = costs
        self._link_free_times_s: dict[str, float] = {}

    async def run_turn(self, call: TurnCall, sink: TextSink | None) -> TurnOutcome:
        if call.handover is not None:
            return await self._receive_turn(call, call.handover, sink)
        if (redirect := self._offer_turn(call, is_refused=False)) is not None:
            return redirect
        try:
            return await self._home.run_turn(call, sink)
        except BusyError:
            if (redirect := self._offer_turn(call, is_refused=True)) is None:
                raise
            return redirect

    def _offer_turn(self, call: TurnCall, is_refused: bool) -> Redirect | None:
        if not call.allows_handover:
            return None
        load = self._engine.get_load()
        may_be_late = is_refused or load.is_overloaded
        if not may_be_late and load.memory_pressure <= NEARLY_FULL_PRESSURE:
            return None
        limit = selection.get_handover_limit(load.pressure)
        target = self._reserve_target(call, limit, may_be_late)
        if target is None:
            return None
        self._home.schedule_release(call.key)
        return Redirect(target, Handover(self._node_name, limit))

    def _reserve_target(
        self, call: TurnCall, pressure_limit: float, may_be_late: bool
    ) -> str | None:
        """`may_be_late`: the alternative is a refusal, so a late first token is no loss."""
        view = self._home.open_view(call.key)
        is_next_turn = call.index == len(view.payloads) and not self._home.has_running_turn(
            call.key
        )
        if view.home != self._node_name or not is_next_turn:
            return None
        token_count = count_context_tokens(view.payloads)
        if self._costs.get_size_bytes(token_count) > MAX_SNAPSHOT_BYTES or not (
            may_be_late or len(call.turn_input.message) <= MAX_MOVABLE_MESSAGE_CHARACTERS
        ):
            return None

        def is_candidate(node: str) -> bool:
            copy_s = self._costs.estimate_copy_s(node, token_count)
            max_copy_s = MAX_COPY_S if may_be_late else HIDDEN_COPY_S
            is_link_free = self._link_free_times_s.get(node, 0.0) <= time.monotonic()
            return node not in call.excluded_nodes and copy_s <= max_copy_s and is_link_free

        target = self._balancer.select_handover_target(call.key, pressure_limit, is_candidate)
        if target is not None:
            duration_s = LINK_RESERVATION_FACTOR * self._costs.estimate_copy_s(target, token_count)
            self._link_free_times_s[target] = time.monotonic() + duration_s
        return target

    async def _receive_turn(
        self, call: TurnCall, handover: Handover, sink: TextSink | None
    ) -> TurnOutcome:
        # Reports are a second or two old, so many homes may have chosen this node at once.
        if self._engine.get_load().pressure >= handover.pressure_limit:
            return Redirect(handover.source)
        view = self._home.open_view(call.key)
        attachment = asyncio.create_task(self._copier.attach_cache(handover.source, call.key))
        try:
            await view.read()
            if await attachment:
                with contextlib.suppress(BusyError):
                    return await self._home.run_turn(call.exclude_node(handover.source), sink, view)
            return Redirect(handover.source)
        finally:
            attachment.cancel()
            if view.home != self._node_name:
                self._home.schedule_release(call.key)
