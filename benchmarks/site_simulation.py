"""Simulates home selection, mirrors, moves and admission on machines that are slow at random.

    python -m benchmarks.site_simulation scenarios/dunmere.toml --dialogues-per-core 145

The policies in `stickymoe.capacity` are the real code, and see reports that are noisy and seconds
old. The clients are those of the standard workload. The machines are a model that is fitted to one
run (journal/overload-goodput.md), so it ranks policies, and predicts no capacity.
"""

import argparse
import heapq
import itertools
import math
import multiprocessing
import os
import random
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from benchmarks import simulated_machines
from benchmarks.simulated_machines import TOKENS_PER_PASS, Machines
from stickymoe.capacity import admission, compute_load, mirrors, moves, selection
from stickymoe.capacity.interface import Demand, Refused
from stickymoe.config.topology import load_topology
from stickymoe.dialogues.balancing.committed_load import DIALOGUE_BASE_TOKENS
from stickymoe.dialogues.home import standby

COLUMNS = ("good", "late", "gaps", "refused", "held up", "late starts")
COLUMNS += ("switched", "redirects", "fetched", "moved", "in site")
"""In percent of the turns."""
LOSS_COLUMNS = ("others", "zone", "displaced and admitted")
SITE_ZIPF, TURN_TOKENS, MAX_CONTEXT_TOKENS = 0.65, 550, 32_000
LOAD_S, DIALOGUES_PER_SELECTION, LAST_PERIOD_S = 50, 6, 60
BURST_S, BURST_LOAD_FACTOR, BURST_SITE_FRACTION = range(120, 150), 1.5, 0.2
LOSS_S = range(20, 85)
SWITCH_DELAY_S, REFUSAL_DELAY_S, ENTRY_DELAY_S = 0.005, 0.05, 0.015
PREFILL_S_PER_TOKEN, FETCH_S_PER_TOKEN, FETCH_DELAY_S = 0.04e-3, 0.03e-3, 0.06
# In decoded tokens. 92 Mbit/s of copies then take 5% of a node, which is an estimate.
REBUILD_COST_PER_TOKEN, COPY_COST_PER_TOKEN = 0.25, 0.006
KV_BITS_PER_TOKEN, COPY_PADDING_TOKENS = 768 * 8, 256
REPORT_INTERVAL_S, REPORT_NOISE = 4, 0.05


@dataclass(slots=True)
class Dialogue:
    key: str
    entry_site: int
    turn_count: int
    turn_index: int
    context_tokens: float
    mirrored_tokens: float = 0.0
    is_mirrored: bool = False
    """As its entry site assumes. The copy may have been evicted."""
    home: int = -1
    demand: Demand | None = None
    """Of its running turn."""
    refusal_s: int | None = None
    """When its current turn was first refused."""
    is_held_up: bool = False
    reply_tokens: float = 0.0
    due_s: float = 0.0

    @property
    def weight(self) -> float:
        return DIALOGUE_BASE_TOKENS + self.context_tokens


