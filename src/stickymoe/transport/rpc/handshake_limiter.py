"""Bounds the TLS handshakes that a node starts at once, since each costs milliseconds of CPU."""

import asyncio
import contextlib
from collections import deque
from collections.abc import AsyncIterator

from stickymoe.transport.rpc.loop_delay import LoopDelay, get_timeout_allowance_s

MAX_HANDSHAKES = 4
_MIN_SLOT_TIME_S = 0.02


class HandshakeLimiter:
    """A slot ends with its handshake, or soon after its start: a silent peer must not hold it."""

    def __init__(self, loop_delay: LoopDelay) -> None:
        self._loop_delay = loop_delay
        self._slots: set[asyncio.Future[None]] = set()
        self._waiters: deque[asyncio.Future[None]] = deque()

    @contextlib.asynccontextmanager
    async def acquire_slot(self, has_priority: bool) -> AsyncIterator[None]:
        loop = asyncio.get_running_loop()
        slot: asyncio.Future[None] = loop.create_future()
        (self._waiters.appendleft if has_priority else self._waiters.append)(slot)
        self._grant_slots()
        try:
            await slot
            duration_s = _MIN_SLOT_TIME_S + get_timeout_allowance_s(self._loop_delay.delay_s)
            loop.call_later(duration_s, self._release_slot, slot)
            yield
        finally:
            self._release_slot(slot)

    def _release_slot(self, slot: asyncio.Future[None]) -> None:
        self._slots.discard(slot)
        self._grant_slots()

    def _grant_slots(self) -> None:
        while self._waiters and len(self._slots) < MAX_HANDSHAKES:
            if not (slot := self._waiters.popleft()).done():
                self._slots.add(slot)
                slot.set_result(None)
