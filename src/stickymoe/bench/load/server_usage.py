"""Samples the nodes' cumulative counters from `/admin/status` during the measured window."""

import asyncio
import math
from collections.abc import Sequence
from typing import Any

import aiohttp
import msgspec
import numpy as np
from msgspec.structs import astuple
from numpy.typing import NDArray

from stickymoe.api.admin.process_status import ProcessUsage
from stickymoe.bench.load.recorder import WindowClock
from stickymoe.bench.results import CachePeaks, NodeInterval, NodeUsage, ServerUsage
from stickymoe.client import ConnectionFailedError, NodeClient
from stickymoe.config.cluster_file import ClusterFile, ClusterNode
from stickymoe.errors import RetryableError

SAMPLE_INTERVAL_S = 10.0
STATUS_TIMEOUT_S = 5.0
UNSAVED_STATUS_FIELDS = "experts", "routing_counts", "configured_nodes", "shard_holders"


class NodeCounters(msgspec.Struct):
    """The fields of `/admin/status` that the benchmark reads."""

    max_context_tokens: int
    cpu_seconds: float
    statistics: dict[str, int]
    routing_counts: list[list[int]]
    resident_bytes: int = 0
    cpu_ids: tuple[int, ...] = ()
    kv_cache: CachePeaks = msgspec.field(default_factory=CachePeaks)
    event_loop_cpu_seconds: float = 0.0
    event_loop_runnable_seconds: float = 0.0
    entry_processes: tuple[ProcessUsage, ...] = ()
    cpu_times: dict[str, float] = msgspec.field(default_factory=dict)
    load: dict[str, Any] = msgspec.field(default_factory=dict)
    status: dict[str, Any] = msgspec.field(default_factory=dict)
    """The whole response, without `UNSAVED_STATUS_FIELDS`."""

    def get_cpu_times(self) -> dict[str, float]:
        return self.cpu_times | {
            "event_loop": self.event_loop_cpu_seconds,
            "event_loop_runnable": self.event_loop_runnable_seconds,
            "entry_processes": sum(usage.cpu_seconds for usage in self.entry_processes),
            "entry_runnable": sum(
                item.event_loop_runnable_seconds for item in self.entry_processes
            ),
        }


async def fetch_counters(
    session: aiohttp.ClientSession, cluster: ClusterFile
) -> Sequence[NodeCounters | None]:
    """Return the counters of each node, or None for a node that does not answer."""

    async def fetch_node_counters(node: ClusterNode) -> NodeCounters | None:
        client = NodeClient(session, node.url, cluster.admin_key, STATUS_TIMEOUT_S)
        try:
            status = await client.request_json(
                "GET", "/admin/status?routing_counts", dict[str, Any]
            )
        except (ConnectionFailedError, RetryableError):
            return None
        saved = {name: value for name, value in status.items() if name not in UNSAVED_STATUS_FIELDS}
        return msgspec.convert(status | {"status": saved}, NodeCounters)

    return await asyncio.gather(*map(fetch_node_counters, cluster.nodes))


def compute_idle_fraction(
    first_samples: Sequence[NodeCounters | None], last_samples: Sequence[NodeCounters | None]
) -> float:
    """Return the idle share of the CPUs of the nodes that answered both times."""
    idle_s = total_s = 0.0
    for first, last in zip(first_samples, last_samples, strict=True):
        if first and last:
            idle_s += last.cpu_times.get("idle", 0) - first.cpu_times.get("idle", 0)
            total_s += sum(last.cpu_times.values()) - sum(first.cpu_times.values())
    return idle_s / (total_s or math.nan)


class UsageAccumulator:
    """Sums the growth of one node's counters, which restart from zero with its process."""

    def __init__(self, node: ClusterNode) -> None:
        self.usage = NodeUsage(node.name, node.site, node.core_count)
        self.routing_counts: NDArray[np.int64] = np.zeros((1, 1), np.int64)
        self._previous: NodeCounters | None = None

    def add_sample(self, sample: NodeCounters | None, time_s: float = 0.0) -> None:
        if sample is None:
            self.usage.has_failed = True
            return
        peaks = map(max, astuple(self.usage.kv_cache), astuple(sample.kv_cache))
        self.usage.kv_cache = CachePeaks(*peaks)
        self.usage.max_resident_bytes = max(self.usage.max_resident_bytes, sample.resident_bytes)
        previous, self._previous = self._previous, sample
        self.usage.statuses[1:] = [sample.status]
        if previous is None:
            return
        # A sum of durations can fall: a frame's lateness is negative if a clock offset is wrong.
        if sample.cpu_seconds < previous.cpu_seconds or any(
            value < previous.statistics.get(name, 0)
            for name, value in sample.statistics.items()
            if not name.endswith("_ns")
        ):
            previous = NodeCounters(0, 0.0, {}, [[0]], cpu_times=sample.cpu_times)
            self.usage.has_failed = True
        elapsed = {
            state: value - previous.cpu_times[state] for state, value in sample.cpu_times.items()
        }
        steal_fraction = elapsed.get("steal", 0.0) / (sum(elapsed.values()) or 1)
        values = time_s, steal_fraction, sample.load.get("pressure", 0.0)
        self.usage.intervals.append(NodeInterval(*(round(float(value), 3) for value in values)))
        self.usage.cpu_seconds += sample.cpu_seconds - previous.cpu_seconds
        times, previous_times = self.usage.cpu_times, previous.get_cpu_times()
        for state, seconds in sample.get_cpu_times().items():
            times[state] = times.get(state, 0.0) + seconds - previous_times[state]
        totals = self.usage.statistics
        for name, value in sample.statistics.items():
            totals[name] = totals.get(name, 0) + value - previous.statistics.get(name, 0)
        growth = np.subtract(sample.routing_counts, previous.routing_counts)
        self.routing_counts = self.routing_counts + growth


async def measure_server_usage(
    session: aiohttp.ClientSession, cluster: ClusterFile, clock: WindowClock
) -> ServerUsage:
    """Sample until the window ends. A killed node loses at most `SAMPLE_INTERVAL_S` of counts."""
    accumulators = [UsageAccumulator(node) for node in cluster.nodes]
    duration_s = clock.window.duration_s
    for time_s in np.linspace(0, duration_s, math.ceil(duration_s / SAMPLE_INTERVAL_S) + 1):
        await clock.sleep_until(time_s)
        samples = await fetch_counters(session, cluster)
        for accumulator, sample in zip(accumulators, samples, strict=True):
            accumulator.add_sample(sample, time_s)
    routing_counts = sum((item.routing_counts for item in accumulators), np.zeros((1, 1), np.int64))
    return ServerUsage([accumulator.usage for accumulator in accumulators], routing_counts.tolist())
