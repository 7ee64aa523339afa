"""Simulates home selection on stale load reports: the busiest node's load and the relayed share.

    python benchmarks/home_selection.py scenarios/two-metros.toml --dialogues-per-core 290

A history load creates all dialogues within `--creation-s`. Each then ends after an exponential
lifetime and is replaced. Only selection is real code; a node's utilization is modelled.
"""

import argparse
import heapq
import random
from collections import deque
from pathlib import Path
from statistics import fmean

from stickymoe.config.topology import load_topology
from stickymoe.dialogues.balancing import selection
from stickymoe.dialogues.balancing.committed_load import DIALOGUE_BASE_TOKENS
from stickymoe.dialogues.balancing.selection import LoadReport

MEAN_CONTEXT_TOKENS = 5600
MEAN_LIFETIME_S = 1400
SITE_ZIPF = 0.65
GOSSIP_DELAY_S = 1
MEAN_UTILIZATION = 0.8
# Work that does not follow a node's own dialogues: uniform between 0 and twice this share.
BACKGROUND_WORK_SHARE = 0.15
# Measured utilization fluctuates with the number of running turns.
RUNNING_FRACTION = 0.15
TURN_DURATION_S = 20


def select_entry_node(_key, entry_node, _reports, _get_rtt_ms):
    return entry_node


def select_least_utilized(_key, _entry_node, reports, _get_rtt_ms):
    return min(reports, key=lambda node: reports[node].utilization)


def select_least_committed(_key, _entry_node, reports, _get_rtt_ms):
    return min(reports, key=lambda node: reports[node].committed_tokens_per_core)


def select_nearest_below_limit(_key, entry_node, reports, get_rtt_ms):
    loads = selection.compute_relative_loads(reports)
    return min(
        reports,
        key=lambda node: (
            loads[node] > selection.LOCAL_LOAD_LIMIT,
            get_rtt_ms(node),
            node != entry_node,
        ),
    )


POLICIES = [
    select_entry_node,
    select_least_utilized,
    select_least_committed,
    select_nearest_below_limit,
    selection.select_new_home,
]


class Simulation:
    def __init__(self, topology, dialogues_per_core, policy, seed):
        self.topology, self.policy, self.rng = topology, policy, random.Random(seed)
        self.sites = {
            f"{site.name}-{index}": site
            for site in topology.sites
            for index in range(site.node_count)
        }
        self.entry_sites = [site for site in topology.sites if site.kind == "edge"]
        self.rng.shuffle(self.entry_sites)
        self.entry_weights = [(rank + 1) ** -SITE_ZIPF for rank in range(len(self.entry_sites))]
        core_count = sum(site.cores_per_node for site in self.sites.values())
        self.dialogue_count = dialogues_per_core * core_count
        self.full_tokens = dialogues_per_core * (DIALOGUE_BASE_TOKENS + MEAN_CONTEXT_TOKENS)
        self.background_shares = {
            node: self.rng.uniform(0, 2 * BACKGROUND_WORK_SHARE) for node in self.sites
        }
        self.tokens_per_core = dict.fromkeys(self.sites, 0.0)
        self.smoothed = dict.fromkeys(self.sites, 0.0)
        self.noise = dict.fromkeys(self.sites, 0.0)
        self.running_per_core = RUNNING_FRACTION * dialogues_per_core
        initial = {node: LoadReport(site.cores_per_node) for node, site in self.sites.items()}
        self.report_history = deque([initial], maxlen=GOSSIP_DELAY_S + 1)
        self.dialogues = []

    def compute_utilizations(self):
        mean_tokens = fmean(self.tokens_per_core.values())
        scale = MEAN_UTILIZATION / self.full_tokens
        return {
            node: scale
            * ((1 - BACKGROUND_WORK_SHARE) * tokens + self.background_shares[node] * mean_tokens)
            for node, tokens in self.tokens_per_core.items()
        }

    def publish_reports(self):
        reports = dict(self.report_history[-1])
        for node, utilization in self.compute_utilizations().items():
            core_count = reports[node].core_count
            variance = 2 / (TURN_DURATION_S * self.running_per_core * core_count)
            self.noise[node] += self.rng.gauss(-self.noise[node] / TURN_DURATION_S, variance**0.5)
            deviation = min(utilization * (1 + self.noise[node]), 1) - self.smoothed[node]
            self.smoothed[node] += deviation / selection.UTILIZATION_TIME_CONSTANT_S
            report = LoadReport(core_count, self.tokens_per_core[node], self.smoothed[node])
            if report.differs_from(reports[node]):
                reports[node] = report
        self.report_history.append(reports)

    def create_dialogue(self, time_s):
        (site,) = self.rng.choices(self.entry_sites, self.entry_weights)
        entry_node = f"{site.name}-{self.rng.randrange(site.node_count)}"
        home = self.policy(
            str(self.rng.random()),
            entry_node,
            self.report_history[0],
            lambda node: self.topology.get_link(site.name, self.sites[node].name).rtt_ms,
        )
        context_tokens = min(self.rng.expovariate(1 / MEAN_CONTEXT_TOKENS), 32_000)
        tokens = (DIALOGUE_BASE_TOKENS + context_tokens) / self.sites[home].cores_per_node
        self.tokens_per_core[home] += tokens
        end_s = time_s + self.rng.expovariate(1 / MEAN_LIFETIME_S)
        heapq.heappush(self.dialogues, (end_s, home, tokens, home != entry_node))

    def advance_to(self, time_s, live_fraction):
        """Return the busiest node's utilization over the mean, and the relayed fraction."""
        self.publish_reports()
        while self.dialogues and self.dialogues[0][0] < time_s:
            _, home, tokens, _ = heapq.heappop(self.dialogues)
            self.tokens_per_core[home] -= tokens
        while len(self.dialogues) < live_fraction * self.dialogue_count:
            self.create_dialogue(time_s)
        utilizations = self.compute_utilizations().values()
        relayed_fraction = fmean(dialogue[3] for dialogue in self.dialogues)
        return max(utilizations) / fmean(utilizations), relayed_fraction


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("topology", type=Path)
    parser.add_argument("--dialogues-per-core", type=int, default=290)
    parser.add_argument("--creation-s", type=int, default=60)
    parser.add_argument("--duration-s", type=int, default=3000)
    parser.add_argument("--seed-count", type=int, default=3)
    parser.add_argument(
        "--set", nargs=2, action="append", default=[], metavar=("CONSTANT", "VALUE")
    )
    options = parser.parse_args()
    for name, value in options.set:
        setattr(selection, name, type(getattr(selection, name))(value))
    topology = load_topology(options.topology)
    print(
        "busiest/mean and relayed share per seed: after the history load | mean of the second half"
    )
    for policy in [selection.select_new_home] if options.set else POLICIES:
        runs = []
        for seed in range(options.seed_count):
            simulation = Simulation(topology, options.dialogues_per_core, policy, seed)
            times_s = range(1, options.duration_s + 1)
            runs.append([simulation.advance_to(t, min(1, t / options.creation_s)) for t in times_s])
        means = [map(fmean, zip(*run[len(run) // 2 :], strict=True)) for run in runs]
        columns = [
            "  ".join("{:.2f} {:3.0%}".format(*result) for result in results)
            for results in ([run[options.creation_s - 1] for run in runs], means)
        ]
        print(f"{policy.__name__:27} {' | '.join(columns)}")


if __name__ == "__main__":
    main()
