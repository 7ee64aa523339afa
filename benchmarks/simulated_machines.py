"""The machines of `site_simulation`, fitted to the full-size run of journal/172-nodes.md."""

import numpy as np

from stickymoe.capacity.admission import Admission
from stickymoe.capacity.interface import SAMPLE_INTERVAL_S, Demand, Sample
from stickymoe.dialogues.balancing.committed_load import DIALOGUE_BASE_TOKENS

MEAN_CONTEXT_TOKENS, TOKENS_PER_PASS = 5600, 2.2
FULL_TOKENS_PER_CORE_S = 490
"""Beyond it a machine has no idle time."""
FULL_UTILIZATION = 0.7
FORECAST_FRACTION = 0.3
"""The share of a token's work that the cost in its `Demand` covers."""
SERVING_FRACTION = 0.3
"""The share that is at the zone's other nodes, which serve experts."""
RELAY_FRACTION = 0.1
"""The share that is at its entry node."""
PEER_DELAY_WEIGHT, PEER_STEAL_WEIGHT = 0.5, 0.5
IDLE_PASS_S, IDLE_PASS_SIGMA = 0.098, 0.12
LOAD_PASS_S, STEAL_PASS_S, QUEUE_FRACTION = 0.1, 1.0, 0.37
LOST_SITE_PASS_S = 0.015
"""What the other sites of its zone wait longer, once their experts are placed again."""
# Log-normal, with a correlation of 0.7 after 85 s and 0.3 after 7 minutes.
STEAL_SIGMA, MAX_STEAL = 1.5, 0.6
STEAL_TIME_CONSTANTS_S, STEAL_VARIANCES = np.array([[20], [440]]), np.array([[0.22], [0.78]])


class _UnlimitedMemory:
    """A `TurnControl` for turns that take no KV blocks."""

    def start_turn(self, demand):
        pass


class Machines:
    """Each node's CPU steal, running turns, resulting pass time and real `Admission`."""

    def __init__(self, sites, site_zones, core_counts, median_steal, speed, seed):
        self._rng = rng = np.random.default_rng(seed)
        self._median_steal = median_steal
        self._token_rates = speed * FULL_TOKENS_PER_CORE_S * core_counts
        self._zones = site_zones[sites]
        self._idle_pass_s = IDLE_PASS_S * rng.lognormal(0, IDLE_PASS_SIGMA, sites.max() + 1)[sites]
        self._steal_state = rng.normal(size=(2, len(sites)))
        self.admissions = [Admission(1, 4096, _UnlimitedMemory()) for _ in sites]
        self.background_tokens = np.zeros(len(sites))
        """The pending work of rebuilds and copies, in decoded tokens of the mean context."""
        self.is_lost = np.zeros(len(sites), bool)
        self.entry_shares = np.ones(len(sites))
        """Each node's entering turns, relative to the mean."""
        self.running_costs_s = np.zeros(len(sites))
        self.pass_s = self._idle_pass_s.copy()
        self.utilization, self.steal = np.zeros((2, len(sites)))

    def create_demand(self, index, key, context_tokens):
        weight = (DIALOGUE_BASE_TOKENS + context_tokens) / (
            DIALOGUE_BASE_TOKENS + MEAN_CONTEXT_TOKENS
        )
        cost_s = FORECAST_FRACTION * weight * TOKENS_PER_PASS / float(self._token_rates[index])
        return Demand(key, "", "", cost_s, 0)

    def get_mean_relay_s(self, index):
        return 0.005 + 0.25 * self.steal[index] ** 2

    def advance_second(self, now_s):
        decay = np.exp(-1 / STEAL_TIME_CONSTANTS_S)
        noise = self._rng.normal(size=self._steal_state.shape)
        self._steal_state = decay * self._steal_state + np.sqrt(1 - decay**2) * noise
        deviation = (np.sqrt(STEAL_VARIANCES) * self._steal_state).sum(axis=0)
        self.steal = np.minimum(self._median_steal * np.exp(STEAL_SIGMA * deviation), MAX_STEAL)
        costs_s = np.maximum(self.running_costs_s, 0) / FORECAST_FRACTION * ~self.is_lost
        has_lost_site = np.bincount(self._zones, self.is_lost)[self._zones] > 0
        idle_pass_s = self._idle_pass_s + LOST_SITE_PASS_S * has_lost_site
        idle_pass_s += STEAL_PASS_S * self.steal**2
        idle_pass_s += STEAL_PASS_S * PEER_STEAL_WEIGHT * self._get_zone_means(self.steal**2)
        background_work = self.background_tokens / 4 / self._token_rates
        self.background_tokens *= 3 / 4
        for _ in range(20):
            work = costs_s / self.pass_s + background_work
            work += SERVING_FRACTION * (self._get_zone_means(work) - work)
            work += RELAY_FRACTION * (work.mean() * self.entry_shares - work)
            busy = np.minimum(work / (1 - self.steal), 0.98)
            delays_s = LOAD_PASS_S * busy**1.5 / (1 - busy**6)
            # Callers avoid a peer that is much slower than its siblings.
            peer_delays_s = self._get_zone_means(np.minimum(delays_s, 1.5 * LOAD_PASS_S))
            delays_s += PEER_DELAY_WEIGHT * (peer_delays_s - delays_s)
            self.pass_s *= ((idle_pass_s + delays_s) / self.pass_s) ** 0.15
        self.utilization = FULL_UTILIZATION * busy
        queues_s = QUEUE_FRACTION * (self.pass_s - self._idle_pass_s)
        columns = map(np.ndarray.tolist, (self.pass_s, queues_s, self.utilization))
        for admission, pass_s, queue_s, utilization in zip(self.admissions, *columns, strict=True):
            sample = Sample(pass_s, TOKENS_PER_PASS, queue_s, utilization)
            for _ in range(round(1 / SAMPLE_INTERVAL_S)):
                admission.record_sample(sample, now_s)

    def _get_zone_means(self, values):
        is_alive = ~self.is_lost
        counts = np.maximum(np.bincount(self._zones, is_alive), 1)
        return (np.bincount(self._zones, values * is_alive) / counts)[self._zones]
