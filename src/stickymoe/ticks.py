"""The instants at which a node does its periodic work.

An event loop that shares its CPU with a worker wakes with cold caches, which costs more than most
callbacks do. Tokens, heartbeats and samples are therefore scheduled on one grid. Its phase is
random: if all nodes sent at once, tokens would queue at a proxy or client that they share. See
journal/event-loop.md.
"""

import random
import time

TICK_NS = 62_500_000
MAX_BUFFERED_TOKENS = 24
"""An entry node releases several tokens at once while a reply's jitter buffer holds more."""
MEAN_RELEASE_GAP_NS = 102_000_000
"""The time per token while it holds fewer, from which a home estimates the buffer's level."""

_PHASE_NS = random.randrange(TICK_NS)


def get_tick_phase_ns() -> int:
    """Return `time.monotonic_ns() % TICK_NS` at the instant of a tick."""
    return _PHASE_NS


def get_aligned_delay_s(interval_s: float) -> float:
    """Return the delay of a periodic task's next run, with `interval_s` rounded to whole ticks.

    The delay is between 0.5 and 1.5 periods, so a timer that fired early does not fire twice.
    """
    period_ns = max(1, round(interval_s * 1e9 / TICK_NS)) * TICK_NS
    elapsed_ns = (time.monotonic_ns() - _PHASE_NS + period_ns // 2) % period_ns
    return (period_ns * 3 // 2 - elapsed_ns) / 1e9


def extend_to_tick_s(delay_s: float) -> float:
    """Return `delay_s` plus the time from its end to the next tick."""
    return delay_s + (_PHASE_NS - time.monotonic_ns() - round(delay_s * 1e9)) % TICK_NS / 1e9
