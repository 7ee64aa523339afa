"""Limits the CPU time of bulk work on a replica: catch-up, copies of shards, and erasures.

That work shares the storage thread with votes, and the GIL with the event loop.
See journal/turn-log-growth.md.
"""

import asyncio
import time
from collections.abc import Callable

from stickymoe.turn_log.core.environment import ArgumentsT, Environment, ResultT
from stickymoe.turn_log.core.replica import Replica

MAX_CPU_FRACTION = 0.2
# An ordinary restart or repair needs less, and is never delayed.
BURST_CPU_TIME_S = 0.25
# Such a job commits by itself, so that its writes to the disk count too. Others share an fsync.
MIN_BULK_CPU_TIME_S = 0.002
# After a longer job, for example one that opened the file, the next one still starts soon.
MAX_DELAY_S = 1.0


class JobPacer:
    """A token bucket of CPU time. While it is empty, jobs run one at a time, in FIFO order."""

    def __init__(self, environment: Environment) -> None:
        self._environment = environment
        self._lock = asyncio.Lock()
        self._refill_time_s = 0.0  # When the bucket is full again, by `time.monotonic`.

    async def run_job(
        self, function: Callable[[Replica, *ArgumentsT], ResultT], *arguments: *ArgumentsT
    ) -> ResultT:
        """Like `Environment.run_on_replica`."""

        def run_and_charge(replica: Replica) -> ResultT:
            start_s = time.thread_time()
            try:
                result = function(replica, *arguments)
                if time.thread_time() - start_s >= MIN_BULK_CPU_TIME_S:
                    replica.store.commit()
                return result
            finally:
                cost_s = min((time.thread_time() - start_s) / MAX_CPU_FRACTION, MAX_DELAY_S)
                self._refill_time_s = max(self._refill_time_s, time.monotonic()) + cost_s

        if self._get_delay_s() <= 0 and not self._lock.locked():
            return await self._environment.run_on_replica(run_and_charge)
        async with self._lock:
            await asyncio.sleep(self._get_delay_s())
            return await self._environment.run_on_replica(run_and_charge)

    def _get_delay_s(self) -> float:
        return self._refill_time_s - time.monotonic() - BURST_CPU_TIME_S / MAX_CPU_FRACTION
