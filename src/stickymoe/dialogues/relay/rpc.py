"""The remote call from an entry node to a home."""

from collections.abc import Awaitable, Callable
from typing import cast

from stickymoe.dialogues.events import EventSink, TurnEvent, TurnOutcome
from stickymoe.dialogues.messages import TurnCall
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport

RUN_TURN = Method("dialogues.run_turn", TurnCall, cast(type[TurnOutcome], TurnOutcome), TurnEvent)

TurnHandler = Callable[[TurnCall, EventSink], Awaitable[TurnOutcome]]


class TurnRelay:
    """`serve_turn` runs the turns of every entry node, including this one."""

    def __init__(self, transport: Transport, serve_turn: TurnHandler) -> None:
        self._transport = transport
        self._serve_turn = serve_turn
        transport.register_stream(RUN_TURN, self._serve_relayed_turn)

    async def call_home(self, node: str, call: TurnCall, sink: EventSink) -> TurnOutcome:
        """Raises the home's ServiceError, or PeerUnavailableError."""
        if node == self._transport.config.name:
            return await self._serve_turn(call, sink)
        return await self._transport.call_stream(node, RUN_TURN, call, sink)

    async def _serve_relayed_turn(self, _peer: str, call: TurnCall, sink: EventSink) -> TurnOutcome:
        return await self._serve_turn(call, sink)
