"""Decides which turns a nearly full node refuses (journal/overload.md).

Each class of turn has its own pressure limit, so the last capacity goes to the turns that gain most
from it. Under sustained overload the node then serves some dialogues well, instead of all of them
late. The size of a turn plays no part, so long dialogues are not starved.

    first attempt   admitted until the node is full
    back-to-back    follows its predecessor at once, so it had queued at its client
    retry           was refused, or queued behind a turn that was: it has missed the SLO already

Refused first attempts fill a leaky bucket. While it is nearly full, the overload is *sustained*:
the node keeps a margin on its token gaps, and refuses back-to-back turns. Retries wait for longer,
in a *holdoff*. After a surge the node thus finishes its running turns before the clients' backlog.
"""

import math
from collections import OrderedDict
from collections.abc import Callable

_BACK_TO_BACK_INTERVAL_S = 0.5
_BACK_TO_BACK_PRESSURE_LIMIT = 0.96
_RETRY_PRESSURE_LIMIT = 0.86
_HOLDOFF_PRESSURE_LIMIT = 0.6
# After this many other admissions, the retries that have waited nearly as long as the oldest
# compete as first attempts until one is admitted. So every retry progresses.
_ADMISSIONS_PER_OLD_RETRY, _OLD_WAIT_FRACTION = 30, 0.75

# The bucket's level is the time until it is empty. It rises above one refusal per this many turns.
_TURNS_PER_REFUSAL = 6.0
_MAX_LEVEL_S = 25.0
_RATE_WINDOW_S, _MIN_FINISHED_COUNT = 10.0, 16
# A refused turn is as bad as a slow one, so a few refusals change no limit but that of retries.
_MIN_SUSTAINED_LEVEL_S = 18.0
_INITIAL_HOLDOFF_S = 6.0
"""A holdoff is limited to the bucket's level, and to this plus the duration of the overload."""
_GAP_MARGIN = 0.35
_MIN_BACKLOG_COUNT = 8

# A refusal costs a relay and a quorum read, and so delays the tokens that the entry node relays.
_RETRIES_PER_S = 10.0
_MAX_FIRST_RETRY_AFTER_S, _MAX_RETRY_AFTER_S = 10.0, 25.0
# A client counts as waiting for this long, or for this multiple of its `Retry-After`.
_MIN_REFUSAL_TTL_S, _REFUSAL_TTL_FACTOR = 10.0, 1.5
_MAX_TURN_DURATION_S = 300.0


def _compute_retry_after_s(waiting_count: int, max_delay_s: float) -> float:
    """Return the delay that keeps the waiting clients' retries near `_RETRIES_PER_S`."""
    return min(max(waiting_count / _RETRIES_PER_S, 1), max_delay_s)


class _ExpiringKeys:
    """An expired key is counted until the keys that were added before it have expired too."""

    def __init__(self) -> None:
        self._expiry_times_s: OrderedDict[str, float] = OrderedDict()

    def count_keys(self, now_s: float) -> int:
        while self._expiry_times_s and next(iter(self._expiry_times_s.values())) < now_s:
            self._expiry_times_s.popitem(last=False)
        return len(self._expiry_times_s)

    def has_key(self, key: str, now_s: float) -> bool:
        return self._expiry_times_s.get(key, -math.inf) >= now_s

    def add(self, key: str, now_s: float, ttl_s: float) -> None:
        self.discard(key, now_s)
        self._expiry_times_s[key] = now_s + ttl_s

    def discard(self, key: str, now_s: float) -> bool:
        """Return whether `key` was present and had not expired."""
        self.count_keys(now_s)
        return self._expiry_times_s.pop(key, -math.inf) >= now_s