class Simulation:
    def __init__(self, arguments, seed):
        topology = load_topology(arguments.topology)
        self._arguments, self._rng = arguments, random.Random(seed)
        sites = [site for site in topology.sites if site.zone in (arguments.zones or [site.zone])]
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
            self._sites, self._zones, self._cores, arguments.median_steal, arguments.speed, seed
        )
        self._mirrors = mirrors.create_mirror_map(topology, sites_by_node, lambda *_: True)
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
        self._passes_s, self._waits_s, self._retry_after_s = [], [], 0.0

    def run(self):
        arguments = self._arguments
        for self._now_s in range(-arguments.lead_in_s - LOAD_S, -arguments.lead_in_s):
            self._publish_reports()
            model = None
            for index in range(int(arguments.dialogues_per_core * self._cores.sum() / LOAD_S)):
                model = self._load_history(model if index % DIALOGUES_PER_SELECTION else None)
        for self._now_s in range(-arguments.lead_in_s, arguments.duration_s):
            if self._now_s == 0:
                self._counts.clear()
                self._passes_s.clear()
            self._advance_second()
        counts, node_count = self._counts, len(self._names)
        for *_, dialogue in self._events:
            if dialogue.is_held_up or dialogue.refusal_s is not None:
                due_s = dialogue.due_s + self._draw_interval_s(dialogue)
                while due_s < self._clocks_s[dialogue.entry_site]:
                    counts.update(("turns", "held up"))
                    due_s += self._draw_interval_s(dialogue)
        results = {name: 100 * counts[name] / counts["turns"] for name in COLUMNS}
        for name in LOSS_COLUMNS * arguments.site_loss:
            results[name] = 100 * counts[name, True] / (counts[name, True] + counts[name, False])
        waiting = (event[-1] for event in self._events)
        waits_s = [self._now_s - item.refusal_s for item in waiting if item.refusal_s is not None]
        copied_bits = counts["copied tokens"] * KV_BITS_PER_TOKEN
        return results | {
            "last minute's good turns per node": counts["last good"] / node_count,
            "copy Mbit/s": copied_bits / arguments.duration_s / node_count / 1e6,
            "pass p50": 1000 * np.median(self._passes_s),
            "wait p90": np.percentile([0, *self._waits_s, *waits_s], 90),
        }

    def _advance_second(self):
        if self._arguments.site_loss and self._now_s in (LOSS_S.start, LOSS_S.stop):
            self._lost_site = self._edges[0] if self._now_s in LOSS_S else None
            self._machines.is_lost = self._sites == self._lost_site
            self._publish_reports()
            self._resume_lost_streams()
        self._machines.advance_second(self._now_s)
        self._publish_reports()
        dialogues = []
        while self._events and self._events[0][0] <= self._now_s:
            dialogues.append(heapq.heappop(self._events)[-1])
        load_factor = self._arguments.surge if 0 <= self._now_s < self._arguments.surge_s else 1
        for site, due_turns in enumerate(self._due_turns):
            is_burst = self._now_s in BURST_S and site in self._burst_sites
            self._clocks_s[site] += load_factor * (BURST_LOAD_FACTOR if is_burst else 1)
            while due_turns and due_turns[0][0] <= self._clocks_s[site]:
                dialogues.append(heapq.heappop(due_turns)[-1])
        self._rng.shuffle(dialogues)
        for dialogue in dialogues:
            self._finish_turn(dialogue) if dialogue.demand else self._start_turn(dialogue)
        self._move_dialogues()

    def _resume_lost_streams(self):
        for index in np.flatnonzero(self._machines.is_lost):
            for dialogue in [item for item in self._homed[index].values() if item.demand]:
                self._release_turn(dialogue)
                if self._route_turn(dialogue, self._draw_entry_node(dialogue)) is None:
                    dialogue.refusal_s = self._now_s  # It retries when its reply would have ended.

    def _publish_reports(self):
        machines = self._machines
        for index, name in enumerate(self._names):
            noise = self._rng.lognormvariate(0, REPORT_NOISE)
            load = machines.admissions[index].get_load(self._now_s)
            saturation = selection.compute_saturation(
                noise * machines.pass_s[index] / TOKENS_PER_PASS, machines.utilization[index], load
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
                    is_overloaded=load > 1,
                    entry_rate=float(noise * machines.entry_shares[index]),
                )

    def _load_history(self, model):
        """With `model`, the dialogue has its entry site and its home."""
        turn_count = self._draw_turn_count(12 * math.exp(0.9**2))  # Weighted by length.
        dialogue = self._create_dialogue(turn_count, self._rng.randrange(turn_count))
        if model is None:
            entry_node = self._draw_entry_node(dialogue)
            self._set_home(dialogue, self._select_new_home(dialogue, entry_node, self._reports))
        else:
            dialogue.entry_site = model.entry_site
            self._set_home(dialogue, f"n{model.home}")
        self._update_mirror(dialogue)
        self._machines.background_tokens[:] = 0
        interval_s = 17.5 + self._draw_length(100 * math.e, 1.0, 900)
        self._schedule_turn(dialogue, interval_s * self._rng.random())
        return dialogue

    def _draw_turn_count(self, mean):
        return math.ceil(self._draw_length(mean, 0.9, MAX_CONTEXT_TOKENS / TURN_TOKENS - 1))

    def _create_dialogue(self, turn_count, turn_index):
        (site,) = self._rng.choices(self._edges, cum_weights=self._entry_weights)
        key, context_tokens = str(next(self._ids)), TURN_TOKENS * turn_index
        return Dialogue(key, site, turn_count, turn_index, context_tokens)

    def _select_new_home(self, dialogue, entry_node, reports):
        get_rtt_ms = self._rtts_ms[self._sites[entry_node]].__getitem__
        return selection.select_new_home(dialogue.key, f"n{entry_node}", reports, get_rtt_ms)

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

    def _draw_interval_s(self, dialogue):
        return 0.05 * dialogue.reply_tokens + self._draw_length(100, 1.0, 900)

    def _start_turn(self, dialogue):
        machines, entry_node = self._machines, self._draw_entry_node(dialogue)
        if is_first_attempt := dialogue.refusal_s is None:
            dialogue.reply_tokens = self._draw_length(350, 0.8, 2000)
        is_displaced = dialogue.home >= 0 and machines.is_lost[dialogue.home]
        delay_s = self._route_turn(dialogue, entry_node)
        home, outcome = dialogue.home, "refused"
        if delay_s is not None:
            pass_s, sigma = machines.pass_s[home], 0.2 + 0.5 * machines.steal[home]
            delay_s += (0.045 + 0.5 * pass_s) * self._rng.lognormvariate(0, 1.2 * sigma)
            delay_s += ENTRY_DELAY_S + PREFILL_S_PER_TOKEN * self._draw_length(200, 1.7, 8000)
            if home != entry_node:
                delay_s += self._rtts_ms[self._sites[entry_node]][f"n{home}"] / 1000
                delay_s += self._rng.expovariate(1 / machines.get_mean_relay_s(entry_node))
            gap_s = pass_s / TOKENS_PER_PASS * self._rng.lognormvariate(0, 0.75 * sigma)
            outcome = "late" if delay_s > 0.3 else "gaps" if gap_s > 0.14 else "good"
        if is_first_attempt and not dialogue.is_held_up:
            self._count_turn(dialogue, outcome, is_displaced)
        elif is_first_attempt:
            self._counts.update(("turns", "held up"))
        self._counts["late starts"] += (
            delay_s is not None and dialogue.is_held_up >= is_first_attempt
        )
        if delay_s is None:
            dialogue.refusal_s = self._now_s if is_first_attempt else dialogue.refusal_s
            return self._schedule_event(dialogue, self._retry_after_s * self._rng.uniform(1, 1.25))
        if not is_first_attempt:
            self._waits_s.append(self._now_s - dialogue.refusal_s)
        dialogue.is_held_up |= not is_first_attempt
        dialogue.refusal_s = None
        return self._schedule_event(dialogue, dialogue.reply_tokens * pass_s / TOKENS_PER_PASS)

    def _count_turn(self, dialogue, outcome, is_displaced):
        counts, is_good = self._counts, outcome == "good"
        counts.update(("turns", outcome))
        counts["in site"] += self._sites[dialogue.home] == dialogue.entry_site
        counts["last good"] += is_good and self._now_s >= self._arguments.duration_s - LAST_PERIOD_S
        self._passes_s.append(self._machines.pass_s[dialogue.home])
        if is_displaced:
            counts["displaced and admitted", outcome != "refused"] += 1
        elif self._now_s in LOSS_S:
            counts["others", is_good] += 1
            if self._zones[self._sites[dialogue.home]] == self._zones[self._edges[0]]:
                counts["zone", is_good] += 1

    def _route_turn(self, dialogue, entry_node):
        """Set the dialogue's home. Return the delay before its prefill, or None for a refusal."""
        reports, rtts_ms = self._reports, self._rtts_ms[self._sites[entry_node]]
        if dialogue.turn_index == 0:
            home = self._select_new_home(dialogue, entry_node, reports)
            if self._try_home(dialogue, home):
                return 0.0
            others = {node: report for node, report in reports.items() if node != home}
            home = self._select_new_home(dialogue, entry_node, others)
            return REFUSAL_DELAY_S if self._try_home(dialogue, home) else None
        home, turn_key = f"n{dialogue.home}", f"{dialogue.key}/{dialogue.turn_index}"
        mirror = self._mirrors.get_mirror(dialogue.key, home)
        mirror = mirror if mirror in reports else None
        if home not in reports:
            return self._replace_lost_home(dialogue, mirror)
        delay_s, has_mirror = 0.0, dialogue.mirrored_tokens == dialogue.context_tokens
        is_slow = reports[home].saturation > moves.MIN_FETCH_SATURATION
        if (
            mirror
            and (dialogue.is_mirrored or is_slow)
            and mirrors.prefers_mirror(
                turn_key, reports[home], reports[mirror], rtts_ms[mirror] - rtts_ms[home]
            )
        ):
            may_fetch = is_slow and reports[mirror].has_room
            if (has_mirror or may_fetch) and self._try_home(dialogue, mirror):
                return self._finish_switch(dialogue, dialogue.mirrored_tokens)
            delay_s += rtts_ms[mirror] / 1000 + 0.01
            self._counts["redirects"] += 1
        if self._try_home(dialogue, home):
            return delay_s
        retry_after_s = self._retry_after_s
        target = moves.select_fallback(turn_key, home, mirror, reports, rtts_ms.__getitem__)
        if target is None or not self._try_home(dialogue, target):
            self._retry_after_s = retry_after_s
            return None
        held_tokens = dialogue.mirrored_tokens * (target == mirror)
        dialogue.mirrored_tokens = held_tokens
        return delay_s + REFUSAL_DELAY_S + self._finish_switch(dialogue, held_tokens)

    def _replace_lost_home(self, dialogue, mirror):
        report, is_long = (
            self._reports.get(mirror),
            dialogue.context_tokens > standby.MAX_REBUILD_TOKENS,
        )
        if (
            not report
            or report.is_overloaded
            or not (is_long or mirrors.can_replace_lost_home(report))
        ):
            mirror = selection.select_replacement_home(dialogue.key, self._reports)
        if not self._try_home(dialogue, mirror, is_resumed=True):
            return None
        missing_tokens = dialogue.context_tokens - dialogue.mirrored_tokens
        self._machines.background_tokens[dialogue.home] += REBUILD_COST_PER_TOKEN * missing_tokens
        dialogue.mirrored_tokens = 0
        return 1.0

    def _try_home(self, dialogue, name, is_resumed=False):
        machines, index = self._machines, int(name[1:])
        demand = machines.create_demand(index, dialogue.key, dialogue.context_tokens)
        demand.is_resumed = is_resumed
        decision = machines.admissions[index].request_admission(demand, self._now_s)
        if isinstance(decision, Refused):
            self._retry_after_s = decision.retry_after_s
            return False
        self._set_home(dialogue, name)
        dialogue.demand = demand
        machines.running_costs_s[index] += demand.pass_cost_s
        return True

    def _finish_switch(self, dialogue, held_tokens):
        """Return its delay."""
        if missing_tokens := dialogue.context_tokens - held_tokens:
            self._counts["fetched"] += 1
            self._charge_copy(dialogue.home, dialogue.home, missing_tokens)
            return FETCH_DELAY_S + FETCH_S_PER_TOKEN * missing_tokens
        self._counts["switched"] += 1
        return SWITCH_DELAY_S

    def _charge_copy(self, sender, receiver, token_count):
        token_count += COPY_PADDING_TOKENS
        self._counts["copied tokens"] += token_count
        for index in sender, receiver:
            self._machines.background_tokens[index] += COPY_COST_PER_TOKEN * token_count

    def _update_mirror(self, dialogue):
        home = f"n{dialogue.home}"
        mirror = self._mirrors.get_mirror(dialogue.key, home)
        if self._rng.random() < self._arguments.evicted_mirrors:
            dialogue.mirrored_tokens = 0
        reports = [self._reports.get(node) for node in (home, mirror)]
        is_long = dialogue.context_tokens > standby.MAX_REBUILD_TOKENS
        dialogue.is_mirrored = all(reports) and (
            is_long or mirrors.is_short_cache_mirrored(*reports)
        )
        if dialogue.is_mirrored:
            missing_tokens = dialogue.context_tokens - dialogue.mirrored_tokens
            self._charge_copy(dialogue.home, int(mirror[1:]), missing_tokens)
            dialogue.mirrored_tokens = dialogue.context_tokens
        if self._rng.random() < self._arguments.evicted_mirrors:
            dialogue.mirrored_tokens = 0

    def _release_turn(self, dialogue):
        self._machines.admissions[dialogue.home].release_turn(dialogue.demand, self._now_s)
        self._machines.running_costs_s[dialogue.home] -= dialogue.demand.pass_cost_s
        dialogue.demand = None

    def _finish_turn(self, dialogue):
        self._release_turn(dialogue)
        dialogue.turn_index += 1
        dialogue.context_tokens += TURN_TOKENS
        self._committed[dialogue.home] += TURN_TOKENS
        self._update_mirror(dialogue)
        due_in_s = dialogue.due_s - self._clocks_s[dialogue.entry_site]
        due_in_s += self._draw_interval_s(dialogue)
        is_held_up = dialogue.is_held_up and due_in_s < 0
        if dialogue.turn_index == dialogue.turn_count:
            self._set_home(dialogue, None)
            dialogue = self._create_dialogue(self._draw_turn_count(12), 0)
        dialogue.is_held_up = is_held_up
        self._schedule_turn(dialogue, self._clocks_s[dialogue.entry_site] + due_in_s)

    def _move_dialogues(self):
        level = moves.compute_typical_saturation(self._reports)
        for name, report in self._reports.items():
            homed = self._homed[int(name[1:])]
            due_count = min(moves.count_due_moves(report, level, len(homed)), 8)
            if not (move_count := int(due_count + self._rng.random())):
                continue
            idle = (dialogue for dialogue in homed.values() if not dialogue.demand)
            for dialogue in heapq.nsmallest(move_count, idle, key=lambda item: item.weight):
                get_rtt_ms = self._rtts_ms[dialogue.entry_site].__getitem__
                key = f"{dialogue.key}/{self._now_s}"
                if target := moves.select_move_target(key, name, self._reports, get_rtt_ms):
                    self._charge_copy(dialogue.home, int(target[1:]), dialogue.context_tokens)
                    self._set_home(dialogue, target)
                    dialogue.mirrored_tokens = 0
                    self._update_mirror(dialogue)
                    self._counts["moved"] += 1


