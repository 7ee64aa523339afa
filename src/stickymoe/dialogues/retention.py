"""Deletes the dialogues whose last turn is older than the topology's `retention_days`.

Each replica scans its own log file for candidates. A quorum read confirms each one, and the
tombstone competes with any new turn for the same log slot, so a saved turn is never expired early.
Of the settings of a dialogue's replicas, the longest applies, so a stale one deletes nothing.
"""

import asyncio
import contextlib
import math
import random

from stickymoe.dialogues.cluster_clock import ClusterClock
from stickymoe.dialogues.history_index import is_record_key
from stickymoe.dialogues.records import decode_record
from stickymoe.errors import RetryableError
from stickymoe.tasks import contain_failure
from stickymoe.transport.rpc import Method
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.service import TurnLog

SECONDS_PER_DAY = 86_400
MIN_SWEEP_INTERVAL_S = 1.0
MAX_SWEEP_INTERVAL_S = 3600.0
# The response is infinite if `retention_days` is not set.
GET_RETENTION_DAYS: Method[None, float] = Method("dialogues.get_retention_days", type(None), float)
GET_RETENTION_DAYS_TIMEOUT_S = 5.0


class RetentionSweeper:
    def __init__(self, turn_log: TurnLog, clock: ClusterClock, transport: Transport) -> None:
        self.expired_count = 0
        self._turn_log = turn_log
        self._clock = clock
        self._transport = transport
        self._retention_days = transport.config.topology.retention_days or math.inf
        transport.register(GET_RETENTION_DAYS, self._serve_retention_days)

    async def sweep_periodically(self) -> None:
        if math.isinf(self._retention_days):
            return
        retention_s = self._retention_days * SECONDS_PER_DAY
        interval_s = min(max(retention_s / 10, MIN_SWEEP_INTERVAL_S), MAX_SWEEP_INTERVAL_S)
        while True:
            # The jitter keeps the replicas of a shard from proposing at the same time.
            await asyncio.sleep(interval_s * random.uniform(0.5, 1.0))
            async with contain_failure("retention sweep"):
                await self.delete_idle_dialogues(retention_s)

    async def delete_idle_dialogues(self, retention_s: float) -> None:
        cutoff_s = await self._clock.fetch_confirmed_time() - retention_s
        days_by_node: dict[str, float | None] = {self._transport.config.name: self._retention_days}
        async for key, payload in self._turn_log.scan_last_payloads():
            if self._turn_log.is_fenced:  # This process's setting is not its successor's.
                return
            async with contain_failure("dialogue expiry", backoff_s=0):
                with contextlib.suppress(RetryableError):  # The next sweep retries this key.
                    if not payload:  # An interrupted deletion's tombstone, which a read completes.
                        await self._turn_log.open_dialogue(key).read()
                    elif (
                        not is_record_key(key)
                        and decode_record(payload).finished_at_s < cutoff_s
                        and await self._confirm_retention(key, days_by_node)
                    ):
                        self.expired_count += await self._delete_if_idle(key, cutoff_s)

    async def _confirm_retention(self, key: str, days_by_node: dict[str, float | None]) -> bool:
        """Return whether most replicas of `key` answer, and none has a longer `retention_days`.

        `days_by_node` caches the answers for one sweep, with None for an unreachable node.
        """
        members = self._turn_log.shard_map.get_members(key)
        for node in set(members) - days_by_node.keys():
            days_by_node[node] = None
            with contextlib.suppress(RetryableError):
                days_by_node[node] = await self._transport.call(
                    node, GET_RETENTION_DAYS, None, GET_RETENTION_DAYS_TIMEOUT_S
                )
        answers = [days for node in members if (days := days_by_node[node]) is not None]
        return 2 * len(answers) > len(members) and max(answers) <= self._retention_days

    async def _serve_retention_days(self, _peer: str, _request: None) -> float:
        return self._retention_days

    async def _delete_if_idle(self, key: str, cutoff_s: float) -> bool:
        """Delete the dialogue unless it has a turn, even a concurrent one, after `cutoff_s`."""
        view = self._turn_log.open_dialogue(key)
        await view.read()
        payloads = view.payloads
        if not payloads or decode_record(payloads[-1]).finished_at_s >= cutoff_s:
            return False
        return await view.delete_if_length(len(payloads))
