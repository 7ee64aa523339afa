"""Shows what fills a node's KV memory and disk, by running `CacheIndex` on a simulated clock.

Run `python -m benchmarks.kv_cache_occupancy [DISK_GIB]`. The node has the budgets of
`dunmere.toml` and 145 dialogues per core. It also gets as many mirrors.
"""

import heapq
import random
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from benchmarks.kv_cache_eviction import TOKEN_IDS, NodeSimulation, format_counts
from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.kv_cache.disk_planner import DiskPlanner
from stickymoe.kv_cache.entry import count_blocks
from stickymoe.kv_cache.eviction import get_cost_aware_weight
from stickymoe.kv_cache.index import CacheIndex
from stickymoe.kv_cache.lease_manager import LeaseManager
from stickymoe.kv_cache.spill_store import SpillStore
from stickymoe.model.registry import load_model

DIALOGUE_COUNT, MEMORY_BYTES, TOKEN_GAP_S = 1160, 4 << 30, 0.1
WARMUP_S, MEASURED_S, SAMPLE_INTERVAL_S = 2500, 1500, 100
CONFIG = load_model("synthetic-small").config
BLOCK_BYTES = BLOCK_SIZE * CONFIG.kv_bytes_per_token


class SiteNodeSimulation(NodeSimulation):
    """A key's first letter is its role here: home or mirror."""

    def __init__(self, disk_bytes: int) -> None:
        super().__init__(get_cost_aware_weight)
        get_file_bytes = SpillStore(Path(), CONFIG, "").get_file_bytes
        block_count = MEMORY_BYTES // BLOCK_BYTES
        self.index = CacheIndex(block_count, get_cost_aware_weight, id)
        self.leases = LeaseManager(self.index)
        self.disk = DiskPlanner(self.index, disk_bytes, get_file_bytes)
        self.token_gap_s = TOKEN_GAP_S
        self.live_keys: dict[str, str] = {}

    def run_turn(self, key: str, history: int, prompt: int, total: int) -> Iterator[float]:
        slot_name = key.partition("/")[0]
        self.live_keys[slot_name] = key
        if key[0] == "h":
            yield from super().run_turn(key, history, prompt, total)
            return
        entry = self.index.entries.get(key)
        held_count = len(entry.token_ids) if entry else 0
        self.counts.update(mirror_turns=history > 0, mirror_misses=held_count < history)
        yield (total - prompt) * TOKEN_GAP_S
        entry = self.index.entries.get(key)
        held_count = len(entry.token_ids) if entry else 0
        first_block, block_count = held_count // BLOCK_SIZE, count_blocks(total)
        if not self.disk.has_room_for_copy(key, block_count, self.now_s):
            return
        if entry := self.disk.start_append(key, first_block, block_count, self.now_s):
            entry.token_ids, entry.file.token_count = TOKEN_IDS[:total], total
            self.index.set_standby(key, True)
            self.counts[f"{key[0]}_copied_blocks"] += block_count - first_block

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


def simulate_node(disk_bytes: int) -> None:
    node, sizes = SiteNodeSimulation(disk_bytes), Counter()
    names = [f"{role}{slot}" for slot in range(DIALOGUE_COUNT) for role in "hm"]
    events = [
        (index / 20, name, node.run_dialogues(random.Random(name), f"{name}/"))
        for index, name in enumerate(names)
    ]
    sample_times_s = range(WARMUP_S, WARMUP_S + MEASURED_S + 1, SAMPLE_INTERVAL_S)
    for end_s in sample_times_s:
        while node.now_s < end_s:
            node.now_s, name, process = events[0]
            heapq.heapreplace(events, (node.now_s + next(process), name, process))
            node.run_writes()
        node.sample_sizes(sizes)
        if end_s == WARMUP_S:
            node.counts.clear()
    print(f"{'GiB':20} memory  disk  tokens")
    for name in sorted({name for name, _ in sizes}):
        values = (sizes[name, tier] / len(sample_times_s) for tier in ("memory", "disk", "tokens"))
        print(f"{name:20}", *(f"{value / 2**30:6.2f}" for value in values))
    counts = node.counts
    print(
        format_counts(counts),
        f"mirror_misses={counts['mirror_misses'] / counts['mirror_turns']:.3f}",
        f"mirror_blocks={counts['m_copied_blocks'] / counts['turns']:.2f}",
    )


if __name__ == "__main__":
    simulate_node(int(sys.argv[1] if sys.argv[1:] else 12) << 30)
