"""Drives the real admission code through overloads, on modelled nodes.

    python -m benchmarks.admission_simulation [--trigger NAME] [--timeout] [--set NAME=VALUE]

Each trigger lasts 60 s. The good fraction from 120 to 180 s after it is compared with a control on
the same schedule. The nodes are a rough model of a metro of one-core nodes (journal/admission.md),
so this ranks policies and predicts no capacity.
"""

import argparse
import heapq
import itertools
import math
import random
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from stickymoe.bench.load.schedule import PlannedTurn, Schedule
from stickymoe.bench.workload import Burst, load_workload
from stickymoe.capacity import admission
from stickymoe.capacity.interface import SAMPLE_INTERVAL_S, SMOOTHING, Demand, Refused, Sample
from stickymoe.engine.load_control.costs import TurnCosts
from stickymoe.kv_cache.entry import count_blocks
from stickymoe.model.registry import load_model

WORKLOAD_PATH = Path(__file__).parents[1] / "scenarios" / "standard-workload.toml"
TRIGGERS = "none", "surge", "noisy-tenant", "straggler", "lost-node", "slow-network", "lost-caches"
HOME_COUNT, BLOCK_COUNT = 12, 2427
LEAD_IN_S, TRIGGER_S, RECOVERY_S, WINDOW_S = 90, 60, 120, 60
NETWORK_PASS_S, TOKENS_PER_PASS, PEER_FRACTION = 0.1, 2.3, 0.3
TOKEN_S, POSITION_S, REFUSAL_S = 0.9e-3, 60e-9, 1e-3
MAX_INTERACTIVE_PREFILL_S, MIN_PREFILL_SHARE = 0.26, 0.12
LATE_PROBABILITY_BY_GAP_S = (0.07, 0.09, 0.11, 0.13, 0.16), (0.0, 0.03, 0.25, 0.6, 1.0)
COSTS = TurnCosts(load_model("synthetic-small").config)


@dataclass(eq=False)
class Client:
    tenant: str
    turns: Iterator[PlannedTurn]
    turn: PlannedTurn
    due_s: float
    home: "Node"
    cached_tokens: int
    outcome: str | None = None
    """The turn's first failure."""
    first_attempt_s: float | None = None
    remaining_prefill_s: float = 0.0
    remaining_tokens: float = 0.0


class Node:
    """Implements `TurnControl`. A pass is its network floor, and queueing here and at peers."""

    def __init__(self) -> None:
        self.admission = admission.Admission(BLOCK_COUNT, 4096, self)
        self.clients: dict[Demand, Client] = {}
        self.speed, self.is_up = 1.0, True
        self.utilization = self.extra_work_s = self.token_gap_s = 0.0
        self._running: set[Demand] = set()
        self._preempted: list[Demand] = []
        self._averages = np.array([NETWORK_PASS_S, 0.0])

    def start_turn(self, demand: Demand) -> None:
        self._running.add(demand)

    def preempt_turn(self, demand: Demand) -> None:
        self._running.remove(demand)
        self._preempted.append(demand)

    def release_turn(self, demand: Demand, now_s: float) -> Client:
        self._running.discard(demand)
        self.admission.release_turn(demand, now_s)
        return self.clients.pop(demand)

    def advance_time(self, wait_s: float, now_s: float) -> list[Client]:
        """Run one sample interval with `wait_s` per pass at peers, and return the ended turns."""
        while self._preempted:
            demand = self._preempted.pop()
            self.clients[demand].outcome = self.clients[demand].outcome or "late"
            self.admission.queue.requeue_turn(demand, demand.block_count, 0.0, now_s)
        running = {key: client for key, client in self.clients.items() if key in self._running}
        prefills = {key: item for key, item in running.items() if item.remaining_prefill_s > 0}
        decodes = {key: client for key, client in running.items() if key not in prefills}
        work_s = sum(TOKEN_S + POSITION_S * item.turn.prompt_tokens for item in decodes.values())
        other_share = min(self.extra_work_s / SAMPLE_INTERVAL_S / self.speed, 0.9)
        self.extra_work_s -= other_share * SAMPLE_INTERVAL_S * self.speed
        share = max(1 - other_share - MIN_PREFILL_SHARE * bool(prefills), 0.1)
        busy_s = work_s * TOKENS_PER_PASS / self.speed / share
        pass_s = math.hypot(wait_s, busy_s)
        self.token_gap_s = pass_s / TOKENS_PER_PASS
        self.utilization = other_share + share * busy_s / pass_s
        prefill_share = max(1 - self.utilization, MIN_PREFILL_SHARE)
        for demand, client in prefills.items():
            client.remaining_prefill_s -= prefill_share * SAMPLE_INTERVAL_S / len(prefills)
            if client.remaining_prefill_s <= 0:
                self.admission.queue.finish_prefill(demand, now_s)
        self._averages += SMOOTHING * (np.array([pass_s, self.utilization]) - self._averages)
        mean_pass_s, mean_utilization = self._averages.tolist()
        sample = Sample(
            mean_pass_s,
            TOKENS_PER_PASS,
            mean_utilization,
            prefill_share=max(1 - mean_utilization, MIN_PREFILL_SHARE),
        )
        self.admission.record_sample(sample, now_s)
        for client in decodes.values():
            client.remaining_tokens -= SAMPLE_INTERVAL_S / self.token_gap_s
        ended = [demand for demand, client in decodes.items() if client.remaining_tokens <= 0]
        return [self.release_turn(demand, now_s) for demand in ended if demand in self._running]


