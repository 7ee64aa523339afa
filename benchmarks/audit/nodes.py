"""Checks of the nodes themselves: leaked work, expert limits and logged errors."""

import asyncio
import contextlib
import json
import math
import re
import time
from collections.abc import Collection, Iterator
from datetime import datetime
from typing import Any

from benchmarks.audit.record import Fault, Finding
from benchmarks.expert_limits import list_exceeded_limits
from stickymoe.client import NodeClient, create_session
from stickymoe.config.topology import Site
from tests.support.cluster import RunningCluster

IDLE_TIMEOUT_S = 30.0
ERROR_DELAY_S = 10.0
CLOCK_TOLERANCE_S = 1.0
ERROR_LEVELS = ("error", "critical")
CORRUPTION_MESSAGE = "turn log is corrupt"
# The start of each error message that a site may log during a fault with that action.
EXPECTED_ERRORS = (
    ("corrupt_log", CORRUPTION_MESSAGE),
    ("damage_entries", CORRUPTION_MESSAGE),
    ("full_disk", "turn log cannot write"),
    ("full_disk", "turn log disk is full"),
    ("fill_disks", "turn log disk is full"),
    ("stall_disk", "turn log cannot write"),
    ("replace_node", "turn log is fenced"),
)
# Matches the marker of each API's messages, and the system message.
MESSAGE_TEXT_PATTERN = re.compile(r"<([\w-]+:)?[0-9a-f]{12}>|Be brief\.")


async def fetch_statuses(cluster: RunningCluster) -> list[dict[str, Any]]:
    async with create_session() as session:
        clients = [NodeClient(session, node.url, cluster.admin_key) for node in cluster.nodes]
        return await asyncio.gather(*(client.get_status() for client in clients))


async def check_nodes_are_idle(cluster: RunningCluster) -> list[Finding]:
    """Without clients, each node must release its turns, reservations and cache leases."""
    deadline = time.monotonic() + IDLE_TIMEOUT_S
    while True:
        findings = []
        for status in await fetch_statuses(cluster):
            counts = {
                "running_turns": status["running_turns"],
                "running_count": status["load"]["running_count"],
                "lease_count": status["kv_cache"]["lease_count"],
            }
            if any(counts.values()):
                detail = f"{counts} after {IDLE_TIMEOUT_S:g} s without clients"
                findings.append(Finding("leaked", status["name"], detail))
        if not findings or time.monotonic() > deadline:
            return findings
        await asyncio.sleep(0.1)


def check_expert_limits(site: Site, status: dict[str, Any]) -> Iterator[Finding]:
    counts = [len(expert_ids) for expert_ids in status["experts"].values()]
    for detail in list_exceeded_limits(site, counts):
        yield Finding("over_limit", status["name"], detail)


def check_node_logs(cluster: RunningCluster, faults: Collection[Fault] = ()) -> Iterator[Finding]:
    """Report messages, keys and errors. The API turns an unexpected exception into a 503."""
    for site in cluster.sites:
        site_faults = [fault for fault in faults if site in fault.sites]
        for line in cluster.read_log(site).splitlines():
            if (
                MESSAGE_TEXT_PATTERN.search(line)
                or cluster.api_key in line
                or cluster.admin_key in line
            ):
                yield Finding("logged_secret", site, line)
            with contextlib.suppress(ValueError):  # A full disk truncates lines.
                entry = json.loads(line)
                if entry["level"] in ERROR_LEVELS and not _is_expected_error(entry, site_faults):
                    yield Finding("logged_error", site, line)


def _is_expected_error(entry: dict[str, Any], faults: Collection[Fault]) -> bool:
    """Damage stays latent until it is read, so only its error may follow the fault by long."""
    time_s = datetime.fromisoformat(entry["time"]).timestamp() - time.time() + time.monotonic()
    return any(
        fault.action == action
        and entry["message"].startswith(prefix)
        and fault.start_s - CLOCK_TOLERANCE_S <= time_s
        and (prefix == CORRUPTION_MESSAGE or time_s <= (fault.end_s or math.inf) + ERROR_DELAY_S)
        for action, prefix in EXPECTED_ERRORS
        for fault in faults
    )
