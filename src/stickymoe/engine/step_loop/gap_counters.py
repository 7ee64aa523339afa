"""Counts token gaps where the event loop sends them, so that every cause of delay is included."""

from dataclasses import dataclass

from stickymoe.slo import MAX_SLOWEST_TENTH_GAP_S

_SLOW_GAP_NS = round(MAX_SLOWEST_TENTH_GAP_S * 1e9)


@dataclass(slots=True)
class GapCounters:
    token_gaps: int = 0
    token_gap_ns: int = 0
    slow_token_gaps: int = 0

    def record_tokens(self, token_count: int, gap_ns: int) -> None:
        """Record tokens that are sent together, `gap_ns` after their stream's previous one."""
        self.token_gaps += token_count
        self.token_gap_ns += gap_ns
        self.slow_token_gaps += gap_ns > _SLOW_GAP_NS
