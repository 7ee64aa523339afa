"""Deletes the dialogues whose last turn is older than the topology's `retention_days`.

Each replica scans its own log file for candidates. A quorum read confirms each one, and the
tombstone competes with any new turn for the same log slot, so a saved turn is never expired early.
Of the settings of a dialogue's replicas, the longest applies, so a stale one deletes nothing.
An id whose first turn was never saved is deleted too, since only a tombstone can end its promise.
"""

import asyncio
import contextlib
import math
import random

from stickymoe.dialogues.keys import (
    parse_dialogue_key,
)
from stickymoe.dialogues.storage.cluster_clock import ClusterClock
from stickymoe.dialogues.storage.key_aliases import is_alias
from stickymoe.dialogues.storage.records import decode_record
from stickymoe.dialogues.storage.restore_marker import RestoreMarker
from stickymoe.errors import RetryableError
from stickymoe.tasks import contain_failure
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.service import SECONDS_PER_DAY, TurnLog

MIN_SWEEP_INTERVAL_S = 1.0
MAX_SWEEP_INTERVAL_S = 3600.0
# A deletion takes four round trips, and holds its dialogue in memory.
MAX_CONCURRENT_DELETIONS = 16
# The response is infinite if `retention_days` is not set.
GET_RETENTION_DAYS: Method[None, float] = Method("dialogues.get_retention_days", type(None), float)
GET_RETENTION_DAYS_TIMEOUT_S = 5.0


class RetentionSweeper:
    def __init__(self, turn_log: TurnLog, clock: ClusterClock, transport: Transport) -> None:
        self.expired_count = 0
        self._turn_log = turn_log
        self._clock = clock
        self._may_be_restoring = True
        self._transport = transport
        self._retention_days = transport.config.topology.retention_days or math.inf
        transport.register(GET_RETENTION_DAYS, self._serve_retention_days)

    async def sweep_periodically(self) -> None:
        if math.isinf(self._retention_days):
            return
        retention_s = self._retention_days * SECONDS_PER_DAY
        interval_s = min(max(retention_s / 10, MIN_SWEEP_INTERVAL_S), MAX_SWEEP_INTERVAL_S)
        while True:
            # The jitter keeps the nodes from sweeping at the same time.
            await asyncio.sleep(interval_s * random.uniform(0.5, 1.0))
            async with contain_failure("retention sweep"):
                await self.delete_idle_dialogues(retention_s, interval_s)

    async def delete_idle_dialogues(self, retention_s: float, rank_delay_s: float = 0.0) -> None:
        """Each replica of a dialogue waits `rank_delay_s` longer than the previous one."""
        time_s = await self._clock.fetch_confirmed_time()
        tombstone_s = self._transport.config.topology.tombstone_days * SECONDS_PER_DAY
        # A revocation lasts at least as long as a tombstone.
        cutoff_s, unused_cutoff_s = time_s - retention_s, time_s - max(retention_s, tombstone_s)
        days_by_node: dict[str, float | None] = {self._transport.config.name: self._retention_days}
        semaphore = asyncio.Semaphore(MAX_CONCURRENT_DELETIONS)

        async def is_due(key: str, payload: bytes) -> bool:
            if parse_dialogue_key(key) is None or is_alias([payload]):
                return False
            overdue_s = cutoff_s - decode_record(payload).finished_at_s
            rank = await self._fetch_rank(key, days_by_node) if overdue_s > 0 else None
            return rank is not None and overdue_s > rank * rank_delay_s

        async def expire_dialogue(key: str, payload: bytes | None) -> None:
            async with contain_failure("dialogue expiry", backoff_s=0):
                with contextlib.suppress(RetryableError):  # The next sweep retries this key.
                    if payload is None:
                        await self._delete_if_unused(key, unused_cutoff_s)
                    elif not payload:  # A read completes an interrupted deletion.
                        await self._turn_log.open_dialogue(key).read()
                    elif await self._delete_if_idle(key, cutoff_s):
                        self.expired_count += 1
            semaphore.release()

        async with asyncio.TaskGroup() as tasks, contain_failure("retention sweep"):
            async for key, payload in self._turn_log.scan_last_payloads():
                if self._turn_log.is_fenced:  # This process's setting is not its successor's.
                    return
                async with contain_failure("dialogue expiry", backoff_s=0):
                    if not payload or await is_due(key, payload):
                        await semaphore.acquire()
                        tasks.create_task(expire_dialogue(key, payload))
            async for key in self._turn_log.scan_unused_keys(unused_cutoff_s):
                if self._turn_log.is_fenced:
                    return
                if parse_dialogue_key(key) and await self._fetch_rank(key, days_by_node) == 0:
                    await semaphore.acquire()
                    tasks.create_task(expire_dialogue(key, None))

    async def _fetch_rank(self, key: str, days_by_node: dict[str, float | None]) -> int | None:
        """Return how many other replicas expire `key` before this node does.

        Returns None unless most replicas answer, and none has a longer `retention_days`.
        `days_by_node` caches the answers for one sweep, with None for an unreachable node.
        """
        name, members = self._transport.config.name, self._turn_log.shard_map.get_members(key)
        for node in set(members) - days_by_node.keys():
            days_by_node[node] = None
            with contextlib.suppress(RetryableError):
                days_by_node[node] = await self._transport.call(
                    node, GET_RETENTION_DAYS, None, GET_RETENTION_DAYS_TIMEOUT_S
                )
        answers = {node: days for node in members if (days := days_by_node[node]) is not None}
        if 2 * len(answers) <= len(members) or answers.get(name) != max(answers.values()):
            return None
        sweepers = [node for node in answers if answers[node] == self._retention_days]
        return (sweepers.index(name) + self._turn_log.shard_map.get_shard(key)) % len(sweepers)

    async def _serve_retention_days(self, _peer: str, _request: None) -> float:
        return self._retention_days

    async def _delete_if_unused(self, key: str, cutoff_s: float) -> None:
        """Delete the id unless it has a turn, or one has begun after `cutoff_s`."""
        view = self._turn_log.open_dialogue(key)
        await view.read()
        if not view.payloads and 0 < view.promised_at_s < cutoff_s:
            await view.delete_if_length(0)

    async def _delete_if_idle(self, key: str, cutoff_s: float) -> bool:
        """Delete the dialogue unless it has a turn, even a concurrent one, after `cutoff_s`."""
        view = self._turn_log.open_dialogue(key)
        await view.read()
        payloads = view.payloads
        if not payloads or decode_record(payloads[-1]).finished_at_s >= cutoff_s:
            return False
        # A partly restored dialogue looks older than it is. No restore begins beside a dialogue.
        if self._may_be_restoring:
            _, is_restoring = await RestoreMarker(self._turn_log).read_state()
            if is_restoring:
                return False
            self._may_be_restoring = False
        return await view.delete_if_length(len(payloads))
