"""Tells whether a registering process started before the one at its node's address.

Generations order processes by their registration, which a partition can delay without limit. A
wrong result here stops a process, as a crash would, so no saved turn depends on these clocks.
"""

import time

from stickymoe.errors import ServiceError, UnavailableError
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.core.messages import ProcessAge
from stickymoe.turn_log.core.process_starts import ProcessStarts
from stickymoe.turn_log.replica_worker import create_incarnation

GET_UPTIME: Method[None, float] = Method("turn_log.get_uptime", type(None), float)
# Leaves time to answer the registration if the address does not respond.
UPTIME_TIMEOUT_S = 1.5


def read_boot_clock() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class ProcessOrder:
    def __init__(self, transport: Transport) -> None:
        self.starts = ProcessStarts()
        self._transport = transport
        self._process_id = create_incarnation()
        self._start_s = read_boot_clock()
        transport.register(GET_UPTIME, self._report_uptime)

    def get_uptime_s(self) -> float:
        return read_boot_clock() - self._start_s

    def get_age(self) -> ProcessAge:
        uptime_s = self.get_uptime_s()
        return ProcessAge(self._process_id, uptime_s, time.time() - uptime_s)

    async def has_later_process(self, node: str, process: ProcessAge) -> bool:
        """Raises UnavailableError if only the address of `node` could tell, and it is silent."""
        if self.starts.is_replaced(node, process, read_boot_clock()):
            return True
        try:
            uptime_s = await self._transport.call(node, GET_UPTIME, None, UPTIME_TIMEOUT_S)
        except ServiceError as error:
            raise UnavailableError(
                f"a registration needs an answer from the address of node {node}: {error.message}"
            ) from None
        return uptime_s < process.uptime_s

    async def _report_uptime(self, _peer: str, _request: None) -> float:
        return self.get_uptime_s()