class Simulation:
    """Site "0" is the quiet tenant's. `records` has each turn's due time, tenant and outcome."""

    def __init__(self, arguments: argparse.Namespace, trigger: str, seed: int) -> None:
        is_surge = trigger in ("surge", "noisy-tenant")
        workload = replace(
            load_workload(WORKLOAD_PATH),
            seed=seed,
            site_zipf=0.0,
            bursts=(Burst(0, TRIGGER_S, arguments.load_factor, 1.0),) * is_surge,
            busy_timeout_s=10.0 if arguments.timeout else None,
        )
        self._schedule = Schedule(workload, map(str, range(10)), 32_000, 3)
        self._trigger, self._rng, self._now_s = trigger, random.Random(seed), -LEAD_IN_S
        self._nodes = [Node() for _ in range(HOME_COUNT)]
        self._requests: list[tuple[float, int, Client]] = []
        self._clients: list[Client] = []
        self.records: list[tuple[float, str, str]] = []
        self.waits_s: list[float] = []
        self.refusal_count = 0
        plans = map(self._schedule.plan_slot, range(arguments.dialogues_per_core * HOME_COUNT))
        plans = sorted(plans, key=lambda plan: plan.previous_turn.prompt_tokens)
        for plan, node in zip(plans, itertools.cycle(self._nodes)):
            turn = next(plan.turns)
            is_quiet = trigger == "noisy-tenant" and turn.dialogue.entry_site == "0"
            history_tokens = turn.prompt_tokens - turn.shape.message_tokens
            client = Client("quiet" if is_quiet else "", plan.turns, turn, 0, node, history_tokens)
            client.due_s = self._advance_schedule(client, -LEAD_IN_S, plan.first_delay_s)
            self._clients.append(client)
            self._send_request(client, client.due_s)

    def run(self) -> None:
        end_s = TRIGGER_S + RECOVERY_S + WINDOW_S
        while self._now_s < end_s + 60:
            self._now_s += SAMPLE_INTERVAL_S
            network_s = NETWORK_PASS_S * self._apply_trigger()
            nodes = [node for node in self._nodes if node.is_up]
            utilization = sum(node.utilization for node in nodes) / len(nodes)
            wait_s = network_s * (1 + PEER_FRACTION * utilization**2 / (1.1 - utilization))
            for node in nodes:
                noise = self._rng.lognormvariate(0, 0.1)
                for client in node.advance_time(wait_s * noise, self._now_s):
                    probability = np.interp(node.token_gap_s, *LATE_PROBABILITY_BY_GAP_S)
                    is_late = self._rng.random() < probability
                    self._finish_turn(client, "late" if is_late else "good")
            while self._requests and self._requests[0][0] <= self._now_s:
                self._serve_request(heapq.heappop(self._requests)[2])
        for client in self._clients:
            while client.outcome and client.due_s < end_s:
                self._finish_turn(client, "good")

    def _apply_trigger(self) -> float:
        """Return the factor on the network's floor."""
        is_active, node = 0 <= self._now_s < TRIGGER_S, self._nodes[0]
        if self._trigger == "straggler":
            node.speed = 0.35 if is_active else 1.0
        if self._trigger == "lost-node":
            node.is_up = not is_active
            for demand in list(node.clients) * is_active:
                client = node.release_turn(demand, self._now_s)
                client.outcome = client.outcome or "late"
                self._send_request(client, self._now_s + 1)
        if self._now_s == 0 and self._trigger in ("lost-node", "lost-caches"):
            lost_nodes = self._nodes[: 1 if self._trigger == "lost-node" else 2]
            for client in self._clients:
                client.cached_tokens *= client.home not in lost_nodes
        return 3.0 if is_active and self._trigger == "slow-network" else 1.0

    def _advance_schedule(self, client: Client, start_s: float, interval_s: float) -> float:
        if client.tenant == "quiet":
            return start_s + interval_s
        return self._schedule.advance_time(start_s, interval_s, client.turn.dialogue.entry_site)

    def _send_request(self, client: Client, time_s: float) -> None:
        heapq.heappush(self._requests, (time_s, client.turn.seed, client))

    def _select_home(self) -> Node:
        nodes = self._rng.sample([node for node in self._nodes if node.is_up], 3)
        return min(nodes, key=lambda node: sum(item.home is node for item in self._clients))

    def _serve_request(self, client: Client) -> None:
        if not client.home.is_up:
            client.home, client.cached_tokens = self._select_home(), 0
        turn, node = client.turn, client.home
        work_s = COSTS.estimate_prefill_s(client.cached_tokens, turn.prompt_tokens) / node.speed
        demand = Demand(
            key=f"{id(client)}/{turn.dialogue.sequence_number}",
            tenant=client.tenant,
            end_user="",
            pass_cost_s=(COSTS.estimate_decode_token_s(turn.prompt_tokens) + 5e-4) / node.speed,
            block_count=count_blocks(turn.prompt_tokens + turn.shape.reply_tokens),
            prefill_s=work_s * (work_s > MAX_INTERACTIVE_PREFILL_S),
            is_rebuild=client.cached_tokens < turn.prompt_tokens - turn.shape.message_tokens - 256,
        )
        if client.first_attempt_s is None:
            client.first_attempt_s = self._now_s
        decision = node.admission.request_admission(demand, self._now_s)
        if isinstance(decision, Refused):
            node.extra_work_s += REFUSAL_S
            self.refusal_count += 1
            self._retry_turn(client, decision.retry_after_s)
            return
        node.clients[demand] = client
        node.extra_work_s += work_s - demand.prefill_s
        self.waits_s.append(self._now_s - client.first_attempt_s)
        client.remaining_prefill_s = demand.prefill_s
        client.remaining_tokens = turn.shape.reply_tokens
        client.outcome = client.outcome or ("late" if demand.prefill_s else None)

    def _retry_turn(self, client: Client, retry_after_s: float) -> None:
        if self._now_s < client.due_s + self._schedule.get_busy_timeout_s():
            client.outcome = "busy"
            delay_s = math.ceil(retry_after_s) * self._rng.uniform(1.01, 1.25)
            self._send_request(client, self._now_s + delay_s)
            return
        self.records.append((client.due_s, client.tenant, "busy"))
        client.due_s = self._schedule.draw_resend_time(client.turn, len(self.records), self._now_s)
        client.outcome = client.first_attempt_s = None
        self._send_request(client, client.due_s)

    def _finish_turn(self, client: Client, outcome: str) -> None:
        turn = client.turn
        self.records.append((client.due_s, client.tenant, client.outcome or outcome))
        client.due_s = self._advance_schedule(client, client.due_s, turn.shape.interval_s)
        is_held_up = client.outcome in ("busy", "held_up") and self._now_s > client.due_s
        client.outcome, client.first_attempt_s = "held_up" if is_held_up else None, None
        client.turn = next(client.turns)
        client.cached_tokens = turn.prompt_tokens + turn.shape.reply_tokens
        if client.turn.dialogue is not turn.dialogue:
            client.home, client.cached_tokens = self._select_home(), 0
        self._send_request(client, client.due_s)

    def count_outcomes(self, start_s: float, end_s: float, tenant: str = "") -> Counter[str]:
        return Counter(
            outcome
            for due_s, name, outcome in self.records
            if start_s <= due_s < end_s and name == tenant
        )


