"""Offline analysis of a topology: its placement, each home's forecast and each site's outage."""

from collections.abc import Mapping

import msgspec
import numpy as np

from stickymoe.config.topology import Site, Topology
from stickymoe.model.config import ModelConfig
from stickymoe.placement.interface import ExpertMask
from stickymoe.placement.planning.forecast import Forecast, compute_forecast
from stickymoe.placement.planning.groups import (
    Group,
    count_model_copies,
    partition_sites,
    sort_groups,
)
from stickymoe.placement.planning.network import Network
from stickymoe.placement.planning.planner import plan_group, replan_placement
from stickymoe.placement.planning.problem import FloatArray
from stickymoe.placement.runtime.loader import compute_load_time_s


class OutageReport(msgspec.Struct, frozen=True):
    """The effect of losing one site on the other homes of its group, by site name."""

    before_repair: dict[str, Forecast | None]
    after_repair: dict[str, Forecast | None]
    load_count: int
    load_time_s: float


class SiteReport(msgspec.Struct, frozen=True):
    """`experts` lists expert ids by layer, and `relays` maps a site to the one that gathers it."""

    name: str
    group_index: int
    experts: dict[int, list[int]]
    relays: dict[str, str]
    forecast: Forecast | None
    outage: OutageReport


class TopologyAnalysis:
    """Runs the nodes' planner and forecast for an assumed `popularity`."""

    def __init__(
        self, topology: Topology, model_config: ModelConfig, popularity: FloatArray
    ) -> None:
        self._topology, self._model_config, self._popularity = topology, model_config, popularity
        self._groups = partition_sites(topology, model_config)
        self._masks: dict[Site, ExpertMask] = {}
        for group in self._groups:
            placement = plan_group(topology, model_config, group, popularity)
            self._masks.update(zip(group, placement, strict=True))

    def create_report(self, site: Site) -> SiteReport:
        group = next(group for group in self._groups if site in group)
        network = self._create_network(site, group, self._masks)
        layers = enumerate(self._masks[site])
        return SiteReport(
            name=site.name,
            group_index=self._groups.index(group),
            experts={layer: np.flatnonzero(held).tolist() for layer, held in layers if held.any()},
            relays=network.choose_relays(network.sites.index(site)),
            forecast=self._compute_forecast(site, group, self._masks),
            outage=self._analyze_outage(site, group),
        )

    def _analyze_outage(self, lost_site: Site, group: Group) -> OutageReport:
        survivors = [site for site in group if site != lost_site]
        before = {site: mask for site, mask in self._masks.items() if site != lost_site}
        after = dict(before)
        if count_model_copies(survivors, self._model_config):
            network = Network.from_topology(self._topology, self._model_config, survivors)
            problem = network.create_problem(self._popularity, has_backup=len(self._groups) > 1)
            current = np.array([before[site] for site in survivors])
            policy = self._topology.policies.placement
            target = replan_placement(problem, policy, current, move_count=0)
            after.update(zip(survivors, target, strict=True))
        load_counts = [int((after[site] & ~before[site]).sum()) for site in survivors]
        return OutageReport(
            before_repair={s.name: self._compute_forecast(s, group, before) for s in survivors},
            after_repair={s.name: self._compute_forecast(s, group, after) for s in survivors},
            load_count=sum(load_counts),
            load_time_s=compute_load_time_s(self._model_config, max(load_counts, default=0)),
        )

    def _create_network(
        self, home: Site, group: Group, masks: Mapping[Site, ExpertMask]
    ) -> Network:
        other_groups = [other for other in self._groups if other != group]
        backup = next(iter(sort_groups(self._topology, home, other_groups)), ())
        sites = [site for site in group + backup if site in masks]
        return Network.from_topology(self._topology, self._model_config, sites)

    def _compute_forecast(
        self, home: Site, group: Group, masks: Mapping[Site, ExpertMask]
    ) -> Forecast | None:
        network = self._create_network(home, group, masks)
        placement = np.array([masks[site] for site in network.sites])
        return compute_forecast(network, placement, self._popularity, network.sites.index(home))
