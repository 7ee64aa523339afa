"""What a node knows about one peer, across all connections to it."""

import logging
import math
import time
from collections import deque
from collections.abc import Callable

from stickymoe.config.node_config import NodeAddress
from stickymoe.transport.emulation.site_link import SiteLink
from stickymoe.transport.rpc.clock import ClockOffset

logger = logging.getLogger(__name__)

_MIN_RTT_SAMPLES = 3
_MAX_RTT_SAMPLES = 6
# A starved peer alternates between alive and dead until it has found that it is slow.
_SUSPICION_TTL_S = 10.0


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
        self.loop_delay_s = 0.0
        """Its `LoopDelay`, as of its last pong or heartbeat."""
        self._on_reachability = on_reachability
        self._last_protocol_error = ""
        self._suspicion_end_s = -math.inf

    @property
    def is_suspected(self) -> bool:
        """Whether the peer is dead or slow, or was within `_SUSPICION_TTL_S`."""
        return time.monotonic() < self._suspicion_end_s

    def set_available(self, is_available: bool) -> None:
        if is_available:
            self._suspicion_end_s = min(self._suspicion_end_s, time.monotonic() + _SUSPICION_TTL_S)
        else:
            self._suspicion_end_s = math.inf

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
