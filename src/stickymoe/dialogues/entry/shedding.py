"""Ends the turns of a node that is slow or fenced, so that they are retried at other nodes."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from stickymoe.errors import UnavailableError
from stickymoe.transport.membership.service import Membership
from stickymoe.turn_log.service import TurnLog


class TurnShedder:
    def __init__(self, node_name: str, membership: Membership, turn_log: TurnLog) -> None:
        self._turn_log = turn_log
        self._node_name = node_name
        self._membership = membership
        self._timeouts: set[asyncio.Timeout] = set()
        membership.subscribe_liveness(self._shed_turns_if_slow)

    @property
    def is_shedding(self) -> bool:
        return self._membership.is_slow(self._node_name)

    @property
    def is_saturated(self) -> bool:
        return self._membership.is_saturated

    @property
    def timer_error_s(self) -> float:
        return self._membership.timer_error_s

    def _create_error(self) -> UnavailableError:
        return UnavailableError(f"node {self._node_name} is slow: retry at another site")

    def raise_if_shedding(self) -> None:
        if self._turn_log.is_fenced:
            raise UnavailableError(f"another process runs under the name {self._node_name}")
        if self.is_shedding:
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

    def _shed_turns_if_slow(self, _node: str, _is_alive: bool) -> None:
        while self._timeouts and self.is_shedding:
            self._timeouts.pop().reschedule(0)
