"""The counters behind each tenant's limits, in memory that all entries of a node share."""

import contextlib
import ctypes
import math
import mmap
from contextlib import AbstractContextManager

from xxhash import xxh3_64_intdigest

from stickymoe.dialogues.entry.user_limiter import UserLimiter
from stickymoe.errors import UnavailableError

MAX_TENANT_COUNT = 1 << 20
"""Of the tenants that send a request in a node's lifetime. Unused slots take no memory."""


class RequestUsage(ctypes.Structure):
    _fields_ = (("request_count", ctypes.c_int64), ("byte_count", ctypes.c_int64))
    request_count: int
    byte_count: int


class TenantUsage(ctypes.Structure):
    _fields_ = (
        ("name_hash", ctypes.c_uint64),
        ("turn_count", ctypes.c_int64),
        ("available_turns", ctypes.c_double),
        ("refill_time_s", ctypes.c_double),
        ("requests", RequestUsage),
        ("replay_requests", RequestUsage),
    )
    name_hash: int
    turn_count: int
    available_turns: float
    refill_time_s: float
    requests: RequestUsage
    replay_requests: RequestUsage


class TenantUsageTable:
    """Processes that are forked after its construction share it, and then need a shared `lock`.

    Hold `lock` while reading or changing a `TenantUsage`.
    """

    def __init__(self, lock: AbstractContextManager[object] | None = None) -> None:
        self.lock = lock or contextlib.nullcontext()
        self.users = UserLimiter(self.lock)
        array_type = TenantUsage * MAX_TENANT_COUNT
        self._slots = array_type.from_buffer(mmap.mmap(-1, ctypes.sizeof(array_type)))
        self._known_usages: dict[str, TenantUsage] = {}

    def get_usage(self, tenant_name: str) -> TenantUsage:
        """Call it without `lock`."""
        if (usage := self._known_usages.get(tenant_name)) is None:
            with self.lock:
                usage = self._known_usages[tenant_name] = self._claim_slot(tenant_name)
        return usage

    def _claim_slot(self, tenant_name: str) -> TenantUsage:
        name_hash = xxh3_64_intdigest(tenant_name.encode()) or 1
        for index in range(name_hash, name_hash + MAX_TENANT_COUNT):
            usage: TenantUsage = self._slots[index % MAX_TENANT_COUNT]
            if not usage.name_hash:
                usage.name_hash, usage.available_turns = name_hash, math.inf
            if usage.name_hash == name_hash:
                return usage
        raise UnavailableError(f"this node has served {MAX_TENANT_COUNT} tenants since its start")
