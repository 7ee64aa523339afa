"""Home selection as pure functions of the nodes' load reports (journal/home-selection.md).

A dialogue stays at its home for many minutes and is mostly idle, so latency shows a new home's
cost too late. New dialogues therefore follow committed load, corrected by saturation. Each turn
then runs on the faster of two nodes (mirrors.py), which follows slow machines within seconds.
"""

import math
from collections.abc import Callable, Mapping
from statistics import fmean

import msgspec
import xxhash

from stickymoe.capacity.interface import SATURATED_UTILIZATION, TARGET_TOKEN_GAP_S
from stickymoe.config.topology import Site

REPORT_TOLERANCE = 0.03
SATURATION_TIME_CONSTANT_S = 30.0
SATURATION_GAIN = 2.0
# A node that exceeds the mean saturation by more has no headroom, however few its dialogues are.
SATURATION_MARGIN = 0.08
CACHE_FRACTION_LIMIT = 0.8
# The share of a turn's work that is at its entry node: HTTP, pacing and relaying.
ENTRY_WORK_FRACTION = 0.1
# A site keeps its own clients' dialogues up to this relative load, but receives other sites' only
# below 1. Without the gap, overflow would fill a neighbour and force it to relay its own clients.
LOCAL_LOAD_LIMIT = 1.05
# A candidate's weight falls by a factor of e per this round-trip time from the entry node.
# A smaller value fills a busy site's zone, whose nodes also serve its experts.
RTT_SCALE_MS = 10.0
# With large experts, a candidate's weight falls with this power of its time per token.
STREAM_GAP_EXPONENT = 8
STREAM_RTT_SCALE_MS = 3.0
# A node with less than this, and half of its memory free, keeps its own clients' dialogues.
LIGHT_COMMITTED_TOKENS_PER_CORE = 250_000
# No node's share of a lost site's dialogues exceeds 1.25 / 0.75 of its fair share.
MIN_SCATTER_WEIGHT, MAX_SCATTER_WEIGHT = 0.75, 1.25
# Differences in saturation below this level cost no good turns, and so move nothing.
MIN_SATURATION = 0.7
# Above it a node takes no other's dialogues, because it would soon refuse them.
MAX_HEALTHY_SATURATION = 0.85
# Above it a node refuses some turns, and most that it would take from others are their retries.
OVERLOAD_SATURATION = 0.92


class LoadReport(msgspec.Struct, frozen=True, array_like=True):
    """What a node gossips about itself as a home."""

    core_count: int
    committed_tokens_per_core: float = 0.0
    saturation: float = MIN_SATURATION
    """See `compute_saturation`."""
    mean_saturation: float = MIN_SATURATION
    """`saturation`, smoothed over `SATURATION_TIME_CONSTANT_S`."""
    memory_fraction: float = 0.0
    """KV bytes of the active dialogues, divided by the memory budget. May exceed 1."""
    cache_fraction: float = 0.0
    """The same bytes, divided by the memory and disk budgets together."""
    meets_slo: bool = True
    has_expert_coverage: bool = True
    is_overloaded: bool = False
    is_draining: bool = False
    stream_gap_s: float = 0.0
    """The time per token that a new dialogue would get. 0 for a model with small experts."""
    entry_rate: float = 0.0
    """The turns per second that have lately entered at this node, wherever they ran."""

    @property
    def eligibility(self) -> tuple[bool, bool, bool]:
        """The nodes that share the highest value become homes."""
        return self.has_expert_coverage, not self.is_draining, self.meets_slo

    @property
    def peak_saturation(self) -> float:
        """Rises at once, and falls slowly."""
        return max(self.saturation, self.mean_saturation)

    @property
    def has_room(self) -> bool:
        """Whether the node may take a dialogue whose cache must first be copied."""
        is_healthy = self.peak_saturation < MAX_HEALTHY_SATURATION and not self.is_overloaded
        return is_healthy and all(self.eligibility[:2])

    def differs_from(self, previous: "LoadReport") -> bool:
        """Return whether the change is large enough to be sent to every node."""
        pairs = (
            (self.committed_tokens_per_core, previous.committed_tokens_per_core),
            (self.saturation, previous.saturation),
            (self.mean_saturation, previous.mean_saturation),
            (self.stream_gap_s, previous.stream_gap_s),
        )
        return (self.eligibility, self.is_overloaded) != (
            previous.eligibility,
            previous.is_overloaded,
        ) or not all(math.isclose(*pair, rel_tol=REPORT_TOLERANCE) for pair in pairs)


Reports = Mapping[str, LoadReport]


def compute_saturation(token_gap_s: float, utilization: float, pressure: float) -> float:
    """Return a figure that passes 1 on a node that is too slow, too busy, or refuses turns.

    Utilization alone would not do: a starved machine is slow, but looks idle.
    """
    slowness, busyness = token_gap_s / TARGET_TOKEN_GAP_S, utilization / SATURATED_UTILIZATION
    return max(slowness, busyness, pressure, MIN_SATURATION)


