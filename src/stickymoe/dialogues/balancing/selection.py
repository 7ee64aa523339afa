"""Home selection as pure functions of the nodes' load reports (journal/home-selection.md).

A dialogue stays for many minutes and is mostly idle, so utilization shows a new home's cost too
late. Nodes are compared by committed load, and utilization corrects for the work that is not
homed: serving experts, relaying streams and replicating the log.
"""

import math
from collections.abc import Callable, Mapping
from statistics import fmean

import msgspec
import xxhash

from stickymoe.config.topology import Site
from stickymoe.engine.interface import NEARLY_FULL_PRESSURE

# A node keeps its own clients' dialogues up to this relative load, but receives other nodes' only
# below 1. Without the gap, overflow would fill a neighbour and force it to relay its own clients.
LOCAL_LOAD_LIMIT = 1.05
REPORT_TOLERANCE = 0.01
UTILIZATION_GAIN = 4.0
UTILIZATION_TIME_CONSTANT_S = 180.0
CACHE_FRACTION_LIMIT = 0.8
# A candidate's weight falls by a factor of e per this round-trip time from the entry node.
RTT_SCALE_MS = 10.0
# Overload passes within seconds and a dialogue stays, so it lowers a weight but excludes no node.
OVERLOADED_WEIGHT = 0.1
# Below all three limits a node keeps its own clients' dialogues, however idle the others are.
LIGHT_COMMITTED_TOKENS_PER_CORE = 250_000
LIGHT_UTILIZATION = 0.5
LIGHT_MEMORY_FRACTION = 0.5
# No node's share of a lost site's dialogues exceeds 1.25 / 0.75 of its fair share.
MIN_SCATTER_WEIGHT, MAX_SCATTER_WEIGHT = 0.75, 1.25
MIN_REPORTED_PRESSURE = 0.5
PRESSURE_TOLERANCE = 0.025


class LoadReport(msgspec.Struct, frozen=True, array_like=True):
    """What a node gossips about itself as a home."""

    core_count: int
    committed_tokens_per_core: float = 0.0
    utilization: float = 0.0
    """`EngineLoad.decode_utilization`, smoothed over `UTILIZATION_TIME_CONSTANT_S`."""
    memory_fraction: float = 0.0
    """KV bytes of the active dialogues, divided by the memory budget. May exceed 1."""
    cache_fraction: float = 0.0
    """The same bytes, divided by the memory and disk budgets together."""
    meets_slo: bool = True
    has_expert_coverage: bool = True
    is_overloaded: bool = False
    is_draining: bool = False
    pressure: float = MIN_REPORTED_PRESSURE
    """`EngineLoad.pressure`, but at least `MIN_REPORTED_PRESSURE`."""
    reserving_key: str | None = None
    """See `EngineLoad.reserving_key`."""

    @property
    def eligibility(self) -> tuple[bool, bool, bool]:
        """Only the nodes that share the highest value become homes."""
        return self.has_expert_coverage, not self.is_draining, self.meets_slo

    @property
    def is_nearly_full(self) -> bool:
        return self.is_overloaded or self.pressure > NEARLY_FULL_PRESSURE

    def differs_from(self, previous: "LoadReport") -> bool:
        """Return whether the change is large enough to be sent to every node."""
        tokens, previous_tokens = self.committed_tokens_per_core, previous.committed_tokens_per_core
        return (
            (self.eligibility, self.is_overloaded) != (previous.eligibility, previous.is_overloaded)
            or self.reserving_key != previous.reserving_key
            or abs(self.utilization - previous.utilization) > REPORT_TOLERANCE
            or abs(self.pressure - previous.pressure) > PRESSURE_TOLERANCE
            or not math.isclose(tokens, previous_tokens, rel_tol=REPORT_TOLERANCE)
        )


Reports = Mapping[str, LoadReport]


