"""Limits per end user at one node, in memory that all of its entries share."""

import contextlib
import ctypes
import mmap
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager

from xxhash import xxh3_64_intdigest

from stickymoe.errors import BusyError

SLOT_COUNT = 1 << 21
"""Names whose hashes select one slot share its limits. So no slot has to be freed."""


class _Slot(ctypes.Structure):
    _fields_ = (("active_count", ctypes.c_int64), ("full_time_s", ctypes.c_double))
    active_count: int
    full_time_s: float
    """When its token bucket is full again."""


class UserLimiter:
    def __init__(self, lock: AbstractContextManager[object]) -> None:
        self._lock = lock
        array_type = _Slot * SLOT_COUNT
        self._slots = array_type.from_buffer(mmap.mmap(-1, ctypes.sizeof(array_type)))

    @contextlib.contextmanager
    def count_use(
        self, user_key: str, unit: str, max_concurrent: int | None, max_per_minute: int | None
    ) -> Iterator[None]:
        """Count one of `unit`, such as "turns", or raise BusyError without counting it."""
        slot: _Slot = self._slots[xxh3_64_intdigest(f"{unit} {user_key}".encode()) % SLOT_COUNT]
        now_s = time.monotonic()
        with self._lock:
            if max_concurrent is not None and slot.active_count >= max_concurrent:
                raise BusyError(f"the end user is at {max_concurrent} concurrent {unit}")
            if max_per_minute is not None:
                debt_s = max(slot.full_time_s - now_s, 0.0) + 60 / max_per_minute
                if debt_s > 60:
                    message = f"the end user is at {max_per_minute} {unit} per minute"
                    raise BusyError(message, retry_after_s=debt_s - 60)
                slot.full_time_s = now_s + debt_s
            slot.active_count += 1
        try:
            yield
        finally:
            with self._lock:
                slot.active_count -= 1