def run_simulation(arguments, policy, seed):
    modules = mirrors, selection, moves, admission, compute_load, standby, simulated_machines
    for name, value in (item.split("=") for item in policy.split("+") if item != "default"):
        if not (owners := [module for module in modules if hasattr(module, name)]):
            raise ValueError(f"no policy has the constant {name}")
        for module in owners:
            setattr(module, name, type(getattr(module, name))(value))
    return Simulation(arguments, seed).run()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("topology", type=Path)
    parser.add_argument("--zones", nargs="+", help="only these, for a shorter run")
    parser.add_argument("--dialogues-per-core", type=float, default=145)
    parser.add_argument("--nodes-per-site", type=int)
    parser.add_argument("--speed", type=float, default=1.0, help="relative to the fitted run")
    parser.add_argument("--median-steal", type=float, default=0.01)
    parser.add_argument("--evicted-mirrors", type=float, default=0.02, help="a fraction per turn")
    parser.add_argument("--site-loss", action="store_true", help="of the busiest entry site")
    parser.add_argument("--surge", type=float, default=1.0, help="a factor on the turn rate")
    parser.add_argument("--surge-s", type=float, default=math.inf, help="its duration")
    parser.add_argument("--lead-in-s", type=int, default=60, help="after the idle history load")
    parser.add_argument("--duration-s", type=int, default=300)
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument(
        "--policies", nargs="+", default=["default"], help="each joins CONSTANT=VALUE items with +"
    )
    arguments = parser.parse_args()
    with multiprocessing.Pool(len(os.sched_getaffinity(0)), maxtasksperchild=1) as pool:
        futures = {
            policy: [
                pool.apply_async(run_simulation, (arguments, policy, seed))
                for seed in range(arguments.seeds)
            ]
            for policy in arguments.policies
        }
        for policy, runs in futures.items():
            cells = (
                name + " " + "/".join(f"{run.get()[name]:.1f}" for run in runs)
                for name in runs[0].get()
            )
            print(f"{policy}:", ", ".join(cells), flush=True)


if __name__ == "__main__":
    main()
