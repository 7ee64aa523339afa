"""Counts what a run exercised, because a check passes trivially if its case never occurs."""

import asyncio
import contextlib
import json
import os
import re
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable, Sequence
from datetime import datetime
from pathlib import Path
from typing import Any

import aiohttp

from benchmarks.audit.clients import OUTSIDER_TENANT
from benchmarks.audit.nodes import CORRUPTION_MESSAGE, check_expert_limits
from benchmarks.audit.record import Fault, Finding, Operation
from benchmarks.audit.slow_sites import PLACEMENT_MESSAGE
from benchmarks.audit.tenants import list_first_completions
from benchmarks.audit.throttling import DUTY_CYCLES_S
from stickymoe.client import ConnectionFailedError, NodeClient, create_session
from stickymoe.cluster.keys import DEFAULT_TENANT
from stickymoe.config.topology import Topology
from stickymoe.errors import ServiceError
from tests.support.cluster import RunningCluster

SAMPLE_INTERVAL_S = 0.5
STATUS_COUNTERS = {
    "statistics": (
        "parallel_prefills",
        "failed_parallel_prefills",
        "drafted_tokens",
        "hedged_requests",
        "refused_requests",
        "timed_out_requests",
    ),
    "turn_counts": (
        "home_failures",
        "mirror_turns",
        "fallback_turns",
        "fetched_caches",
        "moved_dialogues",
    ),
    "kv_cache": ("loaded_bytes", "failed_loads", "failed_writes"),
}
SLOW_MESSAGE = "node is slow"
LOG_MESSAGES = (
    SLOW_MESSAGE,
    "recovered caches classified",
    CORRUPTION_MESSAGE,
    "turn log was copied without its damaged rows",
    "turn log copy failed",
    PLACEMENT_MESSAGE,
)


@contextlib.asynccontextmanager
async def sample_nodes(
    cluster: RunningCluster, topology: Topology, findings: list[Finding]
) -> AsyncIterator[Counter[str]]:
    """Sum `STATUS_COUNTERS` over all processes, and add exceeded expert limits to `findings`.

    A kill loses the counts since the last sample.
    """

    def check_status(status: dict[str, Any]) -> None:
        findings.extend(check_expert_limits(topology.get_site(status["site"]), status))

    totals = Counter[str]()
    async with create_session() as session, asyncio.TaskGroup() as tasks:
        samplers = [
            tasks.create_task(_sample_node(cluster, session, node.name, totals, check_status))
            for node in cluster.nodes
        ]
        yield totals
        for sampler in samplers:
            sampler.cancel()


async def _sample_node(
    cluster: RunningCluster,
    session: aiohttp.ClientSession,
    name: str,
    totals: Counter[str],
    check_status: Callable[[dict[str, Any]], None],
) -> None:
    previous_counts: dict[tuple[int, str], int] = {}
    while True:
        node = cluster.local.nodes[name]
        with contextlib.suppress(ServiceError, ConnectionFailedError):
            status = await NodeClient(session, node.url, cluster.admin_key).get_status()
            check_status(status)
            totals.update(_list_sampled_states(node.pid, status))
            for section, fields in STATUS_COUNTERS.items():
                for field in fields:
                    count = status[section][field]
                    totals[f"{section}.{field}"] += count - previous_counts.get(
                        (node.pid, field), 0
                    )
                    previous_counts[node.pid, field] = count
        await asyncio.sleep(SAMPLE_INTERVAL_S)


def _list_sampled_states(pid: int, status: dict[str, Any]) -> list[str]:
    load = status["load"]
    states = {
        "any state": True,
        "is_overloaded": load["is_overloaded"],
        "several pinned workers": _count_pinned_cpus(pid) > 1,
    }
    return [f"status samples with {name}" for name, is_present in states.items() if is_present]


def _count_pinned_cpus(pid: int) -> int:
    """Return the number of CPUs that are the whole affinity of a thread of process `pid`."""
    try:
        tasks = Path(f"/proc/{pid}/task").iterdir()
        affinities = [os.sched_getaffinity(int(task.name)) for task in tasks]
    except (FileNotFoundError, ProcessLookupError):
        return 0
    return len({min(cpu_ids) for cpu_ids in affinities if len(cpu_ids) == 1})


def count_log_messages(cluster: RunningCluster) -> dict[str, int]:
    text = "".join(map(cluster.read_log, cluster.sites))
    return {f"logged: {message}": text.count(message) for message in LOG_MESSAGES}


def count_unexpected_slow_nodes(cluster: RunningCluster, faults: Sequence[Fault]) -> int:
    """This is no violation by itself: other processes on the machine may starve a node."""
    clock_offset_s = time.time() - time.monotonic()
    slowdowns = [fault for fault in faults if fault.action in DUTY_CYCLES_S]
    count = 0
    for site in cluster.sites:
        for line in cluster.read_log(site).splitlines():
            if f'"{SLOW_MESSAGE}"' in line and line.endswith("}"):
                log_time = datetime.fromisoformat(json.loads(line)["time"])
                time_s = log_time.timestamp() - clock_offset_s
                count += not any(
                    site in fault.sites and fault.start_s <= time_s <= fault.end_s
                    for fault in slowdowns
                )
    return count


def count_responses(operations: Sequence[Operation], faults: Sequence[Fault]) -> Counter[str]:
    counts = Counter(
        "busy: " + re.sub(r"[\d.]+", "N", item.error_message)
        for item in operations
        if item.outcome == "busy"
    )
    counts["foreign responses refused"] = sum(
        item.is_foreign and item.outcome == "not_found" for item in operations
    )
    counts["outsider turns checked for cache hits"] = sum(
        item.tenant == OUTSIDER_TENANT for item in list_first_completions(operations)
    )
    events = {(item.dialogue_key, item.index): item.event for item in operations if item.event}
    for fault in faults:
        event = events.get((f"{DEFAULT_TENANT}/{fault.dialogue_id}", 1))
        if fault.has_standby_history and event and event.home != fault.probe_home:
            source = "a copy" if event.usage.cached_tokens else "a rebuild"
            counts[f"standby probes resumed from {source}"] += 1
    return counts
