"""Simulates home selection, mirrors, moves and admission on machines that are slow at random.

    python -m benchmarks.site_simulation scenarios/dunmere.toml --dialogues-per-core 145

The policies in `stickymoe.capacity` are the real code, and see reports that are noisy and seconds
old. The machines are a model that is fitted to the runs on 43 sites (journal/partners.md). It ranks
policies, and predicts no capacity.
"""

import argparse
import heapq
import itertools
import math
import os
import random
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from benchmarks.simulated_machines import MEAN_CONTEXT_TOKENS, Machines
from stickymoe.capacity import mirrors, moves, selection
from stickymoe.config.topology import load_topology
from stickymoe.dialogues.balancing.committed_load import DIALOGUE_BASE_TOKENS

FEATURES = ("siblings", "partners", "fallback", "moves")
"""Mirrors in the home's site or in other sites; a second node after a refusal; background moves."""
COLUMNS = ("good", "late", "gaps", "refused", "switched", "fetched", "moved", "in site")
"""In percent of the turns."""
LOSS_COLUMNS = ("others", "zone", "after return")
MEAN_TURN_COUNT, SITE_ZIPF = 12, 0.65
LOAD_S, DIALOGUES_PER_SELECTION = 50, 6
BURST_S, BURST_LOAD_FACTOR, BURST_SITE_FRACTION = range(120, 150), 1.5, 0.2
LOSS_S = range(20, 85)
SWITCH_DELAY_S, REFUSAL_DELAY_S, RETRY_DELAY_S = 0.005, 0.05, 3
PREFILL_S_PER_TOKEN, FETCH_S_PER_TOKEN, FETCH_DELAY_S = 0.05e-3, 0.03e-3, 0.06
REPORT_INTERVAL_S, REPORT_NOISE = 4, 0.05


@dataclass(slots=True)
class Dialogue:
    key: str
    entry_site: int
    context_tokens: float
    home: int = -1
    has_mirror: bool = True
    is_running: bool = False
    is_retrying: bool = False
    turn_index: int = 0
    due_s: float = 0.0

    @property
    def weight(self) -> float:
        return DIALOGUE_BASE_TOKENS + self.context_tokens


