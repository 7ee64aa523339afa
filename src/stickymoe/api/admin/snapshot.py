"""The measurements of one node, from which `/metrics` and `/admin/cluster` are built."""

import msgspec

from stickymoe.dialogues.entry.turn_statistics import RecentTurns
from stickymoe.engine.interface import EngineLoad
from stickymoe.kv_cache.manager import CacheUsage
from stickymoe.placement.planning.forecast import Forecast
from stickymoe.turn_log.statistics import LogStatistics


class NodeSnapshot(msgspec.Struct, frozen=True, kw_only=True):
    """Counters are totals since the node's start. `metrics.py` describes each value."""

    state: str
    unreachable_node_count: int
    load: EngineLoad
    waiting_count: int
    statistics: dict[str, int]
    kv_cache: CacheUsage
    turn_log: LogStatistics
    expert_count: int
    expert_load_count: int
    forecast: Forecast | None
    active_dialogues: int
    expired_dialogues: int
    prompt_tokens: int
    cached_tokens: int
    turn_counts: dict[str, int]
    recent_turns: RecentTurns
