"""Simulate admission, handover and retries on eleven 2-core homes, with the real policy code.

    python -m benchmarks.admission_simulation scenarios/standard-workload.toml 4224 --kv-ratio 3

A node is a model, fitted to one surge on two-metros.toml (journal/overload.md). Its time per token
grows with its network floor and its compute time, and a turn is late with a probability that grows
with both times. Rebuilds do not exist.
"""

import argparse
import heapq
import itertools
import math
import random
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from msgspec.structs import replace

from stickymoe.bench.load.schedule import PlannedTurn, Schedule
from stickymoe.bench.workload import load_workload
from stickymoe.dialogues.balancing import selection
from stickymoe.engine.interface import NEARLY_FULL_PRESSURE
from stickymoe.engine.load_control.costs import TurnCosts
from stickymoe.engine.load_control.decode_limiter import DecodeLimiter
from stickymoe.engine.load_control.load_monitor import SAMPLE_INTERVAL_S
from stickymoe.engine.load_control.overload import OverloadGate
from stickymoe.model.registry import load_model

COHORT_FLOORS_S = (0.156, 0.068, 0.117, 0.087, 0.118, 0.08, 0.096, 0.098, 0.064, 0.11, 0.096)
LATE_PROBABILITY_BY_COMPUTE_S = (0.07, 0.11, 0.14, 0.18), (0.017, 0.025, 0.045, 0.07)
LATE_PROBABILITY_BY_GAP_S = (0.095, 0.11, 0.125), (0, 0.03, 0.3)
LATE_HANDOVER_PROBABILITY = 0.4
MAX_LEASED_FRACTION = 0.95
MAX_MOVABLE_CONTEXT_TOKENS, MAX_MOVABLE_MESSAGE_TOKENS = 8700, 256
SAMPLES_PER_REPORT = 6
LEAD_IN_S = DRAIN_S = 60
COSTS = TurnCosts(load_model("synthetic-small").config)


@dataclass
class Slot:
    turns: Iterator[PlannedTurn]
    turn: PlannedTurn
    due_s: float
    home: "Node"
    outcome: str | None = None
    is_held_up: bool = False
    is_late: bool = False


class Node:
    def __init__(self, cohort_floor_s: float) -> None:
        self.limiter, self.gate = DecodeLimiter(), OverloadGate()
        self.memory_tokens = math.inf
        self._gap_s, self._cohort_floor_s = 0.0, cohort_floor_s
        self._leased_tokens = self._compute_s = self._decoded_count = self._noise = 0.0
        self._running: list[tuple[float, int, Slot]] = []

    def get_pressure(self, now_s: float) -> float:
        return self.get_pressure_with_margin(self.gate.get_margin(now_s))

    def get_pressure_with_margin(self, margin: float) -> float:
        return max(self.limiter.get_pressure(margin), self.get_memory_pressure())

    def get_reported_pressure(self, now_s: float) -> float:
        min_pressure = 1 if self.gate.has_backlog(now_s) else self.limiter.get_gap_ratio()
        return max(self.get_pressure(now_s), min(min_pressure, NEARLY_FULL_PRESSURE))

    def get_memory_pressure(self) -> float:
        return self._leased_tokens / self.memory_tokens / MAX_LEASED_FRACTION

    def get_late_probability(self) -> float:
        probability = np.interp(self._compute_s, *LATE_PROBABILITY_BY_COMPUTE_S)
        return probability + np.interp(self._gap_s, *LATE_PROBABILITY_BY_GAP_S)

    def start_turn(self, slot: Slot) -> None:
        self._add_load(slot.turn, 1)
        end_count = self._decoded_count + slot.turn.shape.reply_tokens
        heapq.heappush(self._running, (end_count, slot.turn.seed, slot))

    def advance_time(self, rng: random.Random) -> Iterator[Slot]:
        """Decode for one sample interval, and yield the slots whose turns have ended."""
        self._noise = 0.8 * self._noise + rng.gauss(0, 0.04)
        gap_s = max(0.42 * self._cohort_floor_s + 0.33 * self._compute_s, 0.48 * self._compute_s)
        self._gap_s = gap_s = gap_s * math.exp(self._noise)
        wait_s = 1.2 * self._cohort_floor_s
        monitor = SimpleNamespace(
            token_gap_s=gap_s,
            pass_s=2.1 * gap_s,
            expert_wait_s=wait_s,
            slow_gap_fraction=0,
            decode_utilization=0.42 + 2.4 * self._compute_s,
        )
        self.limiter.record_sample(monitor)
        self._decoded_count += SAMPLE_INTERVAL_S / gap_s
        while self._running and self._running[0][0] <= self._decoded_count:
            slot = heapq.heappop(self._running)[2]
            self._add_load(slot.turn, -1)
            yield slot

    def _add_load(self, turn: PlannedTurn, sign: int) -> None:
        self._leased_tokens += sign * (turn.prompt_tokens + turn.shape.reply_tokens + 128)
        self._compute_s += sign * (0.56e-3 + 81e-9 * turn.prompt_tokens)
        self.limiter.load_s += sign * (COSTS.estimate_decode_token_s(turn.prompt_tokens) + 5e-4) / 2


