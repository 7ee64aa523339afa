"""Placement problems, and placement services on real transports with recording dispatchers."""

import asyncio
import contextlib
import functools
from pathlib import Path

import msgspec
import numpy as np

from stickymoe.config.policies import Policies
from stickymoe.config.topology import LinkRule, Topology, load_topology
from stickymoe.model.registry import load_model
from stickymoe.placement.interface import MAX_PEER_COUNT
from stickymoe.placement.planning.groups import get_layer_limit
from stickymoe.placement.planning.planner import create_prior_popularity
from stickymoe.placement.planning.problem import PlacementProblem
from stickymoe.placement.runtime.messages import decode_mask
from stickymoe.placement.runtime.service import PlacementService
from stickymoe.transport.membership.service import Membership
from stickymoe.transport.transport import Transport
from tests.support.configs import create_node_configs
from tests.support.transports import FINGERPRINT
from tests.support.waiting import wait_until

MODEL_CONFIG = load_model("synthetic-small").config
MASK_SHAPE = (MODEL_CONFIG.num_layers, MODEL_CONFIG.num_experts)
# Three such sites hold fewer than two copies of the model, and replicating hot experts saves far
# more than the planner's hysteresis. Much smaller sites are as fast with any popularity.
REPLICATING_SITE_FIELDS = {"expert_slots": 960, "max_experts_per_layer": 40}


def load_scenario(name, **policies):
    topology = load_topology(Path(__file__).parents[2] / "scenarios" / f"{name}.toml")
    return msgspec.structs.replace(topology, policies=Policies(**policies))


def generate_topology(metro_count):
    """Return a line of metros, each with five sites of four nodes."""
    template = load_scenario("dunmere").sites[0]
    sites = tuple(
        msgspec.structs.replace(template, name=f"edge-{metro}-{index}", zone=f"metro-{metro}")
        for metro in range(metro_count)
        for index in range(5)
    )
    links = tuple(
        LinkRule(between=(f"metro-{first}", f"metro-{second}"), rtt_ms=3 + 7 * (second - first))
        for first in range(metro_count)
        for second in range(first, metro_count)
    )
    return Topology(sites=sites, links=links)


def create_skewed_popularity(seed=0):
    """Return a popularity in which five random experts of each layer take 30% of its calls."""
    return np.random.default_rng(seed).permuted(create_prior_popularity(MODEL_CONFIG, 0.68), axis=1)


