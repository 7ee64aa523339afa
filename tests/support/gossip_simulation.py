"""Runs one `GossipCore` per node on a simulated clock and network."""

import heapq
import itertools
import random
import time

import msgspec

from stickymoe.config.node_config import NodeAddress
from stickymoe.config.topology import LinkRule, Site, Topology
from stickymoe.transport.membership.gossip import GossipCore
from stickymoe.transport.membership.neighbor import HEARTBEAT_INTERVAL_S, Heartbeat
from stickymoe.transport.membership.overlay import select_neighbors
from stickymoe.transport.membership.service import FLUSH_DELAY_S

_decode_heartbeat = msgspec.msgpack.Decoder(Heartbeat).decode


def create_metro_topology(site_count, nodes_per_site):
    """Return metros of five sites 3 ms apart, with 10 to 30 ms between metros."""
    fields = {"kind": "edge", "expert_slots": 384, "kv_memory_mib": 64}
    sites = tuple(
        Site(name=f"edge-{index}", zone=f"metro-{index // 5}", node_count=nodes_per_site, **fields)
        for index in range(site_count)
    )
    rng = random.Random(0)
    zone_pairs = itertools.combinations_with_replacement(sorted({site.zone for site in sites}), 2)
    links = tuple(
        LinkRule(between=pair, rtt_ms=3 if pair[0] == pair[1] else rng.randint(10, 30))
        for pair in zone_pairs
    )
    return Topology(sites=sites, links=links, emulate_links=True)


class GossipSimulation:
    """Failures are silent: no transport reports a refused connection."""

    def __init__(self, site_count, nodes_per_site=1, seed=0):
        self.topology = create_metro_topology(site_count, nodes_per_site)
        self.nodes = {
            f"{site.name}-{index}": NodeAddress(
                f"{site.name}-{index}", site.name, index, "", 0, 0, 0
            )
            for site in self.topology.sites
            for index in range(nodes_per_site)
        }
        self.rng = random.Random(seed)
        self.now_s = 0.0
        self.cores = {}
        self.paused_nodes = set()
        self.should_drop = lambda _sender, _receiver: False
        self.failure_reports = []
        self.message_count = self.byte_count = self.cpu_ns = 0
        self._events = []
        self._sequence = itertools.count()
        self._flushing_nodes = set()
        for name in self.nodes:
            self.start_node(name)
            self._schedule_event(self.rng.uniform(0, HEARTBEAT_INTERVAL_S), self._run_tick, name)

    def start_node(self, name, first_version=10**15):
        self.cores[name] = GossipCore(name, first_version, self.rng)
        self.set_known_nodes(name, self.nodes)

    def set_known_nodes(self, name, names):
        addresses = [self.nodes[other] for other in names]
        self.cores[name].set_nodes(
            names, select_neighbors(self.nodes[name], addresses, self.topology)
        )

    def run_for(self, duration_s):
        end_s = self.now_s + duration_s
        while self._events[0][0] <= end_s:
            self.now_s, _, callback, arguments = heapq.heappop(self._events)
            callback(*arguments)
        self.now_s = end_s

    def run_until(self, condition, timeout_s):
        """Return the simulated seconds until `condition` holds."""
        start_s = self.now_s
        while not condition():
            assert self.now_s - start_s < timeout_s, f"no convergence within {timeout_s} s"
            self.run_for(0.05)
        return self.now_s - start_s

    def is_component(self, names):
        """Return whether each of `names` reports exactly `names` as alive."""
        expected = set(names)
        return all(self.cores[name].alive_nodes == expected for name in expected)

    def has_spread(self, topic, node):
        return len({core.get_value(topic, node) for core in self.cores.values()}) == 1

    def _schedule_event(self, delay_s, callback, *arguments):
        event = (self.now_s + delay_s, next(self._sequence), callback, arguments)
        heapq.heappush(self._events, event)

    def _run_tick(self, name):
        self._schedule_event(HEARTBEAT_INTERVAL_S, self._run_tick, name)
        if name not in self.paused_nodes:
            self.cores[name].advance_tick()
            self._flush_output(name)

    def _flush_output(self, name):
        self._flushing_nodes.discard(name)
        start_ns = time.perf_counter_ns()
        core = self.cores[name]
        failed_nodes = core.update_liveness() - core.alive_nodes
        messages = [
            (peer, msgspec.msgpack.encode(heartbeat))
            for peer, heartbeat in core.create_heartbeats()
        ]
        self.cpu_ns += time.perf_counter_ns() - start_ns
        self.failure_reports += [(name, node) for node in failed_nodes]
        for receiver, encoded in messages:
            self.message_count += 1
            self.byte_count += len(encoded)
            link = self.topology.get_link(self.nodes[name].site, self.nodes[receiver].site)
            self._schedule_event(link.rtt_ms / 2000, self._deliver_message, name, receiver, encoded)

    def _deliver_message(self, sender, receiver, encoded):
        if receiver in self.paused_nodes or self.should_drop(sender, receiver):
            return
        start_ns = time.perf_counter_ns()
        core = self.cores[receiver]
        core.receive_heartbeat(sender, _decode_heartbeat(encoded))
        if receiver not in self._flushing_nodes and core.has_pending_output():
            self._flushing_nodes.add(receiver)
            self._schedule_event(FLUSH_DELAY_S, self._flush_output, receiver)
        self.cpu_ns += time.perf_counter_ns() - start_ns
