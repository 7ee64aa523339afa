"""Deletes the dialogues whose last turn is older than the topology's `retention_days`.

Each replica scans its own log file for candidates. A quorum read confirms each one, and the
tombstone competes with any new turn for the same log slot, so a saved turn is never expired early.
"""

import asyncio
import contextlib
import logging
import random
import time

from stickymoe.dialogues.deletion import DialogueDeleter
from stickymoe.dialogues.history_index import is_record_key
from stickymoe.dialogues.records import decode_record
from stickymoe.errors import RetryableError, UnavailableError
from stickymoe.transport.membership import Membership
from stickymoe.transport.rpc import Method
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.service import TurnLog

GET_TIME: Method[None, float] = Method("dialogues.get_time", type(None), float)
GET_TIME_TIMEOUT_S = 2.0
SECONDS_PER_DAY = 86_400
MIN_SWEEP_INTERVAL_S = 1.0
MAX_SWEEP_INTERVAL_S = 3600.0

logger = logging.getLogger(__name__)


class RetentionSweeper:
    def __init__(
        self,
        turn_log: TurnLog,
        deleter: DialogueDeleter,
        transport: Transport,
        membership: Membership,
    ) -> None:
        self.expired_count = 0
        self._turn_log = turn_log
        self._deleter = deleter
        self._transport = transport
        self._membership = membership
        transport.register(GET_TIME, self._serve_time)

    async def sweep_periodically(self) -> None:
        if (retention_days := self._transport.config.topology.retention_days) is None:
            return
        retention_s = retention_days * SECONDS_PER_DAY
        interval_s = min(max(retention_s / 10, MIN_SWEEP_INTERVAL_S), MAX_SWEEP_INTERVAL_S)
        while True:
            # The jitter keeps the replicas of a shard from proposing at the same time.
            await asyncio.sleep(interval_s * random.uniform(0.5, 1.0))
            try:
                await self.delete_idle_dialogues(retention_s)
            except RetryableError as error:
                logger.warning("retention sweep deferred", extra={"reason": error.message})

    async def delete_idle_dialogues(self, retention_s: float) -> None:
        cutoff_s = await self._fetch_confirmed_time() - retention_s
        async for key, payload in self._turn_log.scan_last_payloads():
            with contextlib.suppress(RetryableError):  # The next sweep retries this key.
                if not payload:  # The tombstone of an interrupted deletion, which a read completes.
                    await self._turn_log.open_dialogue(key).read()
                elif not is_record_key(key) and decode_record(payload).finished_at_s < cutoff_s:
                    view = self._turn_log.open_dialogue(key)
                    self.expired_count += await self._deleter.delete_if_idle(key, view, cutoff_s)

    def read_clock(self) -> float:
        return time.time()

    async def _fetch_confirmed_time(self) -> float:
        """Return the earlier clock of two sites, so that one fast clock deletes nothing early."""
        config = self._transport.config
        peers = [
            node.name
            for node in config.nodes
            if node.site != config.address.site and self._membership.is_alive(node.name)
        ]
        if not peers:
            raise UnavailableError("no other site is reachable to confirm the time")
        peer = random.choice(peers)
        peer_time_s = await self._transport.call(peer, GET_TIME, None, GET_TIME_TIMEOUT_S)
        return min(self.read_clock(), peer_time_s)

    async def _serve_time(self, _peer: str, _request: None) -> float:
        return self.read_clock()
