"""Shows what fills a node's KV memory and disk, by running `CacheIndex` on a simulated clock.

Run `python -m benchmarks.kv_cache_occupancy`. The node has the budgets of `dunmere.toml` and 145
dialogues per core, whose histories are loaded first. It mirrors as many dialogues: all of them
during that load, and then only the long ones, as a busy node does.
"""

import argparse
import heapq
import itertools
import random
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from benchmarks.kv_cache_eviction import TOKEN_IDS, NodeSimulation, format_counts, iterate_turns
from stickymoe.dialogues.home.standby import MAX_REBUILD_TOKENS
from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.kv_cache.disk_planner import DiskPlanner
from stickymoe.kv_cache.entry import count_blocks
from stickymoe.kv_cache.eviction import get_cost_aware_weight
from stickymoe.kv_cache.index import CacheIndex
from stickymoe.kv_cache.lease_manager import LeaseManager
from stickymoe.kv_cache.spill_store import SpillStore
from stickymoe.model.registry import load_model

DIALOGUE_COUNT, MEMORY_BYTES, TOKEN_GAP_S = 1160, 4 << 30, 0.1
HISTORY_LOAD_S, PERIOD_BOUNDS_S, SAMPLE_INTERVAL_S = 530, (600, 900, 1500, 3000), 100
SKIPPED_S = 10_000
CONFIG = load_model("synthetic-small").config
BLOCK_BYTES = BLOCK_SIZE * CONFIG.kv_bytes_per_token


class SiteNodeSimulation(NodeSimulation):
    """A key's first letter is its role here: home or mirror."""

    def __init__(self, disk_bytes: int, min_mirrored_tokens: int) -> None:
        super().__init__(get_cost_aware_weight)
        self.min_mirrored_tokens = min_mirrored_tokens
        get_file_bytes = SpillStore(Path(), CONFIG, "").get_file_bytes
        block_count = MEMORY_BYTES // BLOCK_BYTES
        self.index = CacheIndex(block_count, get_cost_aware_weight, id)
        self.leases = LeaseManager(self.index)
        self.disk = DiskPlanner(self.index, disk_bytes, get_file_bytes)
        self.token_gap_s = TOKEN_GAP_S
        self.live_keys: dict[str, str] = {}

    def run_slot(self, name: str) -> Iterator[float]:
        """Load the history of a dialogue that is part-way through, and then run its turns."""
        turns, due_s = iterate_turns(random.Random(name), f"{name}/"), -SKIPPED_S
        while due_s < 0:
            key, _, prompt, total, think_time_s = next(turns)
            due_s += (total - prompt) * TOKEN_GAP_S + think_time_s
        yield from self.run_turn(key, 0, total, total)
        yield HISTORY_LOAD_S - self.now_s + due_s
        for *turn, think_time_s in turns:
            yield from self.run_turn(*turn)
            yield think_time_s

    def run_turn(self, key: str, history: int, prompt: int, total: int) -> Iterator[float]:
        slot_name = key.partition("/")[0]
        self.live_keys[slot_name] = key
        if key[0] == "h":
            yield from super().run_turn(key, history, prompt, total)
            return
        entry = self.index.entries.get(key)
        held_count = len(entry.token_ids) if entry else 0
        if history > self.min_mirrored_tokens:
            self.counts.update(mirror_turns=1, mirror_misses=held_count < history)
        yield (total - prompt) * TOKEN_GAP_S
        if total <= self.min_mirrored_tokens and self.now_s > HISTORY_LOAD_S:
            return
        entry = self.index.entries.get(key)
        held_count = len(entry.token_ids) if entry else 0
        first_block, block_count = held_count // BLOCK_SIZE, count_blocks(total)
        if not self.disk.has_room_for_copy(key, block_count, self.now_s):
            return
        if entry := self.disk.start_append(key, first_block, block_count, self.now_s):
            entry.token_ids, entry.file.token_count = TOKEN_IDS[:total], total
            self.index.set_standby(key, True)
            self.counts["copied_blocks"] += block_count - first_block

    def sample_sizes(self, sizes: Counter[tuple[str, str]]) -> None:
        live_keys = set(self.live_keys.values())
        for key, entry in self.index.entries.items():
            lease = self.index.leases.get(key)
            state = "running" if lease else "thinking" if key in live_keys else "ended"
            name = {"h": "own", "m": "mirror"}[key[0]] + ", " + state
            sizes[name, "memory"] += BLOCK_BYTES * len(
                lease.block_table if lease else entry.block_ids
            )
            sizes[name, "disk"] += entry.file.size_bytes if entry.file else 0
            sizes[name, "tokens"] += len(entry.token_ids) * CONFIG.kv_bytes_per_token


def simulate_node(disk_bytes: int, min_mirrored_tokens: int) -> None:
    node = SiteNodeSimulation(disk_bytes, min_mirrored_tokens)
    names = [f"{role}{slot}" for slot in range(DIALOGUE_COUNT) for role in "hm"]
    events = [
        (HISTORY_LOAD_S * index / len(names), name, node.run_slot(name))
        for index, name in enumerate(names)
    ]
    for start_s, end_s in itertools.pairwise(PERIOD_BOUNDS_S):
        sizes, sample_times_s = Counter(), range(start_s, end_s + 1, SAMPLE_INTERVAL_S)
        for sample_s in sample_times_s:
            while node.now_s < sample_s:
                node.now_s, name, process = events[0]
                heapq.heapreplace(events, (node.now_s + next(process), name, process))
                node.run_writes()
            node.sample_sizes(sizes)
            if sample_s == start_s:
                node.counts.clear()
        counts = node.counts
        print(
            f"{start_s}-{end_s} s:",
            format_counts(counts),
            f"mirror_misses={counts['mirror_misses'] / counts['mirror_turns']:.3f}",
            f"mirror_mbit_s={8e-6 * BLOCK_BYTES * counts['copied_blocks'] / (end_s - start_s):.0f}",
        )
    print(f"{'GiB':20} memory  disk  tokens")
    for name in sorted({name for name, _ in sizes}):
        values = (sizes[name, tier] / len(sample_times_s) for tier in ("memory", "disk", "tokens"))
        print(f"{name:20}", *(f"{value / 2**30:6.2f}" for value in values))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--disk-gib", type=int, default=12)
    parser.add_argument("--min-mirrored-tokens", type=int, default=MAX_REBUILD_TOKENS)
    arguments = parser.parse_args()
    simulate_node(arguments.disk_gib << 30, arguments.min_mirrored_tokens)
