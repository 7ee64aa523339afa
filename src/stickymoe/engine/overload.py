"""Decides which turns a nearly full node refuses (journal/overload.md).

Each class of turn has its own pressure limit, so the last capacity goes to the turns that gain most
from it. Under sustained overload the node then serves some dialogues well, instead of all of them
late. The size of a turn plays no part, so long dialogues are not starved.
"""

import math
from collections import OrderedDict

_BACK_TO_BACK_PRESSURE_LIMIT = 0.96
"""For a turn that queued at its client. Such queues would outlast a surge by minutes."""
_RETRY_PRESSURE_LIMIT = 0.86
"""For a turn that has already missed the SLO: it was refused, or queued behind one that was."""
# Pressure fluctuates by more than these limits differ. So while many clients wait, each refusal of
# a first attempt also closes the node to retries for a while, unless it becomes idle.
_RETRY_HOLDOFF_S = 6.0
_MIN_HOLDOFF_WAITING_COUNT = 8
_IDLE_PRESSURE = 0.6
_MAX_CONSECUTIVE_FIRST_ATTEMPTS = 30
"""After this many, one retry competes as a first attempt, so that retries always progress."""
_BACK_TO_BACK_INTERVAL_S = 0.5
# A refusal costs a relay and a quorum read, and so delays the tokens that the entry node relays.
_RETRIES_PER_S = 10.0
_MAX_RETRY_AFTER_S = 25.0
# A client counts as waiting for this long, or for this multiple of its `Retry-After`.
_MIN_REFUSAL_TTL_S, _REFUSAL_TTL_FACTOR = 10.0, 1.5
_MAX_TURN_DURATION_S = 300.0


class _ExpiringKeys:
    def __init__(self, ttl_s: float) -> None:
        self.ttl_s = ttl_s
        self._times_s: OrderedDict[str, float] = OrderedDict()

    def __len__(self) -> int:
        return len(self._times_s)

    def add(self, key: str, now_s: float) -> None:
        self.discard(key, now_s)
        self._times_s[key] = now_s

    def discard(self, key: str, now_s: float) -> bool:
        """Return whether `key` was added at most `ttl_s` ago."""
        self.remove_expired(now_s)
        return self._times_s.pop(key, None) is not None

    def remove_expired(self, now_s: float) -> None:
        while self._times_s and next(iter(self._times_s.values())) < now_s - self.ttl_s:
            self._times_s.popitem(last=False)


class OverloadGate:
    def __init__(self) -> None:
        self._refused_keys = _ExpiringKeys(_MIN_REFUSAL_TTL_S)
        self._ended_keys = _ExpiringKeys(_BACK_TO_BACK_INTERVAL_S)
        self._late_keys = _ExpiringKeys(_MAX_TURN_DURATION_S)
        self._late_ended_keys = _ExpiringKeys(_BACK_TO_BACK_INTERVAL_S)
        self._first_attempt_count = 0
        self._retry_start_s = -math.inf

    def count_waiting_clients(self, now_s: float) -> int:
        self._refused_keys.remove_expired(now_s)
        return len(self._refused_keys)

    def try_admit(self, key: str, pressure: float, now_s: float) -> bool:
        """Return whether the dialogue `key` may start a turn. A `pressure` of 1 is a full node."""
        limit = _BACK_TO_BACK_PRESSURE_LIMIT if self._ended_keys.discard(key, now_s) else 1
        is_retry = self._refused_keys.discard(key, now_s)
        is_retry |= self._late_ended_keys.discard(key, now_s)
        if is_retry and self._first_attempt_count < _MAX_CONSECUTIVE_FIRST_ATTEMPTS:
            limit = _RETRY_PRESSURE_LIMIT if now_s >= self._retry_start_s else _IDLE_PRESSURE
        if pressure > limit:
            self._refused_keys.add(key, now_s)
            ttl_s = _REFUSAL_TTL_FACTOR * self.get_retry_after_s()
            self._refused_keys.ttl_s = max(ttl_s, _MIN_REFUSAL_TTL_S)
            if not is_retry and self._has_many_waiting_clients(now_s):
                self._retry_start_s = now_s + _RETRY_HOLDOFF_S
            return False
        self._first_attempt_count = 0 if is_retry else self._first_attempt_count + 1
        if is_retry:
            self._late_keys.add(key, now_s)
        return True

    def record_end(self, key: str, now_s: float) -> None:
        self._ended_keys.add(key, now_s)
        if self._late_keys.discard(key, now_s) and self._has_many_waiting_clients(now_s):
            self._late_ended_keys.add(key, now_s)

    def get_retry_after_s(self) -> float:
        """Return the delay that keeps the waiting clients' retries near `_RETRIES_PER_S`."""
        return min(max(len(self._refused_keys) / _RETRIES_PER_S, 1), _MAX_RETRY_AFTER_S)

    def _has_many_waiting_clients(self, now_s: float) -> bool:
        return self.count_waiting_clients(now_s) >= _MIN_HOLDOFF_WAITING_COUNT
