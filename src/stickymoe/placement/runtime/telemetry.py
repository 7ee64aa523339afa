"""One node's smoothed measurements: routing counts, link round trips and peers' queue delays."""

import statistics
from collections import deque
from collections.abc import Callable, Mapping

import numpy as np

from stickymoe.placement.interface import Dispatcher
from stickymoe.placement.runtime.neighborhood import Neighborhood

_COUNT_HALF_LIFE_S = 20.0
# Queueing only adds to a round trip, so a link's own is the minimum of this many samples.
_RTT_SAMPLE_COUNT = 8
# A delayed site stops receiving calls and may then look fast, so its delay decays slowly.
_QUEUE_RISE_HALF_LIFE_S, _QUEUE_DECAY_HALF_LIFE_S = 5.0, 20.0
# Deadbands, within which scheduling noise leaves the placement and the forecast unchanged.
_MIN_RTT_DEVIATION_S = 0.002
_MIN_QUEUE_DELAY_S = 0.004
# Hysteresis: a slow site's delay falls once its experts have moved, although it is still slow.
_RECOVERED_QUEUE_DELAY_S = 0.001


class Telemetry:
    """`rtts_s` and `queue_delays_s` list only the sites that deviate from the topology."""

    def __init__(
        self, neighborhood: Neighborhood, dispatcher: Dispatcher, get_rtt_s: Callable[[str], float]
    ) -> None:
        model_config = neighborhood.model_config
        self.routing_counts = np.zeros((model_config.num_layers, model_config.num_experts))
        self.rtts_s: dict[str, float] = {}
        self.queue_delays_s: dict[str, float] = {}
        self._neighborhood, self._dispatcher, self._get_rtt_s = neighborhood, dispatcher, get_rtt_s
        self._cumulative_counts = self.routing_counts.copy()
        self._rtt_samples_s: dict[str, deque[float]] = {}
        self._last_latencies_s: dict[str, float] = {}
        self._last_excesses_s: dict[str, float] = {}
        self._smoothed_excesses_s: dict[str, float] = {}

    def record_sample(self, peers: Mapping[str, str], elapsed_s: float) -> None:
        """Sample the dispatcher and the links. `peers` maps each site to the node called there."""
        cumulative_counts = self._dispatcher.get_routing_counts()
        self.routing_counts *= 0.5 ** (elapsed_s / _COUNT_HALF_LIFE_S)
        self.routing_counts += cumulative_counts - self._cumulative_counts
        self._cumulative_counts[:] = cumulative_counts
        self.rtts_s = {}
        for site, node in peers.items():
            link = self._neighborhood.topology.get_link(self._neighborhood.site.name, site)
            samples_s = self._rtt_samples_s.setdefault(site, deque(maxlen=_RTT_SAMPLE_COUNT))
            # Both are upper bounds. A slow node delays every ping, but answers some calls at once.
            latency_s = self._dispatcher.pop_peer_min_latency_s(node) or np.inf
            samples_s.append(min(self._get_rtt_s(node), latency_s))
            rtt_s = min(samples_s)
            if abs(rtt_s - link.rtt_ms / 1000) > _MIN_RTT_DEVIATION_S + link.jitter_ms / 1000:
                self.rtts_s[site] = rtt_s
        self._smooth_queue_delays(self._measure_excesses(peers), elapsed_s)

    def _measure_excesses(self, peers: Mapping[str, str]) -> dict[str, float]:
        """Return each site's queue delay above the median, which this node's own load causes."""
        delays_s = {}
        for site, node in peers.items():
            latency_s = self._dispatcher.get_peer_latency_s(node)
            # An unchanged value means that no call has completed since the last sample.
            if latency_s is not None and latency_s != self._last_latencies_s.get(site):
                self._last_latencies_s[site] = latency_s
                delays_s[site] = latency_s - min(self._rtt_samples_s[site])
        median_s = statistics.median_low(delays_s.values() or [0.0])
        return {site: max(0.0, delays_s.get(site, median_s) - median_s) for site in peers}

    def _smooth_queue_delays(self, excesses_s: dict[str, float], elapsed_s: float) -> None:
        smoothed_s = {}
        for site, excess_s in excesses_s.items():
            # The lesser of two consecutive samples ignores a single stall.
            sample_s = min(excess_s, self._last_excesses_s.get(site, 0.0))
            old_s = self._smoothed_excesses_s.get(site, 0.0)
            half_life_s = _QUEUE_RISE_HALF_LIFE_S if sample_s > old_s else _QUEUE_DECAY_HALF_LIFE_S
            smoothed_s[site] = sample_s + (old_s - sample_s) * 0.5 ** (elapsed_s / half_life_s)
        self._last_excesses_s, self._smoothed_excesses_s = excesses_s, smoothed_s
        self.queue_delays_s = {
            site: delay_s
            for site, delay_s in smoothed_s.items()
            if delay_s
            > (_RECOVERED_QUEUE_DELAY_S if site in self.queue_delays_s else _MIN_QUEUE_DELAY_S)
        }
