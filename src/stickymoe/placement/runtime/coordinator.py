"""Replans one placement group from its nodes' reports, and steps them to the new placement.

The role belongs to the group's first available node and has no durable state. Serving does not
depend on it, and two coordinators at once are harmless, because each node checks its own changes.
Nodes with different topologies can each defer to another, so a node that lacks an expert and hears
from no coordinator of its group takes the role until it has every expert.
"""

import asyncio
import logging
import random
import statistics
import time
from collections import Counter
from collections.abc import Callable, Collection, Mapping

import numpy as np
from msgspec.structs import replace

from stickymoe.config.topology import Site
from stickymoe.placement.planning.groups import Group, count_model_copies
from stickymoe.placement.planning.network import Network
from stickymoe.placement.planning.planner import (
    QUICK_MOVE_COUNT,
    THOROUGH_MOVE_COUNT,
    create_prior_popularity,
    replan_placement,
)
from stickymoe.placement.planning.problem import Placement, PlacementProblem
from stickymoe.placement.planning.transition import plan_step
from stickymoe.placement.runtime.loader import compute_load_time_s
from stickymoe.placement.runtime.messages import (
    ASSIGN_EXPERTS,
    GET_REPORT,
    GroupView,
    NodeReport,
    call_nodes,
    decode_counts,
    decode_mask,
    encode_counts,
    encode_mask,
    intersect_masks,
)
from stickymoe.placement.runtime.neighborhood import Neighborhood
from stickymoe.transport.transport import Transport

logger = logging.getLogger(__name__)

# Below this mean count per expert, sampling noise would drive the placement.
_MIN_MEAN_COUNT = 16
# The weight of a uniform prior, which keeps experts that the next topic may need nearby.
_UNIFORM_WEIGHT = 0.05
# The share of the calls that must move to other experts before a converged group searches again.
_MIN_POPULARITY_DRIFT = 0.05
# A site leaves the plan once its delay is this much above twice that of any other site.
_MIN_EXCLUDED_DELAY_S = 0.004
# Its delay falls when its experts have moved, so it returns only within this much of the others'.
_MAX_RETURNING_DELAY_S = 0.0015
_DISCOVERY_TIME_S = 1.0
_MAX_STEP_COUNT = 200
_ASSIGNMENT_TIMEOUT_S = 8.0
# In multiples of `settling_time_s`, which is also the interval between a coordinator's rounds.
_COORDINATOR_TIMEOUT_INTERVALS = 2


