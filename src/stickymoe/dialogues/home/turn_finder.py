"""Finds the request of a dialogue's running turn, and the tokens that its clients may have.

The home knows both. Between two homes only the turn's entry nodes do, and no record names them,
so every node is asked.
"""

import asyncio
import itertools
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Sequence

import msgspec
from msgspec.structs import replace

from stickymoe.dialogues.events import TurnOutcome
from stickymoe.dialogues.home.lifecycle import Home
from stickymoe.dialogues.keys import DialogueKey
from stickymoe.dialogues.messages import Redirect, TurnCall
from stickymoe.dialogues.storage.revocations import is_revoked
from stickymoe.errors import UnavailableError
from stickymoe.transport.membership.service import Membership
from stickymoe.transport.rpc.methods import Method, PeerUnavailableError
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.service import DialogueLog

FIND_TIMEOUT_S = 3.0


class _TurnQuery(msgspec.Struct, frozen=True, array_like=True):
    key: DialogueKey
    index: int


class _TurnReport(msgspec.Struct, frozen=True, array_like=True):
    running_call: TurnCall | None = None
    """The request that the node runs as a home."""
    routed_call: TurnCall | None = None
    """The request that it routes as an entry node."""
    may_be_moving: bool = True
    """Whether the turn may be arriving at the node as a home, or leaving it."""


FIND_RUNNING_TURN = Method("dialogues.find_running_turn", _TurnQuery, _TurnReport)


class RunningTurnFinder:
    def __init__(self, home: Home, transport: Transport, membership: Membership) -> None:
        self._home = home
        self._transport = transport
        self._membership = membership
        self.routed_call_sources: list[Callable[[DialogueKey, int], Awaitable[list[TurnCall]]]] = []
        """Each returns the requests for a turn that one of this node's entries routes."""
        self._served_counts = Counter[DialogueKey]()
        transport.register(FIND_RUNNING_TURN, self._serve_query)

    async def track_served_turn(self, key: DialogueKey, run: Awaitable[TurnOutcome]) -> TurnOutcome:
        """Await `run`, which serves a turn of `key` at this node as its home."""
        self._served_counts[key] += 1
        may_move = False
        try:
            outcome = await run
            may_move = isinstance(outcome, Redirect)
            return outcome
        except UnavailableError:
            may_move = True
            raise
        finally:
            if may_move:
                asyncio.get_running_loop().call_later(
                    self._transport.timeouts.dialogues.move_ttl_s, self._forget_served_turn, key
                )
            else:
                self._forget_served_turn(key)

    async def fetch_call(self, key: DialogueKey, view: DialogueLog) -> TurnCall | None:
        """Return a duplicate of the request that follows `view`, with its `sent_token_ids`."""
        if view.home is None or view.is_deleted:
            return None
        query = _TurnQuery(key, len(view.payloads))
        report = await self._fetch_report(view.home, query)
        calls = [report.running_call]
        if report.running_call is None and report.may_be_moving:
            calls = [report.routed_call, *await self._fetch_all_calls(query, view.home)]
        return _select_longest_call(call for call in calls if call and not is_revoked(call, view))

    async def add_sent_tokens(self, call: TurnCall) -> TurnCall:
        """Return `call` with the most tokens of its reply that any reachable node has."""
        calls = await self._fetch_all_calls(_TurnQuery(call.key, call.index))
        duplicates = (item for item in calls if item.origin.is_same_request(call.origin))
        longest_call = _select_longest_call([call, *duplicates]) or call
        return replace(call, sent_token_ids=longest_call.sent_token_ids)

    def _forget_served_turn(self, key: DialogueKey) -> None:
        self._served_counts[key] -= 1
        if not self._served_counts[key]:
            del self._served_counts[key]

    async def _fetch_all_calls(
        self, query: _TurnQuery, excluded_node: str | None = None
    ) -> list[TurnCall]:
        nodes = (node.name for node in self._transport.config.nodes if node.name != excluded_node)
        reports = await asyncio.gather(
            *(self._fetch_report(node, query) for node in filter(self._membership.is_alive, nodes))
        )
        return [call for item in reports for call in (item.running_call, item.routed_call) if call]

    async def _fetch_report(self, node: str, query: _TurnQuery) -> _TurnReport:
        if node == self._transport.config.name:
            return await self._serve_query(node, query)
        try:
            return await self._transport.call(node, FIND_RUNNING_TURN, query, FIND_TIMEOUT_S)
        except PeerUnavailableError:
            return _TurnReport()

    async def _serve_query(self, _peer: str, query: _TurnQuery) -> _TurnReport:
        if report := self._report_running_turn(query):
            return report
        was_served = query.key in self._served_counts
        calls = await asyncio.gather(
            *(fetch_calls(query.key, query.index) for fetch_calls in self.routed_call_sources)
        )
        routed_call = _select_longest_call(itertools.chain(*calls))
        may_be_moving = was_served or query.key in self._served_counts
        return self._report_running_turn(query) or _TurnReport(None, routed_call, may_be_moving)

    def _report_running_turn(self, query: _TurnQuery) -> _TurnReport | None:
        turn = self._home.get_running_turn(query.key)
        if turn and turn.call.index == query.index and turn.has_started and turn.was_admitted:
            return _TurnReport(create_duplicate(turn.call, turn.get_known_token_ids()))
        return None


def create_duplicate(call: TurnCall, token_ids: Sequence[int]) -> TurnCall:
    # A follower may be the only client when a background turn moves to another home.
    duplicate = TurnCall(
        call.key, call.index, call.turn_input, True, call.origin, is_background=call.is_background
    )
    return replace(duplicate, sent_token_ids=max(tuple(token_ids), call.sent_token_ids, key=len))


def _select_longest_call(calls: Iterable[TurnCall | None]) -> TurnCall | None:
    return max(filter(None, calls), key=lambda call: len(call.sent_token_ids), default=None)
