"""The machines of `site_simulation`, fitted to the fourth set of journal/43-sites.md."""

import numpy as np

from stickymoe.capacity.compute_load import ComputeLoad
from stickymoe.capacity.interface import SAMPLE_INTERVAL_S, Sample
from stickymoe.dialogues.balancing.committed_load import DIALOGUE_BASE_TOKENS

MEAN_CONTEXT_TOKENS, TOKENS_PER_PASS = 5600, 2.3
FULL_TOKENS_PER_CORE_S = 900
"""Beyond it a machine has no idle time."""
FULL_UTILIZATION = 0.75
SERVING_FRACTION = 0.3
"""The share of a token's work that is at the zone's other nodes, which serve experts."""
RELAY_FRACTION = 0.1
"""The share that is at its entry node."""
PEER_DELAY_WEIGHT, PEER_STEAL_WEIGHT = 0.5, 0.5
ROUND_TRIPS_S, ROUND_TRIPS_SIGMA = 0.087, 0.18
LOAD_PASS_S, STEAL_PASS_S, QUEUE_FRACTION = 0.17, 1.0, 0.22
LOST_SITE_PASS_S = 0.015
"""What the other sites of its zone wait longer, once their experts are placed again."""
# Log-normal, with a correlation of 0.7 after 85 s and 0.3 after 7 minutes.
STEAL_SIGMA, MAX_STEAL = 1.15, 0.6
STEAL_TIME_CONSTANTS_S, STEAL_VARIANCES = np.array([[20], [440]]), np.array([[0.22], [0.78]])


class Machines:
    """Each node's CPU steal, running turns, resulting pass time and real admission forecast."""

    def __init__(self, sites, site_zones, core_counts, median_steal, seed):
        self._rng = rng = np.random.default_rng(seed)
        self._core_counts, self._median_steal = core_counts, median_steal
        self._zones = site_zones[sites]
        self._network_s = (
            ROUND_TRIPS_S * rng.lognormal(0, ROUND_TRIPS_SIGMA, sites.max() + 1)[sites]
        )
        self._steal_state = rng.normal(size=(2, len(sites)))
        self._compute_loads = [ComputeLoad() for _ in sites]
        self._rebuild_tokens = np.zeros(len(sites))
        self.is_lost = np.zeros(len(sites), bool)
        self.entry_shares = np.ones(len(sites))
        """Each node's entering turns, relative to the mean."""
        self.running_weights = np.zeros(len(sites))
        self.pass_s = self._network_s.copy()
        self.token_gap_s = self.pass_s / TOKENS_PER_PASS
        self.utilization, self.steal = np.zeros((2, len(sites)))
        turn_cost_s = FULL_UTILIZATION * TOKENS_PER_PASS / FULL_TOKENS_PER_CORE_S / core_counts
        self._weight_costs_s = turn_cost_s / (DIALOGUE_BASE_TOKENS + MEAN_CONTEXT_TOKENS)

    def get_load(self, index):
        cost_s = self.running_weights[index] * self._weight_costs_s[index]
        return self._compute_loads[index].forecast_load(cost_s) if cost_s > 1e-6 else 0.0

    def get_mean_relay_s(self, index):
        return 0.005 + 0.25 * self.steal[index] ** 2

    def add_rebuild(self, index, token_count):
        """A prefilled token costs about a tenth of a decoded one."""
        self._rebuild_tokens[index] += token_count / 10

    def advance_second(self):
        decay = np.exp(-1 / STEAL_TIME_CONSTANTS_S)
        noise = self._rng.normal(size=self._steal_state.shape)
        self._steal_state = decay * self._steal_state + np.sqrt(1 - decay**2) * noise
        deviation = (np.sqrt(STEAL_VARIANCES) * self._steal_state).sum(axis=0)
        self.steal = np.minimum(self._median_steal * np.exp(STEAL_SIGMA * deviation), MAX_STEAL)
        costs_s = self.running_weights * self._weight_costs_s * ~self.is_lost
        has_lost_site = np.bincount(self._zones, self.is_lost)[self._zones] > 0
        idle_pass_s = self._network_s + LOST_SITE_PASS_S * has_lost_site
        idle_pass_s += STEAL_PASS_S * self.steal**2
        idle_pass_s += STEAL_PASS_S * PEER_STEAL_WEIGHT * self._get_zone_means(self.steal**2)
        rebuild_work = self._rebuild_tokens / 4 / FULL_TOKENS_PER_CORE_S / self._core_counts
        self._rebuild_tokens *= 3 / 4
        for _ in range(20):
            work = costs_s / self.pass_s / FULL_UTILIZATION + rebuild_work
            work += SERVING_FRACTION * (self._get_zone_means(work) - work)
            work += RELAY_FRACTION * (work.mean() * self.entry_shares - work)
            busy = np.minimum(work / (1 - self.steal), 0.98)
            delays_s = LOAD_PASS_S * busy**1.5 / (1 - busy**6)
            # Callers avoid a peer that is much slower than its siblings.
            peer_delays_s = self._get_zone_means(np.minimum(delays_s, LOAD_PASS_S))
            delays_s += PEER_DELAY_WEIGHT * (peer_delays_s - delays_s)
            self.pass_s *= ((idle_pass_s + delays_s) / self.pass_s) ** 0.15
        self.utilization = FULL_UTILIZATION * busy
        queues_s = QUEUE_FRACTION * (self.pass_s - self._network_s)
        # Drafts shrink on a busy node.
        tokens_per_pass = np.interp(self.pass_s, (0.165, 0.23), (2.2, 1.9))
        self.token_gap_s = self.pass_s / tokens_per_pass
        columns = (self.pass_s, tokens_per_pass, queues_s, self.utilization, costs_s)
        for load, *values in zip(
            self._compute_loads, *map(np.ndarray.tolist, columns), strict=True
        ):
            sample, cost_s = Sample(*values[:-1]), values[-1]
            for _ in range(round(1 / SAMPLE_INTERVAL_S)):
                load.record_sample(sample, cost_s)

    def _get_zone_means(self, values):
        is_alive = ~self.is_lost
        counts = np.maximum(np.bincount(self._zones, is_alive), 1)
        return (np.bincount(self._zones, values * is_alive) / counts)[self._zones]