def simulate_trigger(arguments: argparse.Namespace, trigger: str, seed: int) -> list[float]:
    for name, _, value in (item.partition("=") for item in arguments.set):
        setattr(admission, name, type(getattr(admission, name))(value))
    simulation = Simulation(arguments, trigger, seed)
    simulation.run()
    during = simulation.count_outcomes(TRIGGER_S / 2, TRIGGER_S)
    after = simulation.count_outcomes(TRIGGER_S + RECOVERY_S, TRIGGER_S + RECOVERY_S + WINDOW_S)
    quiet = simulation.count_outcomes(0, TRIGGER_S, "quiet")
    return [
        during["good"] / (TRIGGER_S / 2),
        100 * during["busy"] / during.total(),
        100 * after["good"] / after.total(),
        100 * quiet["good"] / quiet.total() if quiet else math.nan,
        simulation.refusal_count,
        max(simulation.waits_s),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--trigger", choices=TRIGGERS, action="append")
    parser.add_argument("--dialogues-per-core", type=int, default=130)
    parser.add_argument("--load-factor", type=float, default=3.75, help="of a surge")
    parser.add_argument("--timeout", action="store_true", help="clients stop retrying after 10 s")
    parser.add_argument("--set", action="append", default=[], help="a constant of admission.py")
    parser.add_argument("--seeds", type=int, default=3)
    arguments = parser.parse_args()
    columns = "good/s during", "% busy during", "% good after", "% good, quiet", "refusals"
    print(f"{'':14}", *(f"{name:>14}" for name in (*columns, "max wait, s")))
    with ProcessPoolExecutor(arguments.seeds) as pool:
        for trigger in arguments.trigger or TRIGGERS:
            rows = pool.map(partial(simulate_trigger, arguments, trigger), range(arguments.seeds))
            print(f"{trigger:14}", *(f"{value:14.1f}" for value in np.mean(list(rows), axis=0)))


if __name__ == "__main__":
    main()
