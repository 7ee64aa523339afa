"""The protocol-neutral dialogue operations of an entry node. HTTP APIs are thin layers on it."""

import asyncio
import itertools
import time
from collections import defaultdict

from stickymoe.config.api_keys import Tenant
from stickymoe.dialogues.deletion import DialogueDeleter
from stickymoe.dialogues.home import Home
from stickymoe.dialogues.messages import TextSink, TurnCall
from stickymoe.dialogues.records import decode_record
from stickymoe.dialogues.router import TurnRouter
from stickymoe.dialogues.shedding import TurnShedder
from stickymoe.dialogues.turn_limiter import TurnLimiter
from stickymoe.dialogues.turn_statistics import TurnStatistics
from stickymoe.errors import NotFoundError, RetryableError
from stickymoe.schema import CompleteEvent, Turn, TurnInput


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

    async def put_turn(
        self,
        tenant: Tenant,
        dialogue_id: str,
        index: int,
        turn_input: TurnInput,
        sink: TextSink | None = None,
        parent_id: str | None = None,
    ) -> CompleteEvent:
        """Run, join or replay a turn, and pass its whole reply to `sink` exactly once.

        Cancelling the call counts as the client's disconnect. `parent_id` names a dialogue whose
        cache may cover a prefix of `turn_input.history`.
        """
        turn_input.check_index(index)
        parent_key = None if parent_id is None else _build_key(tenant, parent_id)
        call = TurnCall(
            _build_key(tenant, dialogue_id),
            index,
            turn_input,
            sink is not None,
            parent_key=parent_key,
        )
        with self.statistics.measure_turn(sink) as timed_sink:
            return await self._run_within_limits(tenant, call, timed_sink)

    async def _run_within_limits(
        self, tenant: Tenant, call: TurnCall, sink: TextSink
    ) -> CompleteEvent:
        limiter = self._limiters[tenant.name]
        try:
            self._shedder.raise_if_shedding()
            limiter.acquire_turn(tenant, time.monotonic())
        except RetryableError:
            if (saved := await self._home.read_saved_turn(call)) is None:
                raise
            sink(saved.reply, saved.usage.completion_tokens)
            return saved
        try:
            return await self._router.run_turn(call, sink)
        finally:
            limiter.release_turn()

    async def get_turns(
        self, tenant: Tenant, dialogue_id: str, limit: int | None = None
    ) -> list[Turn]:
        """Read the first `limit` turns linearizably. Raises NotFoundError if there are none."""
        view = self._home.open_view(_build_key(tenant, dialogue_id))
        await view.read()
        if not view.payloads:
            raise NotFoundError(f"dialogue {dialogue_id!r} does not exist")
        # Decoding tokenizes every reply, which would stall the token streams on a long history.
        turns = itertools.starmap(self._home.codec.decode_turn, enumerate(view.payloads[:limit]))
        return await asyncio.to_thread(list, turns)

    async def get_complete_event(
        self, tenant: Tenant, dialogue_id: str, index: int
    ) -> CompleteEvent:
        """Read the outcome of one saved turn linearizably. Raises NotFoundError."""
        view = self._home.open_view(_build_key(tenant, dialogue_id))
        await view.read()
        if index >= len(view.payloads):
            raise NotFoundError(f"turn {index} of dialogue {dialogue_id!r} does not exist")
        return decode_record(view.payloads[index]).to_complete_event(index, view.saved_on)

    async def delete_dialogue(self, tenant: Tenant, dialogue_id: str) -> None:
        # A client's disconnect must not separate the tombstone from the cache purge.
        await asyncio.shield(self._deleter.delete(_build_key(tenant, dialogue_id)))


def _build_key(tenant: Tenant, dialogue_id: str) -> str:
    """Return the name of a dialogue's log and cache. Tenant names contain no slash."""
    return f"{tenant.name}/{dialogue_id}"
