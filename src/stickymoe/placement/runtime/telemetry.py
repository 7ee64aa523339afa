"""One node's smoothed measurements: routing counts, link round trips and peers' delays."""

from collections import deque
from collections.abc import Callable, Mapping, Sequence

import numpy as np

from stickymoe.placement.interface import Dispatcher
from stickymoe.placement.runtime.neighborhood import Neighborhood

_COUNT_HALF_LIFE_S = 20.0
# Queueing only adds to a round trip, so a link's own is the minimum of this many samples.
_RTT_SAMPLE_COUNT = 8
# A site's delay is the minimum of this many samples, which ignores a stall or a long prompt.
_DELAY_SAMPLE_COUNT = 3
# A deadband, within which scheduling noise leaves the placement and the forecast unchanged.
_MIN_RTT_DEVIATION_S = 0.002


class Telemetry:
    """`rtts_s` lists only the sites that deviate from the topology.

    A *delay* is a peer's mean latency above its link's round trip. `node_delays_s` has those of the
    last sample, and `site_delays_s` the lasting delay of each site's best candidate.
    """

    def __init__(
        self, neighborhood: Neighborhood, dispatcher: Dispatcher, get_rtt_s: Callable[[str], float]
    ) -> None:
        model_config = neighborhood.model_config
        self.routing_counts = np.zeros((model_config.num_layers, model_config.num_experts))
        self.rtts_s: dict[str, float] = {}
        self.node_delays_s: dict[str, float] = {}
        self.site_delays_s: dict[str, float] = {}
        self._neighborhood, self._dispatcher, self._get_rtt_s = neighborhood, dispatcher, get_rtt_s
        self._cumulative_counts = self.routing_counts.copy()
        self._rtt_samples_s: dict[str, deque[float]] = {}
        self._delay_samples_s: dict[str, deque[float]] = {}

    def record_sample(self, peers: Mapping[str, Sequence[str]], elapsed_s: float) -> None:
        """Sample the dispatcher and the links. `peers` maps each site to the nodes called there."""
        cumulative_counts = self._dispatcher.get_routing_counts()
        self.routing_counts *= 0.5 ** (elapsed_s / _COUNT_HALF_LIFE_S)
        self.routing_counts += cumulative_counts - self._cumulative_counts
        self._cumulative_counts[:] = cumulative_counts
        self.rtts_s, self.node_delays_s, self.site_delays_s = {}, {}, {}
        for site, nodes in peers.items():
            min_latencies_s = {
                node: latency_s
                for node in nodes
                if (latency_s := self._dispatcher.pop_peer_min_latency_s(node))
            }
            # Both are upper bounds. A slow node delays every ping, but answers some calls at once.
            bounds_s = [*map(self._get_rtt_s, nodes), *min_latencies_s.values()]
            rtt_s = self._record_rtt(site, min(bounds_s))
            delays_s = {
                node: max(0.0, (self._dispatcher.get_peer_latency_s(node) or 0.0) - rtt_s)
                for node in min_latencies_s
            }
            self.node_delays_s |= delays_s
            samples_s = self._delay_samples_s.setdefault(site, deque([0.0], _DELAY_SAMPLE_COUNT))
            samples_s.append(min(delays_s.values(), default=0.0))
            self.site_delays_s[site] = min(samples_s)

    def _record_rtt(self, site: str, sample_s: float) -> float:
        """Return the round trip to `site`."""
        topology = self._neighborhood.topology
        link = topology.get_link(self._neighborhood.site.name, site)
        if topology.emulate_links:  # Only a wrong clock offset can deliver a frame early.
            sample_s = max(sample_s, link.rtt_ms / 1000)
        samples_s = self._rtt_samples_s.setdefault(site, deque(maxlen=_RTT_SAMPLE_COUNT))
        samples_s.append(sample_s)
        rtt_s = min(samples_s)
        if abs(rtt_s - link.rtt_ms / 1000) > _MIN_RTT_DEVIATION_S + link.jitter_ms / 1000:
            self.rtts_s[site] = rtt_s
        return rtt_s
