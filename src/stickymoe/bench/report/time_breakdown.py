"""Where the time goes: in turns, in passes and on machines, beside the limits."""

import math
import re
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

import numpy as np
from msgspec import Struct

from stickymoe.bench.report.statistics import compute_ratio
from stickymoe.bench.results import NodeUsage, TurnRecord

LONG_MESSAGE_TOKENS = 1000
SLOW_TURN_FRACTION = 0.01
LISTED_NODE_COUNT = 3
_COMPUTE_PARTS = "home_attention", "home_dense", "local_expert", "peer_compute"
_LATENESS_PREFIX = "response_lateness_bucket_"


class Spread(Struct):
    """The values below which half and 90% of the samples lie, and the 99th or 100th percentile."""

    half: float | None = None
    p90: float | None = None
    tail: float | None = None


class Phase(Struct):
    """A repeated operation's mean duration, and its mean parts."""

    count: int
    total_ms: float
    parts_ms: dict[str, float]


class NodeTime(Struct):
    name: str
    pass_ms: float | None
    tokens_per_s: float
    sent_mbps: float
    cores: dict[str, float]
    """The mean number of the node's CPUs in each state."""
    has_failed: bool


class TimeBreakdown(Struct, kw_only=True):
    first_token_ms: Spread
    token_ms: Spread
    save_ms: Spread
    refusal_ms: Spread
    slowest_first_tokens: dict[str, float]
    """The share of each kind of turn among the slowest 1%."""
    offered_tokens_per_s: float
    pass_limit_ms: float | None
    """The configured round trips of a decode pass, and a short first pass's arithmetic."""
    tokens_per_pass: float | None
    passes: dict[str, Phase]
    turn_phases: dict[str, Phase]
    response_lateness: dict[str, float]
    """The share of expert responses by the upper bound of their delay beyond the emulated one."""
    pass_ms_by_node: Spread
    event_loop_cores_by_node: Spread
    entry_cores_by_node: Spread
    """Of all of a node's entry processes together."""
    stolen_cores_by_node: Spread
    mean_cores: dict[str, float]
    mean_sent_mbps: float | None
    other_sent_mbps: dict[str, float]
    """A node's mean by purpose, without its entry processes and its expert connections."""
    slowest_nodes: list[NodeTime]


def compute_spread(
    values: Iterable[float | None], tail_percent: float = 100, scale: float = 1
) -> Spread:
    samples = [scale * value for value in values if value is not None]
    return Spread(*np.percentile(samples, (50, 90, tail_percent)).tolist()) if samples else Spread()


def average_phases(counters: Mapping[str, int], prefix: str) -> dict[str, Phase]:
    """Average the counters `PREFIX_NAME_PART_ns` over `PREFIX_NAME_count`, for each NAME."""
    counts = {
        key.removesuffix("count"): count
        for key, count in counters.items()
        if key.startswith(f"{prefix}_") and key.endswith("_count")
    }
    parts: dict[str, dict[str, float]] = {stem: {} for stem in counts}
    for key, total_ns in counters.items():
        # One name can start with another, as `first_short_slow` does.
        stem = max(filter(key.startswith, counts), key=len, default=None)
        if stem is not None and counts[stem] and key.endswith("_ns"):
            parts[stem][key[len(stem) :].removesuffix("_ns")] = total_ns / counts[stem] / 1e6
    return {
        stem[len(prefix) + 1 : -1]: Phase(count, parts[stem].pop("total", 0.0), parts[stem])
        for stem, count in counts.items()
        if count
    }