class Simulation:
    def __init__(self, arguments, features, seed):
        topology = load_topology(arguments.topology)
        self._arguments, self._features, self._rng = arguments, features, random.Random(seed)
        sites = topology.sites
        counts = [arguments.nodes_per_site or site.node_count for site in sites]
        self._sites = np.repeat(range(len(sites)), counts)
        self._names = [f"n{index}" for index in range(len(self._sites))]
        self._site_nodes = [np.flatnonzero(self._sites == site) for site in range(len(sites))]
        sites_by_node = {name: sites[self._sites[int(name[1:])]] for name in self._names}
        self._rtts_ms = [
            {
                node: topology.get_link(site.name, to.name).rtt_ms
                for node, to in sites_by_node.items()
            }
            for site in sites
        ]
        self._cores = np.array([sites[site].cores_per_node for site in self._sites])
        self._zones = np.unique([site.zone for site in sites], return_inverse=True)[1]
        self._machines = Machines(
            self._sites, self._zones, self._cores, arguments.median_steal, seed
        )
        self._mirrors = mirrors.MirrorMap([], None)
        if "siblings" in features or "partners" in features:
            self._mirrors = mirrors.create_mirror_map(
                topology, sites_by_node, lambda *_: "partners" in features
            )
        self._edges = [index for index, site in enumerate(sites) if site.kind == "edge"]
        self._rng.shuffle(self._edges)
        self._entry_weights = list(np.cumsum(np.arange(1, len(self._edges) + 1) ** -SITE_ZIPF))
        site_weights = np.zeros(len(sites))
        site_weights[self._edges] = np.diff(self._entry_weights, prepend=0)
        node_weights = (site_weights / counts)[self._sites]
        self._machines.entry_shares = node_weights / node_weights.mean()
        burst_count = round(BURST_SITE_FRACTION * len(self._edges))
        self._burst_sites = set(self._rng.sample(self._edges, burst_count))
        self._lost_site = None
        self._homed = [{} for _ in self._names]
        self._committed = np.zeros(len(self._names))
        self._mean_saturation = np.full(len(self._names), selection.MIN_SATURATION)
        self._reports, self._ids = {}, itertools.count()
        # Turns are due on their entry site's clock, which runs faster during a burst.
        self._due_turns, self._clocks_s = [[] for _ in sites], np.zeros(len(sites))
        self._events, self._counts, self._now_s = [], Counter(), 0
        self._passes_s = []

    def run(self):
        arguments = self._arguments
        for _ in range(LOAD_S):
            self._publish_reports()
            self._now_s += 1
            model = None
            for index in range(int(arguments.dialogues_per_core * self._cores.sum() / LOAD_S)):
                model = self._create_dialogue(model if index % DIALOGUES_PER_SELECTION else None)
                interval_s = 17.5 + self._draw_length(100 * math.e, 1.0, 900)  # Weighted by length.
                self._schedule_turn(model, interval_s * self._rng.random())
        for self._now_s in range(-arguments.lead_in_s, arguments.duration_s):
            if self._now_s == 0:
                self._counts.clear()
                self._passes_s.clear()
            self._advance_second()
        counts = self._counts
        results = {name: 100 * counts[name] / counts["turns"] for name in COLUMNS}
        for name in LOSS_COLUMNS * arguments.site_loss:
            results[name] = 100 * counts[name, True] / (counts[name, True] + counts[name, False])
        for percent in 50, 90, 99:
            results[f"pass p{percent}"] = 1000 * np.percentile(self._passes_s, percent)
        return results

    def _advance_second(self):
        if self._arguments.site_loss and self._now_s in (LOSS_S.start, LOSS_S.stop):
            self._lost_site = self._edges[0] if self._now_s in LOSS_S else None
            self._machines.is_lost = self._sites == self._lost_site
        self._machines.advance_second()
        self._publish_reports()
        while self._events and self._events[0][0] <= self._now_s:
            dialogue = heapq.heappop(self._events)[-1]
            self._finish_turn(dialogue) if dialogue.is_running else self._start_turn(dialogue)
        for site, due_turns in enumerate(self._due_turns):
            is_burst = self._now_s in BURST_S and site in self._burst_sites
            self._clocks_s[site] += BURST_LOAD_FACTOR if is_burst else 1
            while due_turns and due_turns[0][0] <= self._clocks_s[site]:
                self._start_turn(heapq.heappop(due_turns)[-1])
        if "moves" in self._features:
            self._move_dialogues()

    def _publish_reports(self):
        machines = self._machines
        for index, name in enumerate(self._names):
            gap_s = machines.token_gap_s[index] * self._rng.lognormvariate(0, REPORT_NOISE)
            saturation = selection.compute_saturation(
                gap_s, machines.utilization[index], machines.get_load(index)
            )
            deviation = saturation - self._mean_saturation[index]
            self._mean_saturation[index] += deviation / selection.SATURATION_TIME_CONSTANT_S
            if machines.is_lost[index]:
                self._reports.pop(name, None)
            elif name not in self._reports or (self._now_s + index) % REPORT_INTERVAL_S == 0:
                self._reports[name] = selection.LoadReport(
                    int(self._cores[index]),
                    float(self._committed[index] / self._cores[index]),
                    float(saturation),
                    float(self._mean_saturation[index]),
                    is_overloaded=machines.get_load(index) > 1,
                )

    def _create_dialogue(self, model=None):
        """With `model`, the dialogue has its entry site and its home."""
        (site,) = self._rng.choices(self._edges, cum_weights=self._entry_weights)
        context_tokens = min(self._rng.expovariate(1 / MEAN_CONTEXT_TOKENS), 32_000)
        dialogue = Dialogue(str(next(self._ids)), site, context_tokens)
        if model is not None:
            dialogue.entry_site = model.entry_site
            self._set_home(dialogue, f"n{model.home}")
            return dialogue
        entry_node = self._draw_entry_node(dialogue)
        get_rtt_ms = self._rtts_ms[self._sites[entry_node]].__getitem__
        self._set_home(
            dialogue,
            selection.select_new_home(dialogue.key, f"n{entry_node}", self._reports, get_rtt_ms),
        )
        return dialogue

    def _draw_entry_node(self, dialogue):
        site = dialogue.entry_site
        while site == self._lost_site:
            site = self._rng.choice(self._edges)
        return self._rng.choice(self._site_nodes[site])

    def _set_home(self, dialogue, name):
        if dialogue.home >= 0:
            del self._homed[dialogue.home][dialogue.key]
            self._committed[dialogue.home] -= dialogue.weight
        if name is not None:
            dialogue.home = int(name[1:])
            self._homed[dialogue.home][dialogue.key] = dialogue
            self._committed[dialogue.home] += dialogue.weight

    def _schedule_turn(self, dialogue, due_s):
        dialogue.due_s = due_s
        heapq.heappush(self._due_turns[dialogue.entry_site], (due_s, next(self._ids), dialogue))

    def _schedule_event(self, dialogue, delay_s):
        heapq.heappush(self._events, (self._now_s + delay_s, next(self._ids), dialogue))

    def _draw_length(self, mean, sigma, maximum):
        return min(mean * self._rng.lognormvariate(-(sigma**2) / 2, sigma), maximum)

    def _start_turn(self, dialogue):
        machines, entry_node = self._machines, self._draw_entry_node(dialogue)
        rtts_ms = self._rtts_ms[self._sites[entry_node]]
        is_displaced = machines.is_lost[dialogue.home]
        delay_s = self._route_turn(dialogue, rtts_ms)
        home, outcome = dialogue.home, "refused"
        if delay_s is not None:
            pass_s = machines.pass_s[home]
            sigma = 0.24 + 0.5 * machines.steal[home]
            delay_s += 0.9 * pass_s * self._rng.lognormvariate(0, sigma)
            delay_s += PREFILL_S_PER_TOKEN * self._draw_length(200, 1.7, 8000)
            if home != entry_node:
                delay_s += rtts_ms[f"n{home}"] / 1000
                delay_s += self._rng.expovariate(1 / machines.get_mean_relay_s(entry_node))
            gap_s = machines.token_gap_s[home] * self._rng.lognormvariate(0, 0.9 * sigma)
            outcome = "late" if delay_s > 0.3 else "gaps" if gap_s > 0.14 else "good"
        if not dialogue.is_retrying:
            self._counts.update(("turns", outcome))
            self._counts["in site"] += self._sites[home] == dialogue.entry_site
            self._passes_s.append(machines.pass_s[home])
            self._count_turn_of_loss(dialogue, is_displaced, outcome == "good")
        dialogue.is_retrying = delay_s is None
        if dialogue.is_retrying:
            return self._schedule_event(dialogue, RETRY_DELAY_S * self._rng.uniform(0.5, 3))
        reply_tokens = self._draw_length(350, 0.8, 2000)
        dialogue.due_s += 0.05 * reply_tokens + self._draw_length(100, 1.0, 900)
        dialogue.is_running = True
        machines.running_weights[home] += dialogue.weight
        return self._schedule_event(dialogue, reply_tokens * gap_s * 0.95)

    def _count_turn_of_loss(self, dialogue, is_displaced, is_good):
        if self._now_s >= LOSS_S.stop:
            self._counts["after return", is_good] += 1
        elif self._now_s in LOSS_S and not is_displaced:
            self._counts["others", is_good] += 1
            if self._zones[self._sites[dialogue.home]] == self._zones[self._edges[0]]:
                self._counts["zone", is_good] += 1

    def _route_turn(self, dialogue, rtts_ms):
        """Set the dialogue's home. Return the delay before its prefill, or None for a refusal."""
        reports, home = self._reports, f"n{dialogue.home}"
        mirror = self._mirrors.get_mirror(dialogue.key, home)
        mirror = mirror if mirror in reports else None
        if home not in reports:
            target = mirror or selection.select_replacement_home(dialogue.key, reports)
            self._set_home(dialogue, target)
            if not (mirror and dialogue.has_mirror):
                self._machines.add_rebuild(dialogue.home, dialogue.context_tokens)
            return 1.0
        delay_s, turn_key = 0.0, f"{dialogue.key}/{dialogue.turn_index}"
        if mirror and mirrors.prefers_mirror(
            turn_key, reports[home], reports[mirror], rtts_ms[mirror] - rtts_ms[home]
        ):
            may_fetch = (
                reports[home].saturation > moves.MIN_FETCH_SATURATION and reports[mirror].has_room
            )
            may_fetch &= "fallback" in self._features
            if (dialogue.has_mirror or may_fetch) and self._is_admitted(dialogue, mirror):
                return self._switch_home(dialogue, mirror, dialogue.has_mirror)
            delay_s += rtts_ms[mirror] / 1000 + 0.01
        if self._is_admitted(dialogue, home):
            return delay_s
        if "fallback" not in self._features:
            return None
        target = moves.select_fallback(turn_key, home, mirror, reports, rtts_ms.__getitem__)
        if target is None or not self._is_admitted(dialogue, target):
            return None
        has_cache = target == mirror and dialogue.has_mirror
        return delay_s + REFUSAL_DELAY_S + self._switch_home(dialogue, target, has_cache)

    def _is_admitted(self, dialogue, name):
        return self._machines.get_load(int(name[1:])) <= (0.9 if dialogue.is_retrying else 1)

    def _switch_home(self, dialogue, name, has_cache):
        self._set_home(dialogue, name)
        self._counts["switched" if has_cache else "fetched"] += 1
        if has_cache:
            return SWITCH_DELAY_S
        return FETCH_DELAY_S + FETCH_S_PER_TOKEN * dialogue.context_tokens

    def _finish_turn(self, dialogue):
        dialogue.is_running = False
        dialogue.turn_index += 1
        self._machines.running_weights[dialogue.home] -= dialogue.weight
        mirror = self._mirrors.get_mirror(dialogue.key, f"n{dialogue.home}")
        is_evicted = self._rng.random() < self._arguments.missing_mirrors
        dialogue.has_mirror = mirror in self._reports and not is_evicted
        due_in_s = max(dialogue.due_s - self._clocks_s[dialogue.entry_site], 0)
        if self._rng.random() < 1 / MEAN_TURN_COUNT:
            self._set_home(dialogue, None)
            dialogue = self._create_dialogue()
        self._schedule_turn(dialogue, self._clocks_s[dialogue.entry_site] + due_in_s)

    def _move_dialogues(self):
        level = moves.compute_typical_saturation(self._reports)
        for name, report in self._reports.items():
            homed = self._homed[int(name[1:])]
            due_count = min(moves.count_due_moves(report, level, len(homed)), 8)
            if not (move_count := int(due_count + self._rng.random())):
                continue
            idle = (dialogue for dialogue in homed.values() if not dialogue.is_running)
            for dialogue in heapq.nsmallest(move_count, idle, key=lambda item: item.weight):
                get_rtt_ms = self._rtts_ms[dialogue.entry_site].__getitem__
                key = f"{dialogue.key}/{self._now_s}"
                if target := moves.select_move_target(key, name, self._reports, get_rtt_ms):
                    self._set_home(dialogue, target)
                    self._counts["moved"] += 1


