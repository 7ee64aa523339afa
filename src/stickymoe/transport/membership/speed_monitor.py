"""Decides whether this node is slow: starved of CPU time while its peers are not.

A node's *speed* is the fraction of its cores that it gets while it tries to use all of them.
Overload does not lower it, and a machine that is shared by all nodes lowers theirs alike. See
journal/slow-sites.md.
"""

import asyncio
import contextlib
import logging
import math
import os
import time
from concurrent.futures import ThreadPoolExecutor

from stickymoe.config.node_config import NodeAddress
from stickymoe.native.compiler import kernel
from stickymoe.native.libc import get_monotonic_ns
from stickymoe.tasks import TaskSet
from stickymoe.ticks import get_aligned_delay_s
from stickymoe.transport.membership.service import Membership
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport

logger = logging.getLogger(__name__)

SLOW_SPEED, RECOVERED_SPEED = 0.25, 0.5
PEER_SPEED_RATIO = 3.0
MIN_PEER_SPEED, MAX_PEER_SPEED = 1 / 3, PEER_SPEED_RATIO * SLOW_SPEED
"""Bounds of the speed that a slow node's peers must show. They must not be starved themselves."""
RECOVERY_CHECK_COUNT = 8
RECOVERY_CHECK_INTERVAL_S, SLOW_CHECK_INTERVAL_S = 1.0, 8.0
"""After a passed and a failed check. A failed one makes lightly loaded peers spin too."""
MIN_BACKOFF_S, MAX_BACKOFF_S = 1.0, 32.0
"""After a false alarm. It doubles while alarms recur, as they do on a shared machine."""

_SAMPLE_INTERVAL_S = 0.25
_MIN_SYMPTOM_DURATION_S = 0.7
_MAX_TIMER_DELAY_S = 0.003
# With the first timer error, the event loop has a backlog. With the second, it misses heartbeats.
_MIN_BACKLOG_DELAY_S, _MIN_STALL_DELAY_S = 0.25, 1.0
_MAX_ISOLATED_SPEED = 0.1
_BUSY_USAGE = 0.5
# Three periods of a cgroup's CPU quota.
_PROBE_DURATION_NS = 300_000_000
_MIN_INTERRUPTION_NS = 50_000
# A probe and a worker.
_THREADS_PER_CORE = 2
_COMPARED_PEER_COUNT, _MIN_FASTER_PEER_COUNT = 4, 2
_ANSWER_TIMEOUT_S = 5.0

# One iteration of a starved event loop can take a second. A call would take two more than these.
_CHECK_SPEED: Method[float, None] = Method("speed.check", float, type(None))
_ANSWER_CHECK: Method[bool, None] = Method("speed.answer", bool, type(None))


@kernel
def _spin(duration_ns: int) -> float:
    """Return the fraction of `duration_ns` in which this thread ran."""
    start_ns = now_ns = get_monotonic_ns()
    running_ns = 0
    while now_ns - start_ns < duration_ns:
        previous_ns, now_ns = now_ns, get_monotonic_ns()
        if now_ns - previous_ns < _MIN_INTERRUPTION_NS:
            running_ns += now_ns - previous_ns
    return running_ns / (now_ns - start_ns)