class Coordinator:
    """`settling_time_s` is how long a site must be up before experts are moved to it for speed."""

    def __init__(
        self,
        neighborhood: Neighborhood,
        transport: Transport,
        settling_time_s: float,
        has_coverage: Callable[[], bool],
    ) -> None:
        self._has_coverage = has_coverage
        self._site_names = frozenset(site.name for site in neighborhood.group)
        self._contact_time: float | None = None
        self._neighborhood, self._transport = neighborhood, transport
        self._model_config, self._settling_time_s = neighborhood.model_config, settling_time_s
        self._popularity = self._planned_popularity = create_prior_popularity(self._model_config)
        self._planned_sites: Group = ()
        self._logged_sites: Group = ()
        self._live_since: dict[str, float] = {}
        self._unresponsive_nodes: set[str] = set()
        self._is_converged = self._had_slow_links = False
        self._encoded_popularity = b""
        self._delayed_site: str | None = None

    def record_contact(self, coordinator: str, view: GroupView) -> None:
        """Of two nodes that have both taken the role, the one with the lower name keeps it."""
        is_preferred = coordinator < self._neighborhood.node_name or not self._live_since
        is_peer = coordinator != self._neighborhood.node_name
        if is_peer and is_preferred and view.sites == self._site_names:
            self._contact_time = time.monotonic()

    async def run_round(self) -> bool:
        """Repair or improve the placement. Return False if the round should be retried soon."""
        if not self._has_role():
            self._live_since.clear()
            self._delayed_site = None
            self._planned_sites = self._logged_sites = ()
            return True
        reports = await self._collect_reports()
        if not reports:
            return False
        sites = tuple(map(self._neighborhood.topology.get_site, reports))
        node_reports = [report for nodes in reports.values() for report in nodes.values()]
        if sites != self._neighborhood.group and self._is_starting(node_reports):
            return False
        sites = tuple(_apply_reported_limits(site, reports[site.name].values()) for site in sites)
        sites = self._remove_unconnected_sites(sites, node_reports)
        sites = self._remove_delayed_site(sites, node_reports)
        reports = {site.name: reports[site.name] for site in sites}
        if not count_model_copies(sites, self._model_config):
            return True
        self._update_popularity(node_reports)
        deviating_sites = {site for report in node_reports for site in report.rtts_s}
        move_count = self._choose_move_count(sites, not deviating_sites.isdisjoint(reports))
        has_backup = bool(self._neighborhood.find_backup_sites())
        problem, current, target = await asyncio.to_thread(
            self._plan_target, sites, reports, has_backup, move_count
        )
        if move_count > 0:
            if not self._is_converged:
                logger.info("placement search finished", extra={"sites": list(reports)})
            self._is_converged, self._planned_popularity = True, self._popularity
        masks = {node: r.served for nodes in reports.values() for node, r in nodes.items()}
        return await self._move_experts(sites, problem, current, target, masks)

    def _has_role(self) -> bool:
        now = time.monotonic()
        self._contact_time = self._contact_time or now
        timeout_s = _COORDINATOR_TIMEOUT_INTERVALS * self._settling_time_s
        return self._neighborhood.is_coordinator() or (
            now - self._contact_time > timeout_s and not self._has_coverage()
        )

    def _remove_unconnected_sites(self, sites: Group, reports: list[NodeReport]) -> Group:
        """Omit the sites that nodes cannot call, most reported first, while the model fits."""
        counts = Counter(name for report in reports for name in sorted(report.unconnected_sites))
        for name, _ in counts.most_common():
            remaining_sites = tuple(site for site in sites if site.name != name)
            if count_model_copies(remaining_sites, self._model_config):
                sites = remaining_sites
        return sites

    def _remove_delayed_site(self, sites: Group, reports: list[NodeReport]) -> Group:
        """Omit a site whose every candidate is far slower than any other site, if the model fits.

        Replacing a site restores speed far sooner than a search around it (journal/hot-experts.md).
        Several delayed sites indicate overload, which fewer sites would make worse.
        """
        self._delayed_site = _find_delayed_site(self._site_names, reports, self._delayed_site)
        remaining_sites = tuple(site for site in sites if site.name != self._delayed_site)
        return remaining_sites if count_model_copies(remaining_sites, self._model_config) else sites

    async def _collect_reports(self) -> dict[str, dict[str, NodeReport]]:
        """Return reports by site and node, or nothing the first time that a live node is silent."""
        neighborhood = self._neighborhood
        site_nodes = {site.name: neighborhood.get_live_nodes(site) for site in neighborhood.group}
        view = GroupView(self._encoded_popularity, self._site_names)
        requests = {node: view for nodes in site_nodes.values() for node in nodes}
        reports = await call_nodes(self._transport, GET_REPORT, requests)
        unresponsive_nodes = set(filter(neighborhood.is_alive, requests.keys() - reports.keys()))
        is_confirmed = unresponsive_nodes <= self._unresponsive_nodes
        self._unresponsive_nodes = unresponsive_nodes
        return {
            site: {node: reports[node] for node in nodes if node in reports}
            for site, nodes in site_nodes.items()
            if is_confirmed and not reports.keys().isdisjoint(nodes)
        }

    def _is_starting(self, reports: list[NodeReport]) -> bool:
        """Return whether a missing site may be starting, or unknown to a new coordinator."""
        uptimes_s = [report.uptime_s for report in reports]
        return max(uptimes_s) < self._settling_time_s or uptimes_s[0] < _DISCOVERY_TIME_S

    def _update_popularity(self, reports: list[NodeReport]) -> None:
        counts = np.sum([decode_counts(r.routing_counts, self._model_config) for r in reports], 0)
        # Layers are judged separately: a prompt sends only its last row to the last layer.
        is_measured = counts.mean(1, keepdims=True) >= _MIN_MEAN_COUNT
        if not is_measured.any():
            return
        shares = counts / np.maximum(counts.sum(1, keepdims=True), 1)
        shares += _UNIFORM_WEIGHT * (1 / self._model_config.num_experts - shares)
        self._popularity = np.where(is_measured, shares, self._popularity)
        self._encoded_popularity = encode_counts(self._popularity)

    def _choose_move_count(self, sites: Group, has_slow_links: bool) -> int:
        """Return the search budget. Zero permits only a repair of coverage."""
        now = time.monotonic()
        self._live_since = {site.name: self._live_since.get(site.name, now) for site in sites}
        if sites != self._planned_sites:
            self._planned_sites, self._is_converged = sites, False
        if now - max(self._live_since.values()) < self._settling_time_s:
            return 0
        if not self._is_converged:
            return THOROUGH_MOVE_COUNT
        drift = np.maximum(self._popularity - self._planned_popularity, 0).sum(1).mean()
        has_new_delays, self._had_slow_links = has_slow_links | self._had_slow_links, has_slow_links
        return QUICK_MOVE_COUNT if has_new_delays or drift > _MIN_POPULARITY_DRIFT else 0

    def _plan_target(
        self,
        sites: Group,
        reports: Mapping[str, Mapping[str, NodeReport]],
        has_backup: bool,
        move_count: int,
    ) -> tuple[PlacementProblem, Placement, Placement]:
        """Return the problem and the current and target placements. Runs in a thread."""
        topology = self._neighborhood.topology
        network = Network.from_topology(topology, self._model_config, sites)
        masks = []
        for index, site in enumerate(sites):
            # A node that restarted or missed a step is brought in line with its fullest sibling.
            candidates = reports[site.name].values()
            report = max(candidates, key=lambda report: int.from_bytes(report.served).bit_count())
            masks.append(decode_mask(report.served, self._model_config))
            network.set_measured_rtts(index, report.rtts_s)
        problem = network.create_problem(self._popularity, has_backup)
        current, seed = np.array(masks), random.getrandbits(30)
        target = replan_placement(problem, topology.policies.placement, current, move_count, seed)
        if sites != self._logged_sites:
            self._logged_sites = sites
            logger.info("planned sites changed", extra={"sites": [site.name for site in sites]})
        if target is not current:
            fields = {
                "load_count": int((target & ~current).sum()),
                "site_count": len(sites),
                "uncovered_count": int((~current.any(0)).sum()),
                "delayed_site": self._delayed_site,
            }
            logger.info("changing placement", extra=fields)
        return problem, current, target

    async def _move_experts(
        self,
        sites: Group,
        problem: PlacementProblem,
        current: Placement,
        target: Placement,
        encoded_masks: dict[str, bytes],
    ) -> bool:
        """Step the nodes in `encoded_masks` toward `target`. Return False if interrupted."""
        site_nodes = list(map(self._neighborhood.get_live_nodes, sites))
        load_time_s = compute_load_time_s(self._model_config, int(target.sum((1, 2)).max()))
        for _ in range(_MAX_STEP_COUNT):
            if (target & ~current).any():
                current = await asyncio.to_thread(plan_step, problem, current, target)
            if site_nodes != list(map(self._neighborhood.get_live_nodes, sites)):
                return False
            assignments = {
                node: mask
                for nodes, mask in zip(site_nodes, map(encode_mask, current), strict=True)
                for node in nodes
                if encoded_masks.get(node, mask) != mask
            }
            if not assignments or not self._has_role():
                break
            self._is_converged = False
            timeout_s = _ASSIGNMENT_TIMEOUT_S + load_time_s
            # Every node drops before any loads, because siblings may suspect each other wrongly.
            kept_masks = {n: intersect_masks(m, encoded_masks[n]) for n, m in assignments.items()}
            for masks in kept_masks, assignments:
                requests = {n: mask for n, mask in masks.items() if mask != encoded_masks[n]}
                results = await call_nodes(self._transport, ASSIGN_EXPERTS, requests, timeout_s)
                if sum(results.values()) < len(requests):
                    return False
                encoded_masks |= requests
        return True


def _find_delayed_site(
    sites: Collection[str], reports: list[NodeReport], previous_site: str | None
) -> str | None:
    """A site's delay is the median over its callers, because a slow caller measures all as slow."""
    delays_s = {
        site: statistics.median_low(
            [r.delays_s[site] for r in reports if site in r.delays_s] or [0]
        )
        for site in sites
    }
    site = max(delays_s, key=delays_s.__getitem__)
    delay_s = delays_s.pop(site)
    other_delay_s = max(delays_s.values(), default=delay_s)
    if site == previous_site:
        return site if delay_s > other_delay_s + _MAX_RETURNING_DELAY_S else None
    return site if delay_s > 2 * other_delay_s + _MIN_EXCLUDED_DELAY_S else None


def _apply_reported_limits(site: Site, reports: Collection[NodeReport]) -> Site:
    """A node refuses an assignment over its own limits, whatever the coordinator's topology."""
    return replace(
        site,
        expert_slots=min(report.expert_slots for report in reports),
        max_experts_per_layer=min(report.layer_limit for report in reports),
    )
