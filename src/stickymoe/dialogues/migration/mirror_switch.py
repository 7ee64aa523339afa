"""Runs a turn at its mirror, which becomes the home, while the former home is alive but slower.

    entry -> mirror:  prefill from the local disk, with the cache's tokens as history -+-> stream
                      quorum read, and release at the home -> compare -> takeover -----^

A mirror that lags or is busy redirects the turn to its home. Only if that home has refused the turn
or is too slow for it does any node first fetch the cache from there (journal/mirrors.md).
"""

import asyncio
import contextlib
import math
from collections import Counter

from msgspec.structs import replace

from stickymoe.dialogues.balancing.balancer import HomeBalancer
from stickymoe.dialogues.events import EventSink, TurnOutcome
from stickymoe.dialogues.home.cache_copies import CacheCopier, CopyCosts, LocalCaches
from stickymoe.dialogues.home.lifecycle import Home, PresumedHistory
from stickymoe.dialogues.keys import (
    DialogueKey,
)
from stickymoe.dialogues.messages import Redirect, TurnCall
from stickymoe.errors import BusyError, RetryableError
from stickymoe.model.arrays import Int32Array
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.service import DialogueLog

MAX_FETCH_S = 1.0
"""A fetch that fails delays the turn's refusal by this much at most."""

RELEASE = Method("dialogues.release_to_mirror", DialogueKey, bool)


class MirrorSwitch:
    """Stands in front of `Home.run_turn`."""

    def __init__(
        self,
        home: Home,
        balancer: HomeBalancer,
        caches: LocalCaches,
        copier: CacheCopier,
        costs: CopyCosts,
        transport: Transport,
    ) -> None:
        self.counters = Counter(offered_turns=0, missing_mirrors=0, fetched_caches=0)
        self._home = home
        self._balancer = balancer
        self._copier = copier
        self._costs = costs
        self._caches = caches
        self._transport = transport
        transport.register(RELEASE, self._release_dialogue)

    async def run_turn(self, call: TurnCall, sink: EventSink) -> TurnOutcome:
        former_home = call.replaced_home
        if former_home in (None, self._transport.config.name) or self._home.is_home_of(call.key):
            return await self._home.run_turn(call, sink)
        assert former_home is not None
        self.counters["offered_turns"] += 1
        if call.may_fetch_cache and not self._balancer.report.has_room:
            call = replace(call, may_fetch_cache=False)  # Copies would deepen a general overload.
        if call.index == 0:  # A new dialogue needs no takeover, and `Home` finds the cache.
            with contextlib.suppress(BusyError):
                return await self._home.run_turn(call, sink)
            return Redirect(former_home)

        async def confirm_switch(view: DialogueLog) -> bool:
            release = asyncio.create_task(self._request_release(former_home, call.key))
            try:
                await view.read()
                is_next_turn = call.index == len(view.payloads) and not view.is_deleted
                return is_next_turn and view.home == former_home and await release
            finally:
                release.cancel()

        was_standby = not self._caches.has_primary_cache(call.key)
        try:
            if (history_ids := await self._find_history(call, former_home)) is None:
                return Redirect(former_home)
            history = PresumedHistory(history_ids, confirm_switch)
            return await self._home.run_turn(call.exclude_node(former_home), sink, history)
        finally:
            if was_standby and not self._home.is_home_of(
                call.key
            ):  # A lease or a fetch changed it.
                self._caches.set_standby(call.key, True)

    async def _find_history(self, call: TurnCall, former_home: str) -> Int32Array | None:
        if (history_ids := self._caches.get_history(call.key, call.index)) is not None:
            return history_ids
        is_mirror = self._balancer.get_mirror(call.key, former_home) == self._transport.config.name
        self.counters["missing_mirrors"] += is_mirror
        if call.may_fetch_cache:
            token_s = self._costs.estimate_copy_s(former_home, 1)
            max_token_count = MAX_FETCH_S / 3 / token_s if token_s else math.inf
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(MAX_FETCH_S):
                    if await self._copier.fetch_cache(former_home, call.key, max_token_count):
                        self.counters["fetched_caches"] += 1
        return self._caches.get_history(call.key, call.index)

    async def _request_release(self, former_home: str, key: DialogueKey) -> bool:
        try:
            return await self._transport.call(
                former_home, RELEASE, key, self._home.timeouts.mirror_release_s
            )
        except RetryableError:
            return True

    async def _release_dialogue(self, _peer: str, key: DialogueKey) -> bool:
        """Return False while a turn runs, which other requests must join or wait for."""
        if self._home.has_running_turn(key):
            return False
        self._home.release_to_mirror(key)
        return True