def build_time_breakdown(
    turns: Sequence[TurnRecord], usages: Sequence[NodeUsage], duration_s: float
) -> TimeBreakdown:
    counters = Counter[str]()
    for usage in usages:
        counters.update(usage.statistics)
    passes = average_phases(counters, "pass")
    nodes = [_summarize_node(usage, duration_s) for usage in usages]
    # The counters of a failed node cover only a part of the window.
    intact_nodes = [node for node in nodes if not node.has_failed] or nodes
    return TimeBreakdown(
        first_token_ms=compute_spread((turn.ttft_s for turn in turns), 99, 1000),
        token_ms=compute_spread((turn.mean_gap_s for turn in turns), 99, 1000),
        save_ms=compute_spread((turn.save_s for turn in turns), 99, 1000),
        refusal_ms=compute_spread((turn.refusal_s for turn in turns), 99, 1000),
        slowest_first_tokens=_classify_slowest_turns(turns),
        offered_tokens_per_s=sum(turn.reply_tokens for turn in turns) / duration_s,
        pass_limit_ms=_compute_pass_limit_ms(passes),
        tokens_per_pass=compute_ratio(counters["decode_tokens"], counters["decode_rows"]),
        passes=passes,
        turn_phases=average_phases(counters, "turn"),
        response_lateness={
            key.removeprefix(_LATENESS_PREFIX): count / counters["responses"]
            for key, count in counters.items()
            if key.startswith(_LATENESS_PREFIX) and counters["responses"]
        },
        pass_ms_by_node=compute_spread(node.pass_ms for node in nodes),
        event_loop_cores_by_node=compute_spread(node.cores["event_loop"] for node in intact_nodes),
        entry_cores_by_node=compute_spread(node.cores["entry_processes"] for node in intact_nodes),
        stolen_cores_by_node=compute_spread(node.cores["steal"] for node in intact_nodes),
        mean_cores={
            state: float(np.mean([node.cores[state] for node in intact_nodes]))
            for state in (intact_nodes[0].cores if nodes else ())
        },
        other_sent_mbps={
            match[1]: 8e-6 * byte_count / duration_s / len(usages)
            for name, byte_count in sorted(counters.items())
            if (match := re.fullmatch(r"sent_(\w+)_bytes", name))
        },
        mean_sent_mbps=compute_ratio(
            sum(node.sent_mbps for node in intact_nodes), len(intact_nodes)
        ),
        slowest_nodes=sorted(nodes, key=lambda node: -(node.pass_ms or 0))[:LISTED_NODE_COUNT],
    )


def _compute_pass_limit_ms(passes: Mapping[str, Phase]) -> float | None:
    if "cohort" not in passes or "first_short" not in passes:
        return None
    compute_ms = sum(passes["first_short"].parts_ms.get(part, 0) for part in _COMPUTE_PARTS)
    return passes["cohort"].parts_ms.get("link_rtt", 0) + compute_ms


def _classify_slowest_turns(turns: Sequence[TurnRecord]) -> dict[str, float]:
    def classify_turn(turn: TurnRecord) -> str:
        if turn.is_rebuilt:
            return "rebuilt"
        if turn.has_moved:
            return "moved"
        return "long_message" if turn.message_tokens > LONG_MESSAGE_TOKENS else "other"

    served = sorted((turn for turn in turns if turn.ttft_s), key=lambda turn: -(turn.ttft_s or 0))
    slowest = served[: math.ceil(SLOW_TURN_FRACTION * len(served))]
    counts = Counter(map(classify_turn, slowest))
    return {kind: count / len(slowest) for kind, count in counts.most_common()}


def _summarize_node(usage: NodeUsage, duration_s: float) -> NodeTime:
    counters, times = Counter(usage.statistics), Counter(usage.cpu_times)
    spin_s = counters["spin_ns"] / 1e9
    seconds = {
        "workers": usage.cpu_seconds - times["event_loop"] - times["entry_processes"] - spin_s,
        "event_loop": times["event_loop"],
        "entry_processes": times["entry_processes"],
        "spin": spin_s,
        "other_processes": times["busy"] - usage.cpu_seconds,
        "steal": times["steal"],
        "iowait": times["iowait"],
        "idle": times["idle"],
        "event_loop_runnable": times["event_loop_runnable"],
        "entry_runnable": times["entry_runnable"],
        "worker_sockets": (counters["send_ns"] + counters["receive_ns"]) / 1e9,
    }
    return NodeTime(
        usage.name,
        compute_ratio(counters["decode_latency_ns"] / 1e6, counters["decode_rows"]),
        counters["decode_tokens"] / duration_s,
        8e-6 * counters["sent_bytes"] / duration_s,
        {state: max(0.0, value / duration_s) for state, value in seconds.items()},
        usage.has_failed,
    )
