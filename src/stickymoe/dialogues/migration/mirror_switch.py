"""Runs a turn at its mirror, which becomes the home, while the former home is alive but slower.

    entry -> mirror:  quorum read -------+-> prefill from the local disk -> decode
                      release at home ---+   takeover ---------------------^

No cache moves. A mirror that lags or is busy redirects the turn to its home (journal/mirrors.md).
"""

import asyncio
import contextlib

from stickymoe.dialogues.events import EventSink, TurnOutcome
from stickymoe.dialogues.home.lifecycle import Home
from stickymoe.dialogues.home.standby import StandbyCaches
from stickymoe.dialogues.keys import (
    DialogueKey,
)
from stickymoe.dialogues.messages import Redirect, TurnCall
from stickymoe.dialogues.storage.records import count_context_tokens
from stickymoe.errors import BusyError, RetryableError
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport

# A home that answers later is no better a place for a duplicate of its running turn.
RELEASE_TIMEOUT_S = 0.15

RELEASE = Method("dialogues.release_to_mirror", DialogueKey, bool)


class MirrorSwitch:
    """Stands in front of `Home.run_turn`."""

    def __init__(self, home: Home, standby: StandbyCaches, transport: Transport) -> None:
        self._home = home
        self._standby = standby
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
        view = self._home.open_view(call.key)
        release = asyncio.create_task(self._request_release(former_home, call.key))
        try:
            await view.read()
            if view.home != former_home or call.index != len(view.payloads) or view.is_deleted:
                return await self._home.run_turn(call, sink)
            token_count = count_context_tokens(view.payloads)
            if self._standby.has_whole_cache(call.key, token_count) and await release:
                with contextlib.suppress(BusyError):
                    return await self._home.run_turn(call.exclude_node(former_home), sink, view)
            return Redirect(former_home)
        finally:
            release.cancel()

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
