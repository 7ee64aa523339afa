"""Runs a turn at its mirror, which becomes the home, while the former home is alive but slower.

    entry -> mirror:  prefill from the local disk, with the cache's tokens as history -+-> stream
                      quorum read, and release at the home -> compare -> takeover -----^

No cache moves. A mirror that lags or is busy redirects the turn to its home (journal/mirrors.md).
"""

import asyncio
import contextlib

from stickymoe.dialogues.events import EventSink, TurnOutcome
from stickymoe.dialogues.home.cache_copies import LocalCaches
from stickymoe.dialogues.home.lifecycle import Home, PresumedHistory
from stickymoe.dialogues.keys import (
    DialogueKey,
)
from stickymoe.dialogues.messages import Redirect, TurnCall
from stickymoe.errors import BusyError, RetryableError
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.service import DialogueLog

# A home that answers later is no better a place for a duplicate of its running turn.
RELEASE_TIMEOUT_S = 0.15

RELEASE = Method("dialogues.release_to_mirror", DialogueKey, bool)


class MirrorSwitch:
    """Stands in front of `Home.run_turn`."""

    def __init__(self, home: Home, caches: LocalCaches, transport: Transport) -> None:
        self._home = home
        self._caches = caches
        self._transport = transport
        transport.register(RELEASE, self._release_dialogue)

    async def run_turn(self, call: TurnCall, sink: EventSink) -> TurnOutcome:
        former_home = call.replaced_home
        if former_home in (None, self._transport.config.name) or self._home.is_home_of(call.key):
            return await self._home.run_turn(call, sink)
        assert former_home is not None
        if call.index == 0:  # A new dialogue needs no takeover, and `Home` finds the cache.
            with contextlib.suppress(BusyError):
                return await self._home.run_turn(call, sink)
            return Redirect(former_home)
        if (history_ids := self._caches.get_history(call.key, call.index)) is None:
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
            history = PresumedHistory(history_ids, confirm_switch)
            return await self._home.run_turn(call.exclude_node(former_home), sink, history)
        finally:
            if was_standby and not self._home.is_home_of(call.key):  # The lease made it primary.
                self._caches.set_standby(call.key, True)

    async def _request_release(self, former_home: str, key: DialogueKey) -> bool:
        try:
            return await self._transport.call(former_home, RELEASE, key, RELEASE_TIMEOUT_S)
        except RetryableError:
            return True

    async def _release_dialogue(self, _peer: str, key: DialogueKey) -> bool:
        """Return False while a turn runs, which other requests must join or wait for."""
        if self._home.has_running_turn(key):
            return False
        self._home.release_to_mirror(key)
        return True
