"""Runs a turn without its client, and finds, follows or cancels it from any node."""

import asyncio
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from stickymoe.config.api_keys import Tenant
from stickymoe.dialogues.entry.node_methods import FIND_TURN, FoundTurn
from stickymoe.dialogues.entry.service import DialogueService
from stickymoe.dialogues.keys import (
    DialogueKey,
)
from stickymoe.dialogues.messages import TextSink, TurnCall
from stickymoe.dialogues.relay.channel import Channel
from stickymoe.errors import NotFoundError, ServiceError
from stickymoe.schema import CompleteEvent
from stickymoe.tasks import TaskSet


class TurnControl:
    def __init__(self, dialogues: DialogueService, node: Channel, tasks: TaskSet) -> None:
        self._dialogues = dialogues
        self._node = node
        self._tasks = tasks

    async def run_in_background(
        self, run: Callable[[TextSink], Awaitable[CompleteEvent]], sink: TextSink | None
    ) -> CompleteEvent:
        """Like `run(sink)`, but cancelling this call only detaches `sink`.

        So this node still replaces a failed home, and the turn counts against its tenant's limits.
        """

        def forward_text(text: str, token_count: int) -> None:
            if sink is not None:
                sink(text, token_count)

        async def run_to_end() -> CompleteEvent | ServiceError:
            try:
                return await run(forward_text)
            except ServiceError as error:  # The caller may have left.
                return error

        try:
            result = await asyncio.shield(self._tasks.spawn_task(run_to_end()))
        finally:
            sink = None
        if isinstance(result, ServiceError):
            raise result
        return result

    async def start_in_background(
        self, run: Callable[[TextSink], Awaitable[CompleteEvent]]
    ) -> CompleteEvent | None:
        """Return None once a home has admitted the turn, and `find_turn` therefore finds it."""
        has_started = asyncio.Event()
        turn = asyncio.create_task(self.run_in_background(run, lambda *_: has_started.set()))
        turn.add_done_callback(lambda _: has_started.set())
        try:
            await has_started.wait()
            return turn.result() if turn.done() else None
        finally:
            turn.cancel()

    async def find_turn(self, key: DialogueKey, index: int) -> FoundTurn:
        """Find a saved or running turn. Raises NotFoundError, also if its home is lost."""
        return await self._node.call(FIND_TURN, (key, index))

    async def follow_turn(self, turn: FoundTurn, sink: TextSink | None) -> CompleteEvent:
        """Stream `turn` as one more of its clients. That adds no work, so no turn limit applies."""
        if turn.complete and (saved := await self._dialogues.replay_turn(turn.call, sink)):
            return saved
        event = await self._dialogues.route_turn(turn.call, sink or (lambda _text, _count: None))
        return replace(event, replayed=True)

    async def cancel_turn(
        self, tenant: Tenant, call: TurnCall, busy_message: str | None
    ) -> CompleteEvent:
        """Save the reply to `call`, cut to `call.kept_token_count` tokens.

        Only a turn that must be generated again counts against the tenant's limits.
        """
        try:
            turn = await self.find_turn(call.key, call.index)
        except NotFoundError:
            return await self._dialogues.run_turn(tenant, call, None, busy_message)
        return await self.follow_turn(turn._replace(call=call), None)
