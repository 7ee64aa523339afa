"""The protocol-neutral dialogue operations of an entry node. HTTP APIs are thin layers on it."""

import asyncio
import itertools
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from functools import partial

from stickymoe.config.api_keys import Tenant
from stickymoe.dialogues.entry.router import TurnRouter
from stickymoe.dialogues.entry.shedding import TurnShedder
from stickymoe.dialogues.entry.turn_limiter import TurnLimiter
from stickymoe.dialogues.entry.turn_statistics import TurnStatistics
from stickymoe.dialogues.erasure.deletion import DialogueDeleter
from stickymoe.dialogues.erasure.end_users import EndUserService
from stickymoe.dialogues.home.lifecycle import Home
from stickymoe.dialogues.keys import (
    DialogueKey,
    build_dialogue_key,
)
from stickymoe.dialogues.messages import TextSink, TurnCall
from stickymoe.dialogues.relay.reply_stream import ReplyStream
from stickymoe.dialogues.storage.key_aliases import has_first_turn
from stickymoe.dialogues.storage.request_ids import parse_public_id
from stickymoe.errors import BusyError, RetryableError, ServiceError
from stickymoe.schema import CompleteEvent, Turn
from stickymoe.turn_log.service import DialogueLog


class DialogueService:
    """Tenant-scoped operations. Each raises ServiceError, and works at any node."""

    def __init__(
        self, home: Home, router: TurnRouter, deleter: DialogueDeleter, shedder: TurnShedder
    ) -> None:
        self._home = home
        self._router = router
        self._deleter = deleter
        self._shedder = shedder
        self._limiters = defaultdict[str, TurnLimiter](TurnLimiter)
        self.statistics = TurnStatistics()
        self.end_users = EndUserService(home, deleter)

    async def run_turn(
        self, tenant: Tenant, call: TurnCall, sink: TextSink | None, busy_message: str | None = None
    ) -> CompleteEvent:
        """Run, join or replay a turn, and pass its whole reply to `sink` exactly once.

        Cancelling the call counts as the client's disconnect.
        """
        run, replay = partial(self.route_turn, call), partial(self.replay_turn, call)
        return await self.run_within_limits(tenant, run, replay, sink, busy_message)

    async def run_within_limits(
        self,
        tenant: Tenant,
        run: Callable[[TextSink], Awaitable[CompleteEvent]],
        replay: Callable[[TextSink], Awaitable[CompleteEvent | None]],
        sink: TextSink | None,
        busy_message: str | None,
    ) -> CompleteEvent:
        """Count and measure one request. If it is over a limit, only `replay` is tried.

        `busy_message` names a limit that the caller has found to be exceeded.
        """
        limiter = self._limiters[tenant.name]
        with self.statistics.measure_turn(sink) as timed_sink:
            try:
                if busy_message is not None:
                    raise BusyError(busy_message)
                self._shedder.raise_if_shedding()
                limiter.acquire_turn(tenant, time.monotonic())
            except RetryableError:
                if (saved := await replay(timed_sink)) is None:
                    raise
                return saved
            try:
                return await run(timed_sink)
            finally:
                limiter.release_turn()

    async def route_turn(self, call: TurnCall, sink: TextSink) -> CompleteEvent:
        """Like `run_turn`, for a request that is already inside `run_within_limits`."""
        return await self._router.run_turn(call, sink)

    async def replay_turn(self, call: TurnCall, sink: TextSink | None) -> CompleteEvent | None:
        """Like `run_turn`, but returns None unless the turn is saved."""
        if (saved := await self._home.read_saved_turn(call)) is None:
            return None
        if sink is not None:
            ReplyStream(call, self._home.codec.tokenizer, sink).finish(saved)
        return saved.complete

    async def read_view(self, tenant: Tenant, dialogue_id: str) -> DialogueLog:
        view = self._home.open_view(build_dialogue_key(tenant.name, dialogue_id))
        await view.read()
        return view

    async def read_payloads(self, tenant: Tenant, public_id: str) -> list[bytes]:
        """Read linearizably. An unknown or deleted dialogue has no payloads."""
        dialogue_id, request_tag = parse_public_id(public_id)
        payloads = (await self.read_view(tenant, dialogue_id)).payloads
        return payloads if has_first_turn(payloads, request_tag) else []

    async def decode_turns(self, payloads: Sequence[bytes], start_index: int = 0) -> list[Turn]:
        # Decoding tokenizes every reply, which would stall the token streams on a long history.
        turns = itertools.starmap(self._home.codec.decode_turn, enumerate(payloads, start_index))
        return await asyncio.to_thread(list, turns)

    async def delete_dialogue(self, tenant: Tenant, public_id: str) -> None:
        dialogue_id, request_tag = parse_public_id(public_id)
        key = build_dialogue_key(tenant.name, dialogue_id)
        # A client's disconnect must not separate the tombstone from the purge.
        if (error := await asyncio.shield(self._try_delete(key, request_tag))) is not None:
            raise error

    async def _try_delete(self, key: DialogueKey, request_tag: str | None) -> ServiceError | None:
        """Return an expected error, since the caller may leave without retrieving it."""
        try:
            if request_tag is None:
                await self._deleter.delete(key)
            else:
                await self._deleter.delete_request(key, request_tag)
        except ServiceError as error:
            return error
        return None
