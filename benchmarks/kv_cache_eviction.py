"""Compares eviction policies by running one node's `CacheIndex` on a simulated clock.

Run `python -m benchmarks.kv_cache_eviction`. The node has the budgets of `two-metros.toml`, the
dialogues follow `standard-workload.toml`, and nothing tells the node that a dialogue has ended.
"""

import heapq
import itertools
import math
import random
import tomllib
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.kv_cache.disk_planner import DiskPlanner
from stickymoe.kv_cache.eviction import EvictionPolicy, get_cost_aware_weight
from stickymoe.kv_cache.index import CacheIndex
from stickymoe.kv_cache.lease_manager import LeaseManager
from stickymoe.kv_cache.spill_store import SpillStore
from stickymoe.model.registry import load_model
from stickymoe.slo import LONG_CONTEXT_TOKENS

WORKLOAD = tomllib.loads(Path("scenarios/standard-workload.toml").read_text())
TOKEN_IDS = np.zeros(32_000, np.int32)
WARMUP_S, MEASURED_S = 3000, 4000
TOKEN_GAP_S = 0.05
LATE_TOKEN_COUNT = 1500  # a turn that recomputes more is counted as a miss


def get_lru_weight(_token_count: int) -> float:
    return 1.0


POLICIES = {"lru": get_lru_weight, "size": math.sqrt, "cost": get_cost_aware_weight}


def iterate_turns(
    rng: random.Random, key_prefix: str = ""
) -> Iterator[tuple[str, int, int, int, int]]:
    """Yield the key, the lengths of history, prompt and total, and the following think time."""

    def draw_value(name: str) -> int:
        mean, sigma, maximum = (WORKLOAD[name][field] for field in ("mean", "sigma", "max"))
        return min(maximum, math.ceil(rng.lognormvariate(math.log(mean) - sigma**2 / 2, sigma)))

    while True:
        key, length = key_prefix + rng.randbytes(8).hex(), 0
        for _ in range(draw_value("turn_count")):
            prompt_length = length + draw_value("message_tokens")
            total_length = prompt_length + draw_value("reply_tokens")
            if total_length > len(TOKEN_IDS):
                break
            yield key, length, prompt_length, total_length, draw_value("think_time_s")
            length = total_length


class NodeSimulation:
    def __init__(self, policy: EvictionPolicy) -> None:
        config = load_model("synthetic-small").config
        block_count = 2**30 // (BLOCK_SIZE * config.kv_bytes_per_token)
        get_file_bytes = SpillStore(Path(), config, "").get_file_bytes
        self.index = CacheIndex(block_count, policy, lambda _file: None)
        self.leases = LeaseManager(self.index)
        self.disk = DiskPlanner(self.index, 3 * 2**30, get_file_bytes)
        self.counts: Counter[str] = Counter()
        self.now_s, self.token_gap_s = 0.0, TOKEN_GAP_S

    def run_dialogues(self, rng: random.Random) -> Iterator[float]:
        """Run one dialogue after another, yielding each wait in seconds."""
        for *turn, think_time_s in iterate_turns(rng):
            yield from self.run_turn(*turn)
            yield think_time_s

    def run_turn(self, key: str, history: int, prompt: int, total: int) -> Iterator[float]:
        while not (lease := self.leases.acquire(key, TOKEN_IDS[:prompt], total, self.now_s)):
            self.counts["refusals"] += 1
            yield 1
        rebuilt_count = history - lease.num_cached_tokens
        is_miss, is_long = rebuilt_count > LATE_TOKEN_COUNT, prompt > LONG_CONTEXT_TOKENS
        self.counts.update(turns=1, misses=is_miss, rebuilt_tokens=rebuilt_count)
        self.counts.update(reloads=lease.needs_load, long=is_long, long_misses=is_long and is_miss)
        self.leases.finish_load(lease, is_intact=True)
        yield (total - prompt) * self.token_gap_s
        self.leases.release(lease, TOKEN_IDS[:total], self.now_s)

    def run_writes(self) -> None:
        while write := self.disk.start_write(self.now_s):
            self.counts["written_blocks"] += len(write.block_ids)
            self.disk.finish_write(write)


def simulate_node(policy: EvictionPolicy, dialogue_count: int, seed: int) -> Counter[str]:
    node = NodeSimulation(policy)
    events = [
        (slot / 5, slot, node.run_dialogues(random.Random(f"{seed}/{slot}")))
        for slot in range(dialogue_count)
    ]
    for end_s in (WARMUP_S, WARMUP_S + MEASURED_S):
        node.counts.clear()
        while node.now_s < end_s:
            node.now_s, slot, process = events[0]
            heapq.heapreplace(events, (node.now_s + next(process), slot, process))
            node.run_writes()
    return node.counts


def format_counts(counts: Counter[str]) -> str:
    names = ("misses", "rebuilt_tokens", "reloads", "written_blocks", "refusals")
    per_turn = " ".join(f"{name}={counts[name] / counts['turns']:.4f}" for name in names)
    return f"long_misses={counts['long_misses'] / counts['long']:.4f} {per_turn}"


if __name__ == "__main__":
    with ProcessPoolExecutor(3) as executor:
        for dialogue_count, name in itertools.product((290, 450, 580, 800), POLICIES):
            runs = executor.map(simulate_node, [POLICIES[name]] * 3, [dialogue_count] * 3, range(3))
            print(f"dialogues={dialogue_count} {name:4}", format_counts(sum(runs, Counter())))
