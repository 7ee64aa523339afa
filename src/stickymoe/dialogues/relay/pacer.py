"""The jitter buffer of a reply at its entry node (journal/token-pacing.md).

A pass yields a varying number of tokens after a varying time, and the home sends them in batches.
The SLO judges the slowest tenth of the gaps, so a stream releases its tokens at a nearly constant
rate, which is slowest while its buffer is low.
"""

import asyncio
import time
from collections.abc import Callable

from stickymoe.slo import MAX_TTFT_S, ON_TIME_TOKEN_INTERVAL_S
from stickymoe.ticks import MAX_BUFFERED_TOKENS, TICK_NS, get_tick_phase_ns

SLOT_NS = TICK_NS // 5
"""Releases are rounded to slots, so that one wakeup serves many streams."""

_GAP_SLOTS = (10, 10, 10, 10, 10, 9, 9, 9, 8)
"""By the count of tokens that remain buffered. The last value applies to any higher count."""
_MIN_GAP_SLOTS = 5
_CLIENT_DELAY_NS = 20_000_000
"""Allowed for the client's round trip, which counts toward each token's on-time deadline."""
_MAX_DEADLINE_MARGIN_SLOTS = 4
"""Against a late timer, a token leaves one slot early for each token that is buffered behind it."""
_ON_TIME_INTERVAL_SLOTS = round(ON_TIME_TOKEN_INTERVAL_S * 1e9 / SLOT_NS)


def get_nearest_slot(time_ns: int) -> int:
    return (time_ns - get_tick_phase_ns() + SLOT_NS // 2) // SLOT_NS


class ReleaseSchedule:
    """Decides when a stream's buffered tokens leave. It has no clock and no I/O."""

    __slots__ = ("_deadline_slot", "next_slot")

    def __init__(self, request_ns: int) -> None:
        self.next_slot = 0
        """The earliest slot for the next release."""
        first_deadline_ns = request_ns + round(MAX_TTFT_S * 1e9) - _CLIENT_DELAY_NS
        self._deadline_slot: int | None = get_nearest_slot(first_deadline_ns - SLOT_NS // 2)

    def plan_release(self, buffered_count: int, slot: int) -> int:
        """Return how many of `buffered_count` tokens leave at `slot`, and advance `next_slot`."""
        excess_count = buffered_count - MAX_BUFFERED_TOKENS
        release_count = 1 + excess_count // 2 if excess_count > 0 else 1
        remaining_count = buffered_count - release_count
        self.next_slot = slot + _GAP_SLOTS[min(remaining_count, len(_GAP_SLOTS) - 1)]
        if self._deadline_slot is not None:
            self._keep_on_time(slot, release_count, remaining_count)
        return release_count

    def _keep_on_time(self, slot: int, release_count: int, remaining_count: int) -> None:
        """Buffering must not make a token late while all earlier ones were on time."""
        assert self._deadline_slot is not None
        if slot > self._deadline_slot + _CLIENT_DELAY_NS // SLOT_NS:
            self._deadline_slot = None
            return
        self._deadline_slot += release_count * _ON_TIME_INTERVAL_SLOTS
        due_slot = self._deadline_slot - min(
            max(remaining_count - 1, 0), _MAX_DEADLINE_MARGIN_SLOTS
        )
        self.next_slot = min(self.next_slot, max(due_slot, slot + _MIN_GAP_SLOTS))


class SlotTimer:
    """Runs the callbacks of each slot from one event loop timer. A callback must not raise."""

    def __init__(self) -> None:
        self._callbacks: dict[int, list[Callable[[int], None]]] = {}

    def call_at_slot(self, slot: int, callback: Callable[[int], None]) -> None:
        """`callback` gets the slot in which it runs, which is later if the event loop lags."""
        if (callbacks := self._callbacks.get(slot)) is None:
            callbacks = self._callbacks[slot] = []
            delay_ns = slot * SLOT_NS + get_tick_phase_ns() - time.monotonic_ns()
            asyncio.get_running_loop().call_later(delay_ns / 1e9, self._run_callbacks, slot)
        callbacks.append(callback)

    def _run_callbacks(self, slot: int) -> None:
        current_slot = max(slot, get_nearest_slot(time.monotonic_ns()))
        for callback in self._callbacks.pop(slot):
            callback(current_slot)