def select_new_home(
    key: str, entry_node: str, reports: Reports, get_rtt_ms: Callable[[str], float]
) -> str:
    """Return a node of the entry site that has headroom, or a near one with less than mean load.

    The draw is proportional to each node's headroom, so entry nodes that act on the same stale
    reports fill all candidates at the same relative rate.
    """
    reports = _filter_eligible(reports)
    if all(report.stream_gap_s for report in reports.values()):
        return _select_fastest_stream(key, reports, get_rtt_ms)
    loads = compute_relative_loads(reports)
    if entry_node in reports and (
        _is_lightly_loaded(reports[entry_node]) or loads[entry_node] <= 1
    ):
        return entry_node
    local_limit, limit = (max(value, fmean(loads.values())) for value in (LOCAL_LOAD_LIMIT, 1))
    headrooms = {
        node: local_limit - load
        for node, load in loads.items()
        if load < local_limit and get_rtt_ms(node) == 0
    } or {node: limit - load for node, load in loads.items() if load < limit}
    log_weights = {
        node: math.log(reports[node].core_count * headroom) - get_rtt_ms(node) / RTT_SCALE_MS
        for node, headroom in (headrooms or dict.fromkeys(reports, 1.0)).items()
    }
    return _select_by_rendezvous(key, log_weights)


def select_replacement_home(key: str, reports: Reports) -> str:
    """Scatter displaced dialogues over all eligible nodes, whatever their distance.

    The hashes are those of `select_standby_nodes`, so most dialogues go to their standby copy.
    """
    reports = _filter_eligible(reports)
    log_weights = {
        node: math.log(
            reports[node].core_count * min(max(2 - load, MIN_SCATTER_WEIGHT), MAX_SCATTER_WEIGHT)
        )
        for node, load in compute_relative_loads(reports).items()
    }
    return _select_by_rendezvous(f"standby/{key}", log_weights)


def select_standby_nodes(key: str, sites_by_node: Mapping[str, Site]) -> list[str]:
    """Return up to two nodes with disks at different sites, drawn by cores whatever their state."""
    log_weights = {
        node: math.log(site.cores_per_node)
        for node, site in sites_by_node.items()
        if site.kv_disk_mib
    }
    nodes: list[str] = []
    while log_weights and len(nodes) < 2:
        nodes.append(_select_by_rendezvous(f"standby/{key}", log_weights))
        site = sites_by_node[nodes[-1]]
        log_weights = {
            node: weight
            for node, weight in log_weights.items()
            if sites_by_node[node].name != site.name
        }
    return nodes


def compute_relative_loads(reports: Reports) -> dict[str, float]:
    """Return each node's load on its scarcer resource, compute or cache space. 1 is average.

    Turns that enter at a node count before they cost anything, as while histories are loaded.
    """
    values = reports.values()
    core_counts = [report.core_count for report in values]
    mean_tokens = fmean([report.committed_tokens_per_core for report in values], core_counts)
    mean_saturation = fmean([report.peak_saturation for report in values], core_counts)
    mean_cache_fraction = fmean([report.cache_fraction for report in values], core_counts)
    mean_entry_rate = sum(report.entry_rate for report in values) / sum(core_counts)
    entry_weight = ENTRY_WORK_FRACTION / mean_entry_rate if mean_entry_rate else 0.0
    return {
        node: max(
            report.committed_tokens_per_core / max(mean_tokens, 1.0)
            + entry_weight * (report.entry_rate / report.core_count - mean_entry_rate)
            + SATURATION_GAIN * (report.peak_saturation - mean_saturation),
            report.peak_saturation / (mean_saturation + SATURATION_MARGIN),
            report.cache_fraction / max(mean_cache_fraction, CACHE_FRACTION_LIMIT),
        )
        for node, report in reports.items()
    }


def _filter_eligible(reports: Reports) -> Reports:
    """A forecast that misses the SLO excludes a node only while the others can do better."""
    best = max(report.eligibility for report in reports.values())
    preferred = {node: report for node, report in reports.items() if report.eligibility == best}
    if fmean([report.mean_saturation for report in preferred.values()]) < 1:
        return preferred
    return {node: report for node, report in reports.items() if report.eligibility[:2] == best[:2]}


def _select_fastest_stream(key: str, reports: Reports, get_rtt_ms: Callable[[str], float]) -> str:
    """Drafts hide no wait of a large model, so homes with all its experts are much faster."""
    log_weights = {
        node: math.log(report.core_count / report.stream_gap_s**STREAM_GAP_EXPONENT)
        - get_rtt_ms(node) / STREAM_RTT_SCALE_MS
        for node, report in reports.items()
    }
    return _select_by_rendezvous(key, log_weights)


def _is_lightly_loaded(report: LoadReport) -> bool:
    return (
        report.committed_tokens_per_core < LIGHT_COMMITTED_TOKENS_PER_CORE
        and report.memory_fraction < 0.5
        and report.has_room
    )


def draw_uniform(key: str, node: str) -> float:
    seed = xxhash.xxh3_64_intdigest(key.encode())
    return ((xxhash.xxh64_intdigest(node.encode(), seed) >> 12) + 0.5) / 2**52


def _select_by_rendezvous(key: str, log_weights: Mapping[str, float]) -> str:
    """Weighted rendezvous hashing, in its Gumbel-max form."""
    return max(
        log_weights,
        key=lambda node: log_weights[node] - math.log(-math.log(draw_uniform(key, node))),
    )
