"""Simulates home selection, mirrors and moves on machines that are slow at random.

    python -m benchmarks.site_simulation scenarios/dunmere.toml --dialogues-per-core 145

The policies in `stickymoe.capacity` are the real code, and see reports that are noisy and seconds
old. The machines are a model, fitted to the runs on 43 sites. It has no admission, so it ranks
policies below saturation and predicts no capacity.
"""

import argparse
import heapq
import itertools
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from stickymoe.capacity import moves, selection
from stickymoe.config.topology import load_topology
from stickymoe.dialogues.balancing.committed_load import DIALOGUE_BASE_TOKENS

POLICIES = ("committed", "selection", "moves", "mirrors", "mirrors+moves")
COLUMNS = ("good", "switched", "moved", "in site", "in zone")
"""In percent of the turns."""
COLUMNS += ("entry nodes per home", "busiest, % of mean")
MEAN_CONTEXT_TOKENS, MEAN_TURN_COUNT, SITE_ZIPF = 5600, 12, 0.65
TOKENS_PER_PASS, CORE_S_PER_TOKEN, USABLE_CORE_FRACTION = 2.3, 0.98e-3, 0.75
ZONE_WEIGHT = 0.5
"""The share of a pass's work and stalls that is at the zone's other nodes, which serve experts."""
NETWORK_PASS_S, COMPUTE_PASS_S, STEAL_PASS_S = 0.125, 0.012, 0.9
# Log-normal, with a correlation of 0.7 after 85 s and 0.3 after 7 minutes.
STEAL_SIGMA, MAX_STEAL = 0.95, 0.6
STEAL_TIME_CONSTANTS_S, STEAL_VARIANCES = np.array([[20], [440]]), np.array([[0.22], [0.78]])
SWITCH_DELAY_S, RELAY_DELAY_S, PREFILL_S_PER_TOKEN = 0.025, 0.005, 0.06e-3
REPORT_INTERVAL_S, REPORT_NOISE = 4, 0.05


@dataclass(slots=True)
class Dialogue:
    key: str
    entry_site: int
    context_tokens: float
    home: int = -1
    is_running: bool = False
    turn_index: int = 0
    entry_node: str = ""

    @property
    def weight(self) -> float:
        return DIALOGUE_BASE_TOKENS + self.context_tokens


class Machines:
    """Each node's CPU steal, running turns and resulting pass time."""

    def __init__(self, site_indices, zones, core_counts, median_steal, rng):
        self._rng, self._core_counts, self._median_steal = rng, core_counts, median_steal
        self._zone_indices = np.unique(zones, return_inverse=True)[1][site_indices]
        site_factors = rng.lognormal(0, 0.08, site_indices.max() + 1)
        self._network_s = NETWORK_PASS_S * site_factors[site_indices]
        self._steal_state = rng.normal(size=(2, len(core_counts)))
        self.running_weights = np.zeros(len(core_counts))
        self.pass_s = self._network_s.copy()
        self.utilization = np.zeros(len(core_counts))

    def advance_second(self):
        decay = np.exp(-1 / STEAL_TIME_CONSTANTS_S)
        noise = self._rng.normal(size=self._steal_state.shape)
        self._steal_state = decay * self._steal_state + np.sqrt(1 - decay**2) * noise
        deviation = (np.sqrt(STEAL_VARIANCES) * self._steal_state).sum(axis=0)
        steal = np.minimum(self._median_steal * np.exp(STEAL_SIGMA * deviation), MAX_STEAL)
        turns = self.running_weights / (DIALOGUE_BASE_TOKENS + MEAN_CONTEXT_TOKENS)
        work_s = self._mix_zone(turns * TOKENS_PER_PASS * CORE_S_PER_TOKEN / self._core_counts)
        busy_s = self._mix_zone(work_s / (USABLE_CORE_FRACTION * (1 - steal)))
        # Solves pass = idle + COMPUTE_PASS_S / (1 - busy / pass).
        idle_s = self._network_s + STEAL_PASS_S * self._mix_zone(steal**2)
        total_s = idle_s + busy_s + COMPUTE_PASS_S
        self.pass_s = (total_s + np.sqrt(total_s**2 - 4 * idle_s * busy_s)) / 2
        self.utilization = work_s / self.pass_s

    def _mix_zone(self, values):
        means = np.bincount(self._zone_indices, values) / np.bincount(self._zone_indices)
        return (1 - ZONE_WEIGHT) * values + ZONE_WEIGHT * means[self._zone_indices]


