"""Gives priority to the turn that has been refused for longest, whatever refused it.

Small turns take each resource as soon as it is free, so a large one might otherwise never fit.
"""

import math
from collections import OrderedDict
from typing import NamedTuple

MIN_WAIT_S = 45.0
MIN_ADMISSION_INTERVAL_S = 2.0
_OLD_WAIT_FRACTION = 0.75
# A client that honours `Retry-After` returns within the first time. A new dialogue also tries other
# nodes, so its wait is remembered for longer.
_MAX_RETRY_INTERVAL_S, WAITER_TTL_S = 30.0, 90.0
# A reservation refuses all other turns, and the running ones may last for minutes. It lapses
# without a retry, which can take 10 s to pass an overloaded entry node.
_MAX_RESERVATION_S, _RESERVATION_TTL_S = 20.0, 12.0
_MAX_RESERVED_TIME_FRACTION = 1 / 4


class _Waiter(NamedTuple):
    first_refusal_s: float
    last_refusal_s: float


class StarvationGuard:
    def __init__(self) -> None:
        self._waiters: OrderedDict[str, _Waiter] = OrderedDict()
        self._next_admission_s = self._next_reservation_s = -math.inf
        self._reserving_key: str | None = None
        self._reservation_start_s = self._reservation_end_s = -math.inf

    def record_refusal(self, key: str, now_s: float) -> None:
        waiters = self._waiters
        while waiters and next(iter(waiters.values())).last_refusal_s < now_s - WAITER_TTL_S:
            waiters.popitem(last=False)
        waiters[key] = waiters.pop(key, _Waiter(now_s, now_s))._replace(last_refusal_s=now_s)

    def record_admission(self, key: str, has_priority: bool, now_s: float) -> None:
        self._waiters.pop(key, None)
        if has_priority:
            self._next_admission_s = now_s + MIN_ADMISSION_INTERVAL_S
        if key == self._reserving_key:
            self._end_reservation(now_s)

    def has_priority(self, key: str, now_s: float) -> bool:
        """Return whether `key` has waited for `MIN_WAIT_S`, and nearly as long as any other."""
        if self.is_memory_reserved(now_s):
            return key == self._reserving_key
        waiter = self._waiters.get(key)
        if waiter is None or waiter.last_refusal_s < now_s - WAITER_TTL_S:
            return False
        wait_s = now_s - waiter.first_refusal_s
        if wait_s < MIN_WAIT_S or now_s < self._next_admission_s:
            return False
        return all(
            wait_s >= _OLD_WAIT_FRACTION * (other.last_refusal_s - other.first_refusal_s)
            for other in self._waiters.values()
            if other.last_refusal_s > now_s - _MAX_RETRY_INTERVAL_S
        )

    def reserve_memory(self, key: str, now_s: float) -> bool:
        """Keep the memory that running turns free for `key`. Return whether that is in force."""
        if not self.is_memory_reserved(now_s):
            if now_s < self._next_reservation_s:
                return False
            self._reserving_key, self._reservation_start_s = key, now_s
        self._reservation_end_s = min(
            now_s + _RESERVATION_TTL_S, self._reservation_start_s + _MAX_RESERVATION_S
        )
        return True

    def is_memory_reserved(self, now_s: float) -> bool:
        if self._reserving_key is not None and now_s > self._reservation_end_s:
            self._waiters.pop(self._reserving_key, None)  # It must not delay the others again.
            self._end_reservation(self._reservation_end_s)
        return self._reserving_key is not None

    def get_reserving_key(self, now_s: float) -> str | None:
        return self._reserving_key if self.is_memory_reserved(now_s) else None

    def _end_reservation(self, end_s: float) -> None:
        start_s, self._reserving_key = self._reservation_start_s, None
        self._next_reservation_s = start_s + (end_s - start_s) / _MAX_RESERVED_TIME_FRACTION
