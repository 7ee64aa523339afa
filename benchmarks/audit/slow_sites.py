"""Slows a site until the placement excludes it, adds a second fault, and awaits its return."""

import asyncio
import json
import random
import time
from collections import Counter
from collections.abc import Sequence
from datetime import UTC, datetime
from typing import Any

from benchmarks.audit.clients import DialogueClient
from benchmarks.audit.injector import FaultInjector
from benchmarks.audit.record import Fault, Finding
from benchmarks.audit.recorder import Recorder
from benchmarks.audit.throttling import throttle_sites
from stickymoe.config.topology import Topology
from stickymoe.model.registry import load_model
from stickymoe.placement.planning.groups import partition_sites

# Each round's slowdown, and the fault during the exclusion, as (action, role).
SCENARIOS = (
    (("slow", "member"),),
    (("slow", "coordinator"),),
    (("slow", "member"), ("kill", "slow_site")),
    (("slow", "member"), ("kill", "coordinator")),
    (("slow", "member"), ("wipe", "member")),
    (("slow", "member"), ("partition", "member")),
    (("slow", "coordinator"), ("kill", "slow_site")),
    (("slow", "coordinator"), ("kill", "member")),
    (("starve", "member"), ("kill", "coordinator")),
    (("starve", "coordinator"), ("pause", "member")),
)
PLACEMENT_MESSAGE = "changing placement"
RETURN_MESSAGES = ("planned sites changed", "placement search finished")
EXCLUSION_TIMEOUT_S = 60.0
# A queue delay decays with a half-life of 20 s, and the search that follows may take minutes.
RETURN_TIMEOUT_S = 420.0
# Covers both the transfer of the slow site's experts and the time after it.
MAX_SECOND_FAULT_DELAY_S = 3.0
SECOND_FAULT_DURATIONS_S = (2.0, 10.0)
EXCLUSION_DURATION_S = 15.0
POLL_INTERVAL_S = 0.2


def plan_slow_site_rounds(rng: random.Random) -> list[list[Fault]]:
    return [
        [Fault(*slowdown, "load"), *(Fault(*fields, "exclusion") for fields in second_faults)]
        for slowdown, *second_faults in rng.sample(SCENARIOS, len(SCENARIOS))
    ]


class SlowSiteRound:
    """Acts on the largest placement group. `coverage` counts exclusions and returns."""

    def __init__(
        self,
        topology: Topology,
        injector: FaultInjector,
        recorder: Recorder,
        rng: random.Random,
        coverage: Counter[str],
    ) -> None:
        groups = partition_sites(topology, load_model(topology.model).config)
        self._group = [site.name for site in max(groups, key=len)]
        self._injector = injector
        self._cluster = injector.cluster
        self._recorder = recorder
        self._rng = rng
        self._coverage = coverage
        self._start_time = datetime.now(UTC)

    async def run_faults(self, faults: Sequence[Fault]) -> None:
        """A missing exclusion is no violation, because it depends on what the nodes measure."""
        slowdown, *second_faults = faults
        site = self._choose_site(slowdown.role, slow_site="")
        slowdown.sites, slowdown.observed_phase = (site,), slowdown.phase
        probe = DialogueClient(self._recorder, self._rng)
        probe.entry_node = self._cluster.get_node(site).name
        await probe.run_turn()
        async with throttle_sites(self._injector, slowdown):
            is_excluded = await self._wait_for_exclusion()
            outcome = f"excluded {self._describe_cause(site)}" if is_excluded else "not excluded"
            self._coverage[f"{slowdown.action} {slowdown.role}: {outcome}"] += 1
            self._start_time = datetime.now(UTC)  # An earlier search is no evidence of a return.
            for fault in second_faults:
                fault.sites = (self._choose_site(fault.role, site),)
                fault.observed_phase = fault.phase if is_excluded else slowdown.phase
                await self._run_second_fault(fault, probe)
            await asyncio.gather(probe.run_turn(), asyncio.sleep(EXCLUSION_DURATION_S))
        if is_excluded:
            await self._check_return(site)

    async def _run_second_fault(self, fault: Fault, probe: DialogueClient) -> None:
        """The fault lasts until a turn of `probe` has completed."""
        await asyncio.sleep(self._rng.uniform(0, MAX_SECOND_FAULT_DELAY_S))
        self._injector.inject_fault(fault)
        duration_s = self._rng.uniform(*SECOND_FAULT_DURATIONS_S)
        await asyncio.gather(probe.run_turn(), asyncio.sleep(duration_s))
        await self._injector.revert_fault(fault)

    async def _check_return(self, site: str) -> None:
        """Wait until a search covers the whole group, and no coordinator calls `site` slow."""
        deadline = time.monotonic() + RETURN_TIMEOUT_S
        while time.monotonic() < deadline:
            forecast = (await self._cluster.get_status(site))["forecast"]
            is_planned = all(map(self._is_last_entry_whole_group, RETURN_MESSAGES))
            if forecast and forecast["meets_slo"] and is_planned:
                self._coverage["excluded sites that returned"] += 1
                return
            await asyncio.sleep(POLL_INTERVAL_S)
        detail = f"not in the plan, or still slow, {RETURN_TIMEOUT_S:g} s after its slowdown ended"
        self._injector.findings.append(Finding("stalled", site, detail))

    def _is_last_entry_whole_group(self, message: str) -> bool:
        entries = self._read_log_entries(message)
        latest = max(entries, key=lambda entry: entry["time"], default={"sites": []})
        return set(latest["sites"]) == set(self._group)

    def _choose_site(self, role: str, slow_site: str) -> str:
        if role == "member":
            return self._rng.choice([site for site in self._group[1:] if site != slow_site])
        return self._group[0] if role == "coordinator" else slow_site

    def _describe_cause(self, site: str) -> str:
        nodes = self._cluster.local.get_node_names(site)
        entries = self._read_log_entries("peer liveness changed")
        entries = [entry for entry in entries if entry["peer"] in nodes]
        if any(entry["is_slow"] for entry in entries):
            return "as a slow node"
        has_failed = any(not entry["is_alive"] for entry in entries)
        return "after missed heartbeats" if has_failed else "for its queue delay"

    async def _wait_for_exclusion(self) -> bool:
        """Return whether a plan leaves a site out within `EXCLUSION_TIMEOUT_S`."""
        deadline = time.monotonic() + EXCLUSION_TIMEOUT_S
        while time.monotonic() < deadline:
            plans = self._read_log_entries(PLACEMENT_MESSAGE)
            if any(plan["site_count"] < len(self._group) for plan in plans):
                return True
            await asyncio.sleep(POLL_INTERVAL_S)
        return False

    def _read_log_entries(self, message: str) -> list[dict[str, Any]]:
        """Return the group's entries with `message` since the round's start or its exclusion."""
        lines = (line for site in self._group for line in self._cluster.read_log(site).splitlines())
        entries = (json.loads(line) for line in lines if message in line and line.endswith("}"))
        return [
            item for item in entries if datetime.fromisoformat(item["time"]) >= self._start_time
        ]