class CpuMeter:
    """Measures the process's CPU time, as a fraction of `core_count` cores."""

    def __init__(self, core_count: int) -> None:
        self._core_count = min(core_count, len(os.sched_getaffinity(0)))
        self._executor = ThreadPoolExecutor(self._core_count, "speed-probe")
        _spin(1)

    def read_clocks(self) -> tuple[float, float]:
        return time.monotonic(), time.process_time()

    def get_usage(self, start_clocks: tuple[float, float]) -> float:
        """Return the fraction that was used since `start_clocks`."""
        wall_s, cpu_s = self.read_clocks()
        return (cpu_s - start_clocks[1]) / (wall_s - start_clocks[0]) / self._core_count

    def measure_speed(self) -> float:
        """Spin on every core. The node's other threads compete, but their CPU time counts too."""
        probes = [self._executor.submit(self._run_probe) for _ in range(self._core_count - 1)]
        return max([self._run_probe(), *(probe.result() for probe in probes)])

    def measure_thread_speed(self) -> float:
        """Spin on the calling thread only, for one period of a cgroup's CPU quota."""
        return _spin(_PROBE_DURATION_NS // 3)

    def _run_probe(self) -> float:
        """CPU time alone is too high: it includes stop signals' handling, and may include steal."""
        start_clocks = self.read_clocks()
        running_fraction = _spin(_PROBE_DURATION_NS)
        return min(self.get_usage(start_clocks), _THREADS_PER_CORE * running_fraction)


class SpeedMonitor:
    """Sets this node's slow flag in `membership`. Construct it before `transport.start()`."""

    def __init__(self, transport: Transport, membership: Membership, meter: CpuMeter) -> None:
        self._transport, self._membership, self._meter = transport, membership, meter
        self._usage, self._speed = 0.0, 1.0
        self._backoff_s = MIN_BACKOFF_S
        self._has_had_peers = False
        self._tasks = TaskSet()
        self._answers: dict[str, bool | None] = {}
        self._verdict_event = asyncio.Event()
        transport.register_notification(_CHECK_SPEED, self._receive_check)
        transport.register_notification(_ANSWER_CHECK, self._record_answer)

    async def start(self) -> None:
        self._tasks.spawn_essential_task(self._monitor_speed())

    async def close(self) -> None:
        await self._tasks.cancel_tasks()

    async def _monitor_speed(self) -> None:
        while True:
            await self._wait_for_slowness()
            logger.warning("node is slow", extra={"speed": round(self._speed, 3)})
            self._membership.set_slow(True)
            await self._wait_for_recovery()
            logger.info("node is no longer slow")
            self._membership.set_slow(False)

    async def _wait_for_slowness(self) -> None:
        self._backoff_s = MIN_BACKOFF_S
        while True:
            start_time = time.monotonic()
            await self._wait_for_symptom()
            if time.monotonic() - start_time > MAX_BACKOFF_S:
                self._backoff_s = MIN_BACKOFF_S
            if await self._confirm_slowness():
                return
            logger.info("speed check passed", extra={"speed": round(self._speed, 3)})
            start_time = time.monotonic()
            while time.monotonic() - start_time < self._backoff_s:  # A sample may reset it.
                await self._take_sample()
            self._backoff_s = min(2 * self._backoff_s, MAX_BACKOFF_S)

    async def _wait_for_symptom(self) -> None:
        """Return once timers have been late for a while, although the process is not busy."""
        start_time = time.monotonic()
        while time.monotonic() - start_time < _MIN_SYMPTOM_DURATION_S:
            if self._membership.is_saturated:
                return
            if await self._take_sample() < _MAX_TIMER_DELAY_S or self._usage >= _BUSY_USAGE:
                start_time = time.monotonic()

    async def _sample_for(self, duration_s: float) -> None:
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            await self._take_sample()

    async def _take_sample(self) -> float:
        """Update `_usage` over one interval. Return the error of the interval's timer.

        The timer fires early after a long iteration, because the event loop caches its clock.
        """
        start_clocks, delay_s = self._meter.read_clocks(), get_aligned_delay_s(_SAMPLE_INTERVAL_S)
        await asyncio.sleep(delay_s)
        self._usage = self._meter.get_usage(start_clocks)
        error_s = abs(time.monotonic() - start_clocks[0] - delay_s)
        self._update_saturation(error_s)
        if not self._has_had_peers:
            self._has_had_peers = len(self._select_peers(False)) >= _MIN_FASTER_PEER_COUNT
        return error_s

    def _update_saturation(self, timer_error_s: float) -> None:
        """The probe blocks, because one in a thread would take three iterations of seconds each."""
        membership = self._membership
        membership.timer_error_s = timer_error_s
        if timer_error_s < _MIN_BACKLOG_DELAY_S or self._usage >= SLOW_SPEED:
            membership.is_saturated = False
        elif self._is_slow():
            membership.is_saturated = True
        elif timer_error_s > _MIN_STALL_DELAY_S and not membership.is_saturated:
            # After a shared machine's pause, its nodes' probes of all cores would slow each other.
            if self._meter.measure_thread_speed() >= SLOW_SPEED:
                return
            self._speed = self._meter.measure_speed()
            if self._speed < SLOW_SPEED:
                membership.is_saturated, self._backoff_s = True, MIN_BACKOFF_S

    async def _confirm_slowness(self) -> bool:
        """Probe again afterwards: a stall of a shared machine may end before the peers' probes.

        That probe blocks the event loop, for less than one iteration of a starved loop takes. It
        is also the more exact: another thread runs on until the main one has handled a SIGSTOP.
        """
        if not await self._is_slower_than_peers():
            return False
        self._speed = self._meter.measure_speed()
        return self._speed < SLOW_SPEED

    async def _wait_for_recovery(self) -> None:
        fast_count = 0
        while fast_count < RECOVERY_CHECK_COUNT:
            await self._sample_for(
                RECOVERY_CHECK_INTERVAL_S if fast_count else SLOW_CHECK_INTERVAL_S
            )
            fast_count = 0 if await self._is_slower_than_peers() else fast_count + 1

    async def _is_slower_than_peers(self) -> bool:
        """Sampling continues, because a backlog can grow for many seconds during the comparison."""
        sampler = self._tasks.spawn_task(self._sample_for(math.inf))
        try:
            return await self._compare_speeds()
        finally:
            sampler.cancel()

    async def _compare_speeds(self) -> bool:
        """A saturated node sends late heartbeats, so it also asks peers that it sees as dead."""
        if not self._membership.is_saturated or self._is_slow() or self._speed >= SLOW_SPEED:
            self._speed = await asyncio.to_thread(self._meter.measure_speed)
        if self._speed >= RECOVERED_SPEED:
            return False
        peer_speed = min(max(PEER_SPEED_RATIO * self._speed, MIN_PEER_SPEED), MAX_PEER_SPEED)
        self._answers = dict.fromkeys(self._select_peers(self._membership.is_saturated))
        self._verdict_event.clear()
        for node in self._answers:
            self._transport.send_notification(node, _CHECK_SPEED, peer_speed)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_ANSWER_TIMEOUT_S):
                await self._verdict_event.wait()
        is_starved = self._membership.is_saturated or self._speed < _MAX_ISOLATED_SPEED
        return self._has_faster_peers() or (is_starved and self._has_lost_peers())

    def _has_lost_peers(self) -> bool:
        """A node may be too starved for a TLS handshake. Without peers it serves no turn anyway."""
        answers = list(self._answers.values())
        is_undecided = len(answers) - answers.count(False) >= _MIN_FASTER_PEER_COUNT
        if is_undecided and self._is_slow():
            return True
        has_live_peer = any(self._membership.is_alive(node.name) for node in self._list_peers())
        return self._has_had_peers and not has_live_peer and False not in answers

    def _is_slow(self) -> bool:
        return self._membership.is_slow(self._transport.config.name)

    def _has_faster_peers(self) -> bool:
        return list(self._answers.values()).count(True) >= _MIN_FASTER_PEER_COUNT

    def _record_answer(self, peer: str, is_faster: bool) -> None:
        if peer in self._answers:
            self._answers[peer] = is_faster
            if self._has_faster_peers() or None not in self._answers.values():
                self._verdict_event.set()

    def _list_peers(self) -> list[NodeAddress]:
        config = self._transport.config
        return [node for node in config.nodes if node.site != config.address.site]

    def _select_peers(self, includes_dead_peers: bool) -> list[str]:
        """Return one node of each of the nearest other sites. Available ones take precedence."""
        is_available = self._membership.is_available
        nodes = {
            node.site: node.name
            for node in sorted(self._list_peers(), key=lambda node: is_available(node.name))
            if includes_dead_peers or is_available(node.name)
        }
        sites = sorted(nodes, key=lambda site: self._transport.get_link_state(site).rtt_ns)
        sites.sort(key=lambda site: not is_available(nodes[site]))
        return [nodes[site] for site in sites[:_COMPARED_PEER_COUNT]]

    def _receive_check(self, peer: str, speed: float) -> None:
        self._tasks.spawn_task(self._answer_check(peer, speed))

    async def _answer_check(self, peer: str, speed: float) -> None:
        """A busy node answers from its usage, because a probe would delay its turns."""
        is_faster = self._usage >= max(speed, _BUSY_USAGE)
        is_faster = is_faster or await asyncio.to_thread(self._meter.measure_speed) >= speed
        self._transport.send_notification(peer, _ANSWER_CHECK, is_faster)