class Simulation:
    """`records` has the due time and the outcome of every turn, and of every handover."""

    def __init__(self, schedule: Schedule, arguments: argparse.Namespace) -> None:
        self.records: list[tuple[float, str]] = []
        self._schedule, self._arguments = schedule, arguments
        self._rng = random.Random(schedule.workload.seed)
        self._nodes = {str(index): Node(floor_s) for index, floor_s in enumerate(COHORT_FLOORS_S)}
        self._reports: selection.Reports = {}
        self._requests: list[tuple[float, int, Slot]] = []
        self._slots: list[Slot] = []
        self._time_s = -LEAD_IN_S
        plans = list(map(schedule.plan_slot, range(arguments.dialogues)))
        plans.sort(key=lambda plan: plan.previous_turn.prompt_tokens)
        for plan, node in zip(plans, itertools.cycle(self._nodes.values())):
            turn = next(plan.turns)
            due_s = schedule.advance_time(-LEAD_IN_S, plan.first_delay_s, turn.dialogue.entry_site)
            self._slots.append(Slot(plan.turns, turn, due_s, node))
            self._send_request(self._slots[-1], due_s)
        self._home_counts = Counter(slot.home for slot in self._slots)
        turns = [plan.previous_turn for plan in plans]
        live_tokens = sum(turn.prompt_tokens + turn.shape.reply_tokens for turn in turns)
        for node in self._nodes.values():
            node.memory_tokens = live_tokens / arguments.kv_ratio / len(self._nodes)

    def run_window(self) -> None:
        sample_count = (
            LEAD_IN_S + self._schedule.workload.duration_s + DRAIN_S
        ) / SAMPLE_INTERVAL_S
        for sample_index in range(round(sample_count)):
            self._time_s += SAMPLE_INTERVAL_S
            if sample_index % SAMPLES_PER_REPORT == 0 and not self._arguments.no_handover:
                self._reports = {
                    name: selection.LoadReport(2, pressure=node.get_reported_pressure(self._time_s))
                    for name, node in self._nodes.items()
                }
            for node in self._nodes.values():
                for slot in node.advance_time(self._rng):
                    node.gate.record_end(str(id(slot.turn.dialogue)), self._time_s)
                    self._finish_turn(slot)
            while self._requests and self._requests[0][0] <= self._time_s:
                self._serve_request(heapq.heappop(self._requests)[2])
        for slot in self._slots:
            while slot.due_s < self._schedule.workload.duration_s and (
                slot.outcome or slot.is_held_up
            ):
                self._finish_turn(slot)

    def _send_request(self, slot: Slot, time_s: float) -> None:
        heapq.heappush(self._requests, (time_s, slot.turn.seed, slot))

    def _set_home(self, slot: Slot, node: Node) -> None:
        self._home_counts[slot.home] -= 1
        self._home_counts[node] += 1
        slot.home = node

    def _serve_request(self, slot: Slot) -> None:
        key = str(self._rng.random() if self._arguments.no_priority else id(slot.turn.dialogue))
        for node in filter(None, (self._find_handover_target(slot, key), slot.home)):
            retry_after_s = node.gate.request_admission(
                key, node.get_pressure_with_margin, self._time_s
            )
            if retry_after_s is None:
                slot.is_late = self._rng.random() < node.get_late_probability()
                if node is not slot.home:
                    slot.is_late |= self._rng.random() < LATE_HANDOVER_PROBABILITY
                    self.records.append((slot.due_s, "handover"))
                self._set_home(slot, node)
                node.start_turn(slot)
                return
        if self._time_s < slot.due_s + self._schedule.get_busy_timeout_s():
            slot.outcome = "busy"
            delay_s = math.ceil(retry_after_s) * self._rng.uniform(1.01, 1.25)
            self._send_request(slot, self._time_s + delay_s)
        else:
            self.records.append((slot.due_s, "busy"))
            slot.due_s = self._schedule.draw_resend_time(slot.turn, len(self.records), self._time_s)
            slot.outcome, slot.is_held_up = None, False
            self._send_request(slot, slot.due_s)

    def _find_handover_target(self, slot: Slot, key: str) -> Node | None:
        pressure = slot.home.get_pressure(self._time_s)
        is_movable = (
            slot.turn.prompt_tokens <= MAX_MOVABLE_CONTEXT_TOKENS
            and slot.turn.shape.message_tokens <= MAX_MOVABLE_MESSAGE_TOKENS
        )
        is_short_of_memory = slot.home.get_memory_pressure() > NEARLY_FULL_PRESSURE
        if pressure <= 1 and not (is_movable and is_short_of_memory):
            return None
        limit = selection.get_handover_limit(pressure)
        name = selection.select_handover_target(key, limit, self._reports, lambda _node: 0)
        target = self._nodes.get(name)
        return target if target and target.get_pressure(self._time_s) <= limit else None

    def _finish_turn(self, slot: Slot) -> None:
        turn = slot.turn
        failure = slot.outcome or ("held_up" if slot.is_held_up else None)
        self.records.append((slot.due_s, failure or ("late" if slot.is_late else "good")))
        site = turn.dialogue.entry_site
        slot.due_s = self._schedule.advance_time(slot.due_s, turn.shape.interval_s, site)
        slot.outcome, slot.is_held_up = None, bool(failure) and self._time_s > slot.due_s
        slot.turn = next(slot.turns)
        if slot.turn.dialogue is not turn.dialogue:
            self._set_home(slot, min(self._home_counts, key=self._home_counts.__getitem__))
        self._send_request(slot, slot.due_s)


def format_interval(records: list[tuple[float, str]], start_s: float, end_s: float) -> str:
    counts = Counter(outcome for due_s, outcome in records if start_s <= due_s < end_s)
    turn_count = counts.total() - counts["handover"]
    shares = " ".join(f"{name} {count / turn_count:.1%}" for name, count in sorted(counts.items()))
    return f"{start_s:g}-{end_s:g} s: {counts['good'] / (end_s - start_s):.1f} good/s, {shares}"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("workload", type=Path)
    parser.add_argument("dialogues", type=int)
    parser.add_argument("--kv-ratio", type=float, default=1.0, help="live KV over memory")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--no-handover", action="store_true")
    parser.add_argument("--no-priority", action="store_true", help="retries equal first attempts")
    arguments = parser.parse_args()
    workload = replace(load_workload(arguments.workload), seed=arguments.seed)
    simulation = Simulation(Schedule(workload, map(str, range(10)), 32_000, 3), arguments)
    simulation.run_window()
    for start_s in range(0, round(workload.duration_s), 30):
        print(format_interval(simulation.records, start_s, start_s + 30))
    print(format_interval(simulation.records, 0, workload.duration_s))


if __name__ == "__main__":
    main()
