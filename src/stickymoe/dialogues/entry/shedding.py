"""Ends the turns of a node that is slow or fenced, so that they are retried at other nodes."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

import msgspec

from stickymoe.errors import UnavailableError


class NodeCondition(msgspec.Struct, frozen=True, gc=False):
    """What an entry must know about its node without a call."""

    is_fenced: bool = False
    is_slow: bool = False
    is_saturated: bool = False
    """The node is slow, and its event loop has a backlog."""
    timer_error_s: float = 0.0
    """0 unless the node is saturated."""


class TurnShedder:
    def __init__(self, node_name: str, get_condition: Callable[[], NodeCondition]) -> None:
        self.get_condition = get_condition
        self._node_name = node_name
        self._timeouts: set[asyncio.Timeout] = set()

    def raise_if_shedding(self) -> None:
        condition = self.get_condition()
        if condition.is_fenced:
            raise UnavailableError(f"another process runs under the name {self._node_name}")
        if condition.is_slow:
            raise self._create_error()

    @contextlib.asynccontextmanager
    async def guard_turn(self) -> AsyncIterator[None]:
        """Raise UnavailableError if this node is slow, or becomes slow inside the block."""
        self.raise_if_shedding()
        try:
            async with asyncio.timeout(None) as timeout:
                self._timeouts.add(timeout)
                yield
        except TimeoutError:
            if not timeout.expired():
                raise
            raise self._create_error() from None
        finally:
            self._timeouts.discard(timeout)

    def shed_turns_if_slow(self) -> None:
        while self._timeouts and self.get_condition().is_slow:
            self._timeouts.pop().reschedule(0)

    def _create_error(self) -> UnavailableError:
        return UnavailableError(f"node {self._node_name} is slow: retry at another site")
