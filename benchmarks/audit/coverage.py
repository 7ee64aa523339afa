"""Counts what a run exercised, because a check passes trivially if its case never occurs."""

import asyncio
import contextlib
import re
from collections import Counter
from collections.abc import AsyncIterator, Sequence

import aiohttp

from benchmarks.audit.clients import OUTSIDER_TENANT
from benchmarks.audit.nodes import CORRUPTION_MESSAGE
from benchmarks.audit.record import Fault, Operation
from benchmarks.audit.tenants import list_first_completions
from stickymoe.client import ConnectionFailedError, NodeClient, create_session
from stickymoe.cluster.keys import DEFAULT_TENANT
from stickymoe.errors import ServiceError
from tests.support.cluster import RunningCluster

SAMPLE_INTERVAL_S = 0.5
STATUS_COUNTERS = {
    "statistics": ("parallel_prefills", "failed_parallel_prefills", "drafted_tokens"),
    "turn_counts": ("handovers", "home_failures"),
    "kv_cache": ("loaded_bytes", "failed_loads", "failed_writes"),
}
LOG_MESSAGES = (CORRUPTION_MESSAGE, "turn log was copied without its damaged rows")


@contextlib.asynccontextmanager
async def sample_node_counters(cluster: RunningCluster) -> AsyncIterator[Counter[str]]:
    """Sum `STATUS_COUNTERS` over all processes. A kill loses the counts since the last sample."""
    totals = Counter[str]()
    async with create_session() as session, asyncio.TaskGroup() as tasks:
        samplers = [
            tasks.create_task(_sample_node(cluster, session, node.name, totals))
            for node in cluster.nodes
        ]
        yield totals
        for sampler in samplers:
            sampler.cancel()


async def _sample_node(
    cluster: RunningCluster, session: aiohttp.ClientSession, name: str, totals: Counter[str]
) -> None:
    previous_counts: dict[tuple[int, str], int] = {}
    while True:
        node = cluster.local.nodes[name]
        with contextlib.suppress(ServiceError, ConnectionFailedError):
            status = await NodeClient(session, node.url, cluster.admin_key).get_status()
            for section, fields in STATUS_COUNTERS.items():
                for field in fields:
                    count = status[section][field]
                    totals[f"{section}.{field}"] += count - previous_counts.get(
                        (node.pid, field), 0
                    )
                    previous_counts[node.pid, field] = count
        await asyncio.sleep(SAMPLE_INTERVAL_S)


def count_log_messages(cluster: RunningCluster) -> dict[str, int]:
    text = "".join(map(cluster.read_log, cluster.sites))
    return {f"logged: {message}": text.count(message) for message in LOG_MESSAGES}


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
