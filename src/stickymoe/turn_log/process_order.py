"""Tells whether a registering process started before the one at its node's address.

Generations order processes by their registration, which a partition can delay without limit. A
wrong result here stops a process, as a crash would, so no saved turn depends on these clocks.
"""

import time

from stickymoe.errors import ServiceError
from stickymoe.transport.rpc import Method
from stickymoe.transport.transport import Transport

GET_UPTIME: Method[None, float] = Method("turn_log.get_uptime", type(None), float)
# Leaves time to answer the registration if the address does not respond.
UPTIME_TIMEOUT_S = 1.5


class ProcessOrder:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._start_s = time.clock_gettime(time.CLOCK_BOOTTIME)
        transport.register(GET_UPTIME, self._report_uptime)

    def get_uptime_s(self) -> float:
        return time.clock_gettime(time.CLOCK_BOOTTIME) - self._start_s

    async def has_later_process(self, node: str, uptime_s: float) -> bool:
        """Return whether the process that answers for `node` has run for less than `uptime_s`."""
        try:
            return await self._transport.call(node, GET_UPTIME, None, UPTIME_TIMEOUT_S) < uptime_s
        except ServiceError:
            return False

    async def _report_uptime(self, _peer: str, _request: None) -> float:
        return self.get_uptime_s()