class Simulation:
    def __init__(self, arguments, policy, seed):
        topology = load_topology(arguments.topology)
        self._policy, self._rng = policy, np.random.default_rng([seed, 0])
        sites = topology.sites
        counts = [arguments.nodes_per_site or site.node_count for site in sites]
        self._sites = np.repeat(range(len(sites)), counts)
        self._names = [f"n{index}" for index in range(len(self._sites))]
        self._site_nodes = [
            [self._names[index] for index in np.flatnonzero(self._sites == site)]
            for site in range(len(sites))
        ]
        self._rtts_ms = [
            {
                name: topology.get_link(site.name, sites[other].name).rtt_ms
                for name, other in zip(self._names, self._sites, strict=True)
            }
            for site in sites
        ]
        self._cores = np.array([sites[site].cores_per_node for site in self._sites])
        self._zones = [site.zone for site in sites]
        self._machines = Machines(
            self._sites,
            self._zones,
            self._cores,
            arguments.median_steal,
            np.random.default_rng([seed, 1]),
        )
        self._running_pairs = Counter()
        edges = [index for index, site in enumerate(sites) if site.kind == "edge"]
        self._edges = self._rng.permutation(edges)
        weights = np.arange(1, len(edges) + 1) ** -SITE_ZIPF
        self._cumulative_weights = np.cumsum(weights / weights.sum())
        self._homed = [{} for _ in self._names]
        self._committed = np.zeros(len(self._names))
        self._mean_saturation = np.full(len(self._names), selection.MIN_SATURATION)
        self._reports, self._events, self._ids = {}, [], itertools.count()
        self._counts = Counter()
        self._dialogue_count = int(arguments.dialogues_per_core * self._cores.sum())
        self._load_s, self._lead_in_s = 50, arguments.lead_in_s
        self._duration_s = arguments.duration_s

    def run(self):
        measured_from_s = self._load_s + self._lead_in_s
        for now_s in range(measured_from_s + self._duration_s):
            if now_s == measured_from_s:
                self._counts.clear()
            self._machines.advance_second()
            self._publish_reports(now_s)
            for _ in range(self._dialogue_count // self._load_s * (now_s < self._load_s)):
                self._schedule(self._load_s + self._rng.uniform(0, 117), self._create_dialogue())
            while self._events and self._events[0][0] <= now_s:
                _, _, dialogue, next_due_s = heapq.heappop(self._events)
                if dialogue.is_running:
                    self._finish_turn(dialogue, next_due_s)
                else:
                    self._start_turn(dialogue, now_s)
            if "moves" in self._policy:
                self._move_dialogues()
        turn_count = self._counts["turns"]
        results = {name: 100 * count / turn_count for name, count in self._counts.items()}
        tokens_per_core = self._committed / self._cores
        return results | {
            "entry nodes per home": len(+self._running_pairs) / len(self._names),
            "busiest, % of mean": 100 * tokens_per_core.max() / tokens_per_core.mean(),
        }

    def _publish_reports(self, now_s):
        machines = self._machines
        gaps_s = machines.pass_s / TOKENS_PER_PASS
        gaps_s = gaps_s * self._rng.lognormal(0, REPORT_NOISE, len(gaps_s))
        for index, name in enumerate(self._names):
            gap_s = 0.0 if self._policy == "committed" else gaps_s[index]
            saturation = selection.compute_saturation(gap_s, machines.utilization[index])
            deviation = saturation - self._mean_saturation[index]
            self._mean_saturation[index] += deviation / selection.SATURATION_TIME_CONSTANT_S
            if not now_s or (now_s + index) % REPORT_INTERVAL_S == 0:
                self._reports[name] = selection.LoadReport(
                    int(self._cores[index]),
                    float(self._committed[index] / self._cores[index]),
                    float(saturation),
                    float(self._mean_saturation[index]),
                )

    def _create_dialogue(self):
        site = self._edges[np.searchsorted(self._cumulative_weights, self._rng.random())]
        context_tokens = min(self._rng.exponential(MEAN_CONTEXT_TOKENS), 32_000)
        dialogue = Dialogue(str(next(self._ids)), site, context_tokens)
        entry_node = self._draw_entry_node(site)
        get_rtt_ms = self._rtts_ms[site].__getitem__
        self._set_home(
            dialogue, selection.select_new_home(dialogue.key, entry_node, self._reports, get_rtt_ms)
        )
        return dialogue

    def _draw_entry_node(self, site):
        return self._site_nodes[site][self._rng.integers(len(self._site_nodes[site]))]

    def _set_home(self, dialogue, name):
        if dialogue.home >= 0:
            del self._homed[dialogue.home][dialogue.key]
            self._committed[dialogue.home] -= dialogue.weight
        if name is not None:
            dialogue.home = int(name[1:])
            self._homed[dialogue.home][dialogue.key] = dialogue
            self._committed[dialogue.home] += dialogue.weight

    def _schedule(self, time_s, dialogue, next_due_s=0.0):
        heapq.heappush(self._events, (time_s, next(self._ids), dialogue, next_due_s))

    def _draw_length(self, mean, sigma, maximum):
        return min(mean * self._rng.lognormal(-(sigma**2) / 2, sigma), maximum)

    def _start_turn(self, dialogue, now_s):
        has_switched = "mirrors" in self._policy and self._switch_to_mirror(dialogue)
        home, home_site = self._names[dialogue.home], self._sites[dialogue.home]
        dialogue.entry_node = self._draw_entry_node(dialogue.entry_site)
        self._running_pairs[dialogue.entry_node, dialogue.home] += 1
        relay_s = RELAY_DELAY_S + self._rtts_ms[dialogue.entry_site][home] / 1000
        pass_s = self._machines.pass_s[dialogue.home]
        first_token_s = (
            pass_s * self._rng.lognormal(0, 0.2)
            + PREFILL_S_PER_TOKEN * self._draw_length(200, 1.7, 8000)
            + SWITCH_DELAY_S * has_switched
            + relay_s * (home != dialogue.entry_node)
        )
        gap_s = pass_s / TOKENS_PER_PASS * self._rng.lognormal(0, 0.15)
        is_good = first_token_s <= 0.3 and gap_s <= 0.125
        outcomes = {
            "turns": True,
            "good": is_good,
            "switched": has_switched,
            "in site": home_site == dialogue.entry_site,
            "in zone": self._zones[home_site] == self._zones[dialogue.entry_site],
        }
        self._counts.update(name for name, is_true in outcomes.items() if is_true)
        reply_tokens = self._draw_length(350, 0.8, 2000)
        next_due_s = now_s + 0.05 * reply_tokens + self._draw_length(100, 1.0, 900)
        dialogue.is_running = True
        self._machines.running_weights[dialogue.home] += dialogue.weight
        self._schedule(now_s + reply_tokens * gap_s, dialogue, next_due_s)

    def _switch_to_mirror(self, dialogue):
        home = self._names[dialogue.home]
        site_nodes = self._site_nodes[self._sites[dialogue.home]]
        mirror = selection.select_mirror(dialogue.key, home, site_nodes)
        turn_key = f"{dialogue.key}/{dialogue.turn_index}"
        if mirror and selection.prefers_mirror(turn_key, *map(self._reports.get, (home, mirror))):
            self._set_home(dialogue, mirror)
            return True
        return False

    def _finish_turn(self, dialogue, next_due_s):
        dialogue.is_running = False
        dialogue.turn_index += 1
        self._running_pairs[dialogue.entry_node, dialogue.home] -= 1
        self._machines.running_weights[dialogue.home] -= dialogue.weight
        if self._rng.random() < 1 / MEAN_TURN_COUNT:
            self._set_home(dialogue, None)
            dialogue = self._create_dialogue()
        self._schedule(next_due_s, dialogue)

    def _move_dialogues(self):
        for name, site, homed in zip(self._names, self._sites, self._homed, strict=True):
            due_count = moves.count_due_moves(self._reports[name], len(homed))
            if not (move_count := int(due_count + self._rng.random())):
                continue
            idle = (dialogue for dialogue in homed.values() if not dialogue.is_running)
            get_rtt_ms = self._rtts_ms[site].__getitem__
            for dialogue in heapq.nsmallest(move_count, idle, key=lambda item: item.weight):
                get_entry_rtt_ms = self._rtts_ms[dialogue.entry_site].__getitem__
                if target := moves.select_move_target(
                    dialogue.key, name, self._reports, get_rtt_ms, get_entry_rtt_ms
                ):
                    self._set_home(dialogue, target)
                    self._counts["moved"] += 1


def run_simulation(arguments, policy, seed):
    for name, value in arguments.set:
        setattr(selection if hasattr(selection, name) else moves, name, float(value))
    return Simulation(arguments, policy, seed).run()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("topology", type=Path)
    parser.add_argument("--dialogues-per-core", type=float, default=145)
    parser.add_argument("--nodes-per-site", type=int)
    parser.add_argument("--median-steal", type=float, default=0.085)
    parser.add_argument("--lead-in-s", type=int, default=150, help="after the idle history load")
    parser.add_argument("--duration-s", type=int, default=300)
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--policies", nargs="+", choices=POLICIES, default=POLICIES)
    parser.add_argument("--set", nargs=2, action="append", default=[], metavar=("NAME", "VALUE"))
    arguments = parser.parse_args()
    with ProcessPoolExecutor() as pool:
        futures = {
            policy: [
                pool.submit(run_simulation, arguments, policy, seed)
                for seed in range(arguments.seeds)
            ]
            for policy in arguments.policies
        }
        for policy, runs in futures.items():
            cells = (
                name + " " + "/".join(f"{run.result().get(name, 0):.1f}" for run in runs)
                for name in COLUMNS
            )
            print(f"{policy:14}", ", ".join(cells), flush=True)


if __name__ == "__main__":
    main()
