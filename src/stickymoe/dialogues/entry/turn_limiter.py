"""One tenant's turn limits at one entry node: a concurrency bound and a token bucket."""

import math

from stickymoe.config.api_keys import Tenant
from stickymoe.errors import BusyError


class TurnLimiter:
    """Takes the limits with each call, so that reloaded ones apply at once."""

    def __init__(self) -> None:
        self._turn_count = 0
        self._available_turns = math.inf
        self._refill_time_s = 0.0

    def acquire_turn(self, tenant: Tenant, now_s: float) -> None:
        """Count a turn until `release_turn`, or raise BusyError without counting it."""
        limit = tenant.max_concurrent_turns
        if limit is not None and self._turn_count >= limit:
            raise BusyError(f"tenant {tenant.name!r} is at max_concurrent_turns={limit}")
        if (limit := tenant.max_turns_per_minute) is not None:
            turns_per_s = limit / 60
            refill = (now_s - self._refill_time_s) * turns_per_s
            self._available_turns = min(limit, self._available_turns + refill)
            self._refill_time_s = now_s
            if self._available_turns < 1:
                raise BusyError(
                    f"tenant {tenant.name!r} is at max_turns_per_minute={limit}",
                    retry_after_s=(1 - self._available_turns) / turns_per_s,
                )
            self._available_turns -= 1
        self._turn_count += 1

    def release_turn(self) -> None:
        self._turn_count -= 1