def select_new_home(
    key: str, entry_node: str, reports: Reports, get_rtt_ms: Callable[[str], float]
) -> str:
    """Return `entry_node` if it has headroom, otherwise a near node with less than average load.

    The draw is proportional to each node's headroom, so entry nodes that act on the same stale
    reports fill all candidates at the same relative rate.
    """
    reports = _filter_eligible(reports)
    loads = compute_relative_loads(reports)
    entry_report = reports.get(entry_node)
    if (
        entry_report
        and not entry_report.is_nearly_full
        and (_is_lightly_loaded(entry_report) or loads[entry_node] <= LOCAL_LOAD_LIMIT)
    ):
        return entry_node
    target_load = max(1.0, fmean(loads.values()))
    headrooms = {
        node: (target_load - load) * (OVERLOADED_WEIGHT if reports[node].is_nearly_full else 1)
        for node, load in loads.items()
        if load < target_load
    }
    if entry_report and not headrooms:
        return entry_node
    log_weights = {
        node: math.log(reports[node].core_count * headroom) - get_rtt_ms(node) / RTT_SCALE_MS
        for node, headroom in (headrooms or dict.fromkeys(reports, 1.0)).items()
    }
    return _select_by_rendezvous(key, log_weights)


def select_replacement_home(key: str, reports: Reports) -> str:
    """Scatter displaced dialogues over all eligible nodes, whatever their distance."""
    reports = _filter_eligible(reports)
    log_weights = {
        node: math.log(
            reports[node].core_count * min(max(2 - load, MIN_SCATTER_WEIGHT), MAX_SCATTER_WEIGHT)
        )
        for node, load in compute_relative_loads(reports).items()
    }
    # A separate hash domain keeps this draw independent of the one that chose the lost home.
    return _select_by_rendezvous(f"replacement/{key}", log_weights)


def select_standby_nodes(key: str, sites_by_node: Mapping[str, Site]) -> list[str]:
    """Return up to two nodes at different sites, drawn by disk space and whatever their state."""
    log_weights = {
        node: math.log(site.kv_disk_mib) for node, site in sites_by_node.items() if site.kv_disk_mib
    }
    nodes: list[str] = []
    while log_weights and len(nodes) < 2:
        nodes.append(_select_by_rendezvous(f"standby/{key}", log_weights))
        site = sites_by_node[nodes[-1]]
        log_weights = {
            node: weight for node, weight in log_weights.items() if sites_by_node[node] != site
        }
    return nodes


def compute_relative_loads(reports: Reports) -> dict[str, float]:
    """Return each node's load on its scarcer resource, compute or cache space. 1 is average."""
    values = reports.values()
    core_counts = [report.core_count for report in values]
    mean_tokens = fmean([report.committed_tokens_per_core for report in values], core_counts)
    mean_utilization = fmean([report.utilization for report in values], core_counts)
    mean_cache_fraction = fmean([report.cache_fraction for report in values], core_counts)
    return {
        node: max(
            report.committed_tokens_per_core / max(mean_tokens, 1.0)
            + UTILIZATION_GAIN * (report.utilization - mean_utilization),
            report.cache_fraction / max(mean_cache_fraction, CACHE_FRACTION_LIMIT),
        )
        for node, report in reports.items()
    }


def _filter_eligible(reports: Reports) -> Reports:
    best = max(report.eligibility for report in reports.values())
    return {node: report for node, report in reports.items() if report.eligibility == best}


def _is_lightly_loaded(report: LoadReport) -> bool:
    return (
        report.committed_tokens_per_core < LIGHT_COMMITTED_TOKENS_PER_CORE
        and report.utilization < LIGHT_UTILIZATION
        and report.memory_fraction < LIGHT_MEMORY_FRACTION
    )


def _select_by_rendezvous(key: str, log_weights: Mapping[str, float]) -> str:
    """Weighted rendezvous hashing, in its Gumbel-max form."""
    seed = xxhash.xxh3_64_intdigest(key.encode())

    def compute_score(node: str) -> float:
        uniform = ((xxhash.xxh64_intdigest(node.encode(), seed) >> 12) + 0.5) / 2**52
        return log_weights[node] - math.log(-math.log(uniform))

    return max(log_weights, key=compute_score)
