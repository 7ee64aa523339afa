"""What a node knows about one peer, across all connections to it."""

import logging
from collections import deque
from collections.abc import Callable

from stickymoe.config.node_config import NodeAddress
from stickymoe.transport.clock import ClockOffset
from stickymoe.transport.site_link import SiteLink

logger = logging.getLogger(__name__)

_MIN_RTT_SAMPLES = 3
_MAX_RTT_SAMPLES = 6


class Peer:
    """`clock` belongs to the connection that last completed a ping in either direction."""

    def __init__(
        self, address: NodeAddress, link: SiteLink, on_reachability: Callable[[str, bool], None]
    ) -> None:
        self.name = address.name
        self.address = address
        self.link = link
        self.clock = ClockOffset()
        self.rtt_samples_ns: deque[int] = deque(maxlen=_MAX_RTT_SAMPLES)
        self.is_reachable = True
        self._on_reachability = on_reachability
        self._last_protocol_error = ""

    def get_rtt_s(self) -> float:
        """Return the minimum of the recent samples, or the topology's value without enough."""
        if len(self.rtt_samples_ns) < _MIN_RTT_SAMPLES:
            return self.link.state.rtt_ns / 1e9
        return min(self.rtt_samples_ns) / 1e9

    def set_reachable(self, is_reachable: bool) -> None:
        if is_reachable != self.is_reachable:
            self.is_reachable = is_reachable
            self._on_reachability(self.name, is_reachable)

    def log_protocol_error(self, reason: str) -> None:
        """Log `reason` once, although each reconnection repeats it."""
        if reason != self._last_protocol_error:
            self._last_protocol_error = reason
            logger.warning("peer rejected", extra={"peer": self.name, "reason": reason})
