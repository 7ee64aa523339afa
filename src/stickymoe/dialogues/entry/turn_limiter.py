"""The tenants' turn limits at one node: a concurrency bound and a token bucket."""

from stickymoe.config.api_keys import Tenant
from stickymoe.dialogues.entry.tenant_usage import TenantUsageTable
from stickymoe.errors import BusyError


class TurnLimiter:
    """Takes the limits with each call, so that reloaded ones apply at once."""

    def __init__(self, usage_table: TenantUsageTable) -> None:
        self._usage_table = usage_table

    def acquire_turn(self, tenant: Tenant, now_s: float) -> None:
        """Count a turn until `release_turn`, or raise BusyError without counting it."""
        usage = self._usage_table.get_usage(tenant.name)
        with self._usage_table.lock:
            limit = tenant.max_concurrent_turns
            if limit is not None and usage.turn_count >= limit:
                raise BusyError(f"tenant {tenant.name!r} is at max_concurrent_turns={limit}")
            if (limit := tenant.max_turns_per_minute) is not None:
                turns_per_s = limit / 60
                refill = max(0.0, now_s - usage.refill_time_s) * turns_per_s
                usage.available_turns = min(limit, usage.available_turns + refill)
                usage.refill_time_s = max(now_s, usage.refill_time_s)
                if usage.available_turns < 1:
                    raise BusyError(
                        f"tenant {tenant.name!r} is at max_turns_per_minute={limit}",
                        retry_after_s=(1 - usage.available_turns) / turns_per_s,
                    )
                usage.available_turns -= 1
            usage.turn_count += 1

    def release_turn(self, tenant: Tenant) -> None:
        usage = self._usage_table.get_usage(tenant.name)
        with self._usage_table.lock:
            usage.turn_count -= 1
