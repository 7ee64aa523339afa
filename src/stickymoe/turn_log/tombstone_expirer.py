"""Ends the shard map's periods on schedule, and erases the rows of expired tombstones."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress

from stickymoe.errors import UnavailableError
from stickymoe.tasks import contain_failure
from stickymoe.transport.membership.service import Membership
from stickymoe.turn_log.core.expiry import PERIODS_PER_LIFETIME, advance_period, is_period_over
from stickymoe.turn_log.core.reconfiguration import REBALANCE_STEP_TIMEOUT_S
from stickymoe.turn_log.core.replica import Replica
from stickymoe.turn_log.job_pacer import JobPacer
from stickymoe.turn_log.node_environment import NodeEnvironment

logger = logging.getLogger(__name__)

MAX_POLL_INTERVAL_S = 600.0
MAX_RETRY_INTERVAL_S = 10.0
KEYS_PER_ERASURE = 64


class TombstoneExpirer:
    """The first live member of the map's log ends the periods. A second one does no harm."""

    def __init__(
        self, environment: NodeEnvironment, membership: Membership, lifetime_s: float
    ) -> None:
        self.is_blocked = False
        self._environment = environment
        self._membership = membership
        self._lifetime_s = lifetime_s
        self._pacer = JobPacer(environment)
        interval_s = lifetime_s / PERIODS_PER_LIFETIME / 10
        self._interval_s = min(
            max(interval_s, environment.timeouts.min_expiry_interval_s), MAX_POLL_INTERVAL_S
        )

    async def advance_periodically(self, fetch_time: Callable[[], Awaitable[float]]) -> None:
        while True:
            retry_interval_s = min(self._interval_s, MAX_RETRY_INTERVAL_S)
            await asyncio.sleep(retry_interval_s if self.is_blocked else self._interval_s)
            async with contain_failure("expire tombstones"):
                with suppress(UnavailableError, TimeoutError):
                    async with asyncio.timeout(REBALANCE_STEP_TIMEOUT_S):
                        await self._advance_if_due(fetch_time)

    async def _advance_if_due(self, fetch_time: Callable[[], Awaitable[float]]) -> None:
        environment, shard_map = self._environment, self._environment.shard_map
        members = filter(self._membership.is_alive, shard_map.get_members(shard_map.log_key))
        is_blocked = False
        if next(members, None) == environment.name:
            time_s = await fetch_time()
            if is_period_over(shard_map, time_s, self._lifetime_s):
                await advance_period(environment, time_s, self._lifetime_s)
                is_blocked = environment.shard_map.period == shard_map.period
        if is_blocked and not self.is_blocked:
            logger.info("tombstone expiry waits until every log replica votes and no shard moves")
        self.is_blocked = is_blocked

    async def erase_periodically(self) -> None:
        while True:
            await asyncio.sleep(self._interval_s)
            async with contain_failure("erase expired tombstones"):
                with suppress(UnavailableError):
                    while await self._pacer.run_job(_erase_expired_keys):
                        pass


def _erase_expired_keys(replica: Replica) -> bool:
    replica.check_active()
    return replica.store.erase_expired_keys(KEYS_PER_ERASURE)