def create_random_problem(rng):
    """Return a small problem with uneven limits. It may have too few slots."""
    site_count, layer_count, expert_count = rng.integers((2, 1, 2), (8, 7, 20))
    delays_s = rng.uniform(0.001, 0.02, (site_count, site_count)) * (1 - np.eye(site_count))
    return PlacementProblem(
        slot_limits=rng.integers(0, 4 * layer_count * expert_count // site_count + 2, site_count),
        layer_limits=rng.integers(0, expert_count + 1, site_count),
        core_counts=rng.integers(1, 9, site_count),
        delays_s=delays_s,
        request_row_s=1e-4 * delays_s,
        response_row_s=2e-4 * delays_s,
        rows_per_core_s=1000.0,
        zone_indices=rng.integers(0, 2, site_count),
        popularity=rng.dirichlet(np.ones(expert_count), layer_count),
        num_experts_per_tok=int(rng.integers(1, min(expert_count, 8) + 1)),
        needs_second_copy=bool(rng.integers(2)),
    )


def assert_within_limits(problem, placement):
    assert (placement.sum((1, 2)) <= problem.slot_limits).all()
    assert (placement.sum(2).max(1) <= problem.layer_limits).all()


class RecordingDispatcher:
    def __init__(self, on_local_change):
        self.local_experts = np.zeros(MASK_SHAPE, bool)
        self.routing_counts = np.zeros(MASK_SHAPE, np.int64)
        self.peer_experts, self.relays, self.peer_latencies_s = {}, {}, {}
        self.peer_min_latencies_s, self.unconnected_nodes = {}, set()
        self._on_local_change = on_local_change

    def set_local_experts(self, mask):
        dropped, self.local_experts = self.local_experts & ~mask, mask
        self._on_local_change(dropped)

    def set_peer_experts(self, node_name, mask):
        if mask is None:
            assert node_name not in {*self.relays, *self.relays.values()}
            del self.peer_experts[node_name]
        else:
            self.peer_experts[node_name] = mask
        assert len(self.peer_experts) <= MAX_PEER_COUNT

    def set_relay(self, target_node, via_node):
        if via_node is None:
            del self.relays[target_node]
        else:
            assert {target_node, via_node} <= self.peer_experts.keys()
            self.relays[target_node] = via_node

    def get_unconnected_peers(self):
        names = self.unconnected_nodes & self.peer_experts.keys()
        return sum(1 << self.get_peer_index(name) for name in names)

    def get_peer_index(self, node_name):
        return list(self.peer_experts).index(node_name)

    def get_routing_counts(self):
        return self.routing_counts

    def pop_peer_min_latency_s(self, node_name):
        return (self.peer_latencies_s | self.peer_min_latencies_s).get(node_name)

    def get_peer_latency_s(self, node_name):
        return self.peer_latencies_s.get(node_name)


class PlacementCluster:
    """After every change of a node's experts, checks the site limits and the last-copy rule."""

    def __init__(self, root, topology, replan_interval_s):
        self.configs = {config.name: config for config in create_node_configs(root, topology)}
        self.services, self.dispatchers, self.transports, self.memberships = {}, {}, {}, {}
        self.violations, self.change_count, self._lost_copies = [], 0, {}
        self._topology, self._replan_interval_s = topology, replan_interval_s

    async def start_node(self, name):
        config = self.configs[name]
        transport = self.transports[name] = Transport(config, FINGERPRINT)
        membership = self.memberships[name] = Membership(transport)
        dispatcher = self.dispatchers[name] = RecordingDispatcher(
            functools.partial(self._check_invariants, name)
        )
        self.services[name] = PlacementService(
            config, MODEL_CONFIG, transport, membership, dispatcher, self._replan_interval_s
        )
        for component in (transport, membership, self.services[name]):
            await component.start()

    async def stop_node(self, name):
        for components in (self.services, self.memberships, self.transports):
            await components.pop(name).close()
        experts = self.dispatchers.pop(name).local_experts
        # A node drops an expert some time after another has confirmed its copy. If that one stops
        # in between, the loss equals that of a stop just after the drop.
        for other, service in self.services.items():
            served = decode_mask(service._exchange._local.served, MODEL_CONFIG)
            withdrawn = self.dispatchers[other].local_experts & ~served
            self._lost_copies[other] = self._lost_copies.get(other, False) | (withdrawn & experts)

    def get_experts(self, prefix=""):
        """Return the union of the experts of the nodes whose names start with `prefix`."""
        masks = [d.local_experts for name, d in self.dispatchers.items() if name.startswith(prefix)]
        return np.any([np.zeros(MASK_SHAPE, bool), *masks], axis=0)

    def has_current_tables(self):
        return all(service.get_forecast() for service in self.services.values()) and all(
            peer in self.dispatchers and np.array_equal(mask, self.dispatchers[peer].local_experts)
            for name, dispatcher in self.dispatchers.items()
            for peer, mask in dispatcher.peer_experts.items()
            if self.configs[peer].site != self.configs[name].site
        )

    async def wait_until_stable(self):
        """Return once no node has changed its experts for several replanning rounds."""
        change_count = None
        async with asyncio.timeout(120):
            while change_count != self.change_count:
                change_count = self.change_count
                await asyncio.sleep(1 + 3 * self._replan_interval_s)

    def _check_invariants(self, name, dropped):
        self.change_count += 1
        if (dropped & ~(self.get_experts() | self._lost_copies.pop(name, False))).any():
            self.violations.append(f"{name} dropped the last copy of an expert")
        for site in self._topology.sites:
            experts = self.get_experts(f"{site.name}-")
            layer_limit = get_layer_limit(site, MODEL_CONFIG)
            if experts.sum() > site.expert_slots or experts.sum(1).max() > layer_limit:
                self.violations.append(f"{site.name} exceeded a limit when {name} changed")


@contextlib.asynccontextmanager
async def start_placement_cluster(root, topology, replan_interval_s=0.3):
    cluster = PlacementCluster(root, topology, replan_interval_s)
    try:
        await asyncio.gather(*map(cluster.start_node, cluster.configs))
        await wait_until(cluster.has_current_tables)
        views = cluster.memberships.values()
        await wait_until(lambda: all(v.is_alive(name) for v in views for name in cluster.configs))
        yield cluster
        assert not cluster.violations, cluster.violations
    finally:
        for name in list(cluster.services):
            await cluster.stop_node(name)
