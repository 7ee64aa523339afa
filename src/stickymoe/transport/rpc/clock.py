"""Estimates the offset between two nodes' monotonic clocks from frame timestamps."""

UNKNOWN_BOUND_NS = -(2**63)

# The bound is relaxed by 100 ppm of elapsed time, so that it follows drifting clocks.
_DRIFT_DIVISOR = 10_000


class ClockOffset:
    """The peer's clock minus the local clock, for one connection.

    A frame arrives after it was sent, so each frame gives a lower bound. The peer's own lower
    bound, negated, is an upper bound. A rebooted peer has a new connection and a new estimate.
    """

    def __init__(self) -> None:
        self.lower_bound_ns = UNKNOWN_BOUND_NS
        self.offset_ns = 0
        self.updated_ns = 0
        self.has_both_bounds = False

    def add_sample(self, sent_ns: int, received_ns: int, peer_bound_ns: int) -> None:
        """Record a frame. `sent_ns` is on the peer's clock, `received_ns` on the local clock."""
        drift_ns = (received_ns - self.updated_ns) // _DRIFT_DIVISOR
        lower_ns = self.lower_bound_ns = max(sent_ns - received_ns, self.lower_bound_ns - drift_ns)
        self.updated_ns = received_ns
        self.has_both_bounds = peer_bound_ns != UNKNOWN_BOUND_NS
        upper_ns = max(lower_ns, -peer_bound_ns) if self.has_both_bounds else lower_ns
        # Nodes on one machine share a clock: zero is always within their bounds, and exact.
        self.offset_ns = 0 if lower_ns <= 0 <= upper_ns else (lower_ns + upper_ns) // 2