def run_simulation(arguments, policy, seed):
    features = policy.split("+")
    for name, value in (feature.split("=") for feature in features if "=" in feature):
        (module, *_) = (item for item in (mirrors, moves, selection) if hasattr(item, name))
        setattr(module, name, type(getattr(module, name))(value))
    return Simulation(arguments, features, seed).run()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("topology", type=Path)
    parser.add_argument("--dialogues-per-core", type=float, default=145)
    parser.add_argument("--nodes-per-site", type=int)
    parser.add_argument("--median-steal", type=float, default=0.06)
    parser.add_argument("--missing-mirrors", type=float, default=0.05, help="a fraction")
    parser.add_argument("--site-loss", action="store_true", help="of the busiest entry site")
    parser.add_argument("--lead-in-s", type=int, default=100, help="after the idle history load")
    parser.add_argument("--duration-s", type=int, default=200)
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument(
        "--policies",
        nargs="+",
        default=["siblings", "partners+fallback+moves"],
        help=f"each joins any of {FEATURES} and CONSTANT=VALUE with +",
    )
    arguments = parser.parse_args()
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)), max_tasks_per_child=1) as pool:
        futures = {
            policy: [
                pool.submit(run_simulation, arguments, policy, seed)
                for seed in range(arguments.seeds)
            ]
            for policy in arguments.policies
        }
        for policy, runs in futures.items():
            cells = (
                name + " " + "/".join(f"{run.result()[name]:.1f}" for run in runs)
                for name in runs[0].result()
            )
            print(f"{policy}:", ", ".join(cells), flush=True)


if __name__ == "__main__":
    main()
