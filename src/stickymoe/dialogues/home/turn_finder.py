"""Asks a dialogue's home for the request of its running turn."""

import msgspec

from stickymoe.dialogues.home.lifecycle import Home
from stickymoe.dialogues.keys import DialogueKey
from stickymoe.dialogues.messages import TurnCall
from stickymoe.transport.rpc.methods import Method, PeerUnavailableError
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.service import DialogueLog

FIND_TIMEOUT_S = 3.0


class _TurnQuery(msgspec.Struct, frozen=True, array_like=True):
    key: DialogueKey
    index: int


class _RunningCall(msgspec.Struct, frozen=True, array_like=True):
    call: TurnCall | None


FIND_RUNNING_TURN = Method("dialogues.find_running_turn", _TurnQuery, _RunningCall)


class RunningTurnFinder:
    def __init__(self, home: Home, transport: Transport) -> None:
        self._home = home
        self._transport = transport
        transport.register(FIND_RUNNING_TURN, self._serve_query)

    async def fetch_call(self, key: DialogueKey, view: DialogueLog) -> TurnCall | None:
        """Return a duplicate of the request that follows `view`, unless its home is unreachable."""
        node, index = view.home, len(view.payloads)
        if node is None or view.is_deleted:
            return None
        if node == self._transport.config.name:
            return self._get_running_call(key, index)
        try:
            query = _TurnQuery(key, index)
            return (await self._transport.call(node, FIND_RUNNING_TURN, query, FIND_TIMEOUT_S)).call
        except PeerUnavailableError:
            return None

    async def _serve_query(self, _peer: str, query: _TurnQuery) -> _RunningCall:
        return _RunningCall(self._get_running_call(query.key, query.index))

    def _get_running_call(self, key: DialogueKey, index: int) -> TurnCall | None:
        call = self._home.get_running_call(key)
        if call is None or call.index != index:
            return None
        # A follower may be the only client when a background turn moves to another home.
        return TurnCall(
            key, index, call.turn_input, True, call.origin, is_background=call.is_background
        )
