"""The remote call from an entry node to a home, which survives the reset of their connection."""

import time
from typing import cast

from msgspec.structs import replace

from stickymoe.dialogues.events import TurnEvent, TurnOutcome
from stickymoe.dialogues.messages import TextSink, TurnCall
from stickymoe.dialogues.relay.channel import Channel
from stickymoe.dialogues.relay.pacer import SlotTimer
from stickymoe.dialogues.relay.reply_stream import ReplyStream
from stickymoe.errors import BusyError, UnavailableError
from stickymoe.model.tokenizer import ChatTokenizer
from stickymoe.transport.rpc.methods import ConnectionLostError, Method
from stickymoe.transport.transport import Transport

RUN_TURN = Method("dialogues.run_turn", TurnCall, cast(type[TurnOutcome], TurnOutcome), TurnEvent)

REJOIN_TIMEOUT_S = 2.0
"""A home continues a turn for this long after it has lost the connection of its entry node."""
MAX_CONSECUTIVE_REJOINS = 3
"""A connection that lasts for `REJOIN_TIMEOUT_S` resets the count."""


class TurnRelay:
    """The calling side. It reaches its own node over `node_channel`."""

    def __init__(
        self, transport: Transport, node_channel: Channel, tokenizer: ChatTokenizer
    ) -> None:
        self._transport = transport
        self._node_channel = node_channel
        self._tokenizer = tokenizer
        self._timer = SlotTimer()

    def open_stream(self, call: TurnCall, sink: TextSink) -> ReplyStream:
        return ReplyStream(call, self._tokenizer, sink, self._timer)

    async def call_home(self, node: str, call: TurnCall, stream: ReplyStream) -> TurnOutcome:
        """Raises the home's ServiceError, or PeerUnavailableError."""
        has_rejoined, consecutive_count = False, 0
        while True:
            start_s = time.monotonic()
            try:
                return await self._send_call(node, call, stream)
            except ConnectionLostError:
                is_consecutive = time.monotonic() - start_s < REJOIN_TIMEOUT_S
                consecutive_count = consecutive_count * is_consecutive + 1
                if consecutive_count > MAX_CONSECUTIVE_REJOINS:
                    raise
            except BusyError as error:
                if not has_rejoined:
                    raise
                # `busy` promises that nothing was applied, which the lost call may have done.
                message = f"home {node} is busy after a lost connection: {error}"
                raise UnavailableError(message, error.retry_after_s) from error
            has_rejoined = True

    async def _send_call(self, node: str, call: TurnCall, stream: ReplyStream) -> TurnOutcome:
        if stream.token_ids:
            call = replace(call, sent_token_ids=tuple(stream.token_ids))
        if node == self._transport.config.name:
            return await self._node_channel.call(RUN_TURN, call, stream.handle_event)
        return await self._transport.call_stream(
            node, RUN_TURN, call, stream.handle_event, stream.has_backlog
        )
