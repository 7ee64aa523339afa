"""Deletes the dialogues whose last turn is older than the topology's `retention_days`.

Each replica scans its own log file for candidates. A quorum read confirms each one, and the
tombstone competes with any new turn for the same log slot, so a saved turn is never expired early.
"""

import asyncio
import contextlib
import logging
import random

from stickymoe.dialogues.cluster_clock import ClusterClock
from stickymoe.dialogues.history_index import is_record_key
from stickymoe.dialogues.records import decode_record
from stickymoe.errors import RetryableError
from stickymoe.turn_log.service import TurnLog

SECONDS_PER_DAY = 86_400
MIN_SWEEP_INTERVAL_S = 1.0
MAX_SWEEP_INTERVAL_S = 3600.0

logger = logging.getLogger(__name__)


class RetentionSweeper:
    def __init__(
        self, turn_log: TurnLog, clock: ClusterClock, retention_days: float | None
    ) -> None:
        self.expired_count = 0
        self._turn_log = turn_log
        self._clock = clock
        self._retention_days = retention_days

    async def sweep_periodically(self) -> None:
        if self._retention_days is None:
            return
        retention_s = self._retention_days * SECONDS_PER_DAY
        interval_s = min(max(retention_s / 10, MIN_SWEEP_INTERVAL_S), MAX_SWEEP_INTERVAL_S)
        while True:
            # The jitter keeps the replicas of a shard from proposing at the same time.
            await asyncio.sleep(interval_s * random.uniform(0.5, 1.0))
            try:
                await self.delete_idle_dialogues(retention_s)
            except RetryableError as error:
                logger.warning("retention sweep deferred", extra={"reason": error.message})

    async def delete_idle_dialogues(self, retention_s: float) -> None:
        cutoff_s = await self._clock.fetch_confirmed_time() - retention_s
        async for key, payload in self._turn_log.scan_last_payloads():
            with contextlib.suppress(RetryableError):  # The next sweep retries this key.
                if not payload:  # The tombstone of an interrupted deletion, which a read completes.
                    await self._turn_log.open_dialogue(key).read()
                elif not is_record_key(key) and decode_record(payload).finished_at_s < cutoff_s:
                    self.expired_count += await self._delete_if_idle(key, cutoff_s)

    async def _delete_if_idle(self, key: str, cutoff_s: float) -> bool:
        """Delete the dialogue unless it has a turn, even a concurrent one, after `cutoff_s`."""
        view = self._turn_log.open_dialogue(key)
        await view.read()
        payloads = view.payloads
        if not payloads or decode_record(payloads[-1]).finished_at_s >= cutoff_s:
            return False
        return await view.delete_if_length(len(payloads))