class OverloadGate:
    """A pressure of 1 is a full node."""

    def __init__(self) -> None:
        self._refused_keys = _ExpiringKeys()
        self._ended_keys = _ExpiringKeys()
        self._late_keys = _ExpiringKeys()
        self._late_ended_keys = _ExpiringKeys()
        self._finished_keys = _ExpiringKeys()
        self._wait_start_times_s: OrderedDict[str, float] = OrderedDict()
        self._other_admission_count = 0
        self._overload_start_s = self._bucket_empty_s = self._holdoff_end_s = -math.inf

    def has_backlog(self, now_s: float) -> bool:
        """Return whether many refused clients are waiting to retry."""
        return self._refused_keys.count_keys(now_s) >= _MIN_BACKLOG_COUNT

    def get_margin(self, now_s: float) -> float:
        """Return the margin on the token gaps that applies to a first attempt."""
        return _GAP_MARGIN * self._is_overload_sustained(now_s)

    def request_admission(
        self, key: str, get_pressure: Callable[[float], float], now_s: float
    ) -> float | None:
        """Return None if the dialogue `key` may start a turn, or else its `Retry-After`.

        `get_pressure` takes a margin on the token gaps.
        """
        is_old = self._is_old_retry(key, now_s)
        is_back_to_back = self._ended_keys.discard(key, now_s)
        is_retry = self._refused_keys.discard(key, now_s)
        is_retry |= self._late_ended_keys.discard(key, now_s)
        margin, limit = self.get_margin(now_s), 1.0
        if is_retry and not (is_old and self._other_admission_count >= _ADMISSIONS_PER_OLD_RETRY):
            limit = _RETRY_PRESSURE_LIMIT
            if self.has_backlog(now_s):
                margin = _GAP_MARGIN
                limit = _HOLDOFF_PRESSURE_LIMIT if now_s < self._holdoff_end_s else limit
        elif is_back_to_back and not is_retry:
            is_held_off = self._is_overload_sustained(now_s)
            limit = _HOLDOFF_PRESSURE_LIMIT if is_held_off else _BACK_TO_BACK_PRESSURE_LIMIT
        if get_pressure(margin) > limit:
            if not (is_retry or is_back_to_back):
                self._fill_bucket(now_s)
            return self._record_refusal(key, is_retry, now_s)
        self._other_admission_count = 0 if is_old else self._other_admission_count + 1
        self._wait_start_times_s.pop(key, None)
        if is_retry:
            self._late_keys.add(key, now_s, _MAX_TURN_DURATION_S)
        return None

    def record_end(self, key: str, now_s: float) -> None:
        self._ended_keys.add(key, now_s, _BACK_TO_BACK_INTERVAL_S)
        self._finished_keys.add(key, now_s, _RATE_WINDOW_S)
        if self._late_keys.discard(key, now_s) and self.has_backlog(now_s):
            self._late_ended_keys.add(key, now_s, _BACK_TO_BACK_INTERVAL_S)

    def _is_old_retry(self, key: str, now_s: float) -> bool:
        start_times_s = self._wait_start_times_s
        while start_times_s and not self._refused_keys.has_key(next(iter(start_times_s)), now_s):
            start_times_s.popitem(last=False)
        if not self._refused_keys.has_key(key, now_s):
            start_times_s.pop(key, None)
            return False
        longest_wait_s = now_s - next(iter(start_times_s.values()))
        return now_s - start_times_s[key] >= _OLD_WAIT_FRACTION * longest_wait_s

    def _is_overload_sustained(self, now_s: float) -> bool:
        return self._bucket_empty_s - now_s > _MIN_SUSTAINED_LEVEL_S

    def _fill_bucket(self, now_s: float) -> None:
        finished_count = max(self._finished_keys.count_keys(now_s), _MIN_FINISHED_COUNT)
        if now_s >= self._bucket_empty_s:
            self._overload_start_s = self._bucket_empty_s = now_s
        increment_s = _TURNS_PER_REFUSAL * _RATE_WINDOW_S / finished_count
        self._bucket_empty_s = min(self._bucket_empty_s + increment_s, now_s + _MAX_LEVEL_S)
        max_holdoff_s = _INITIAL_HOLDOFF_S + now_s - self._overload_start_s
        self._holdoff_end_s = min(self._bucket_empty_s, now_s + max_holdoff_s)

    def _record_refusal(self, key: str, is_retry: bool, now_s: float) -> float:
        """Return the client's `Retry-After`."""
        self._wait_start_times_s.setdefault(key, now_s)
        max_delay_s = _MAX_RETRY_AFTER_S if is_retry else _MAX_FIRST_RETRY_AFTER_S
        delay_s = _compute_retry_after_s(self._refused_keys.count_keys(now_s), max_delay_s)
        self._refused_keys.add(key, now_s, max(_REFUSAL_TTL_FACTOR * delay_s, _MIN_REFUSAL_TTL_S))
        return delay_s


class RebuildWaiters:
    """Counts the clients whose rebuilds were refused, to keep their retries near a fixed rate."""

    def __init__(self) -> None:
        self._keys = _ExpiringKeys()

    def has_clients(self, now_s: float) -> bool:
        return self._keys.count_keys(now_s) > 0

    def add_client(self, key: str, now_s: float) -> float:
        """Return the client's `Retry-After`."""
        self._keys.add(key, now_s, _REFUSAL_TTL_FACTOR * _MAX_FIRST_RETRY_AFTER_S)
        return _compute_retry_after_s(self._keys.count_keys(now_s), _MAX_FIRST_RETRY_AFTER_S)

    def remove_client(self, key: str, now_s: float) -> None:
        self._keys.discard(key, now_s)
