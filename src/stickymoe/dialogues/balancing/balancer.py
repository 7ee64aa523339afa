"""Gossips this node's load report, and selects homes from the reports of live nodes."""

import asyncio
import itertools
from collections.abc import Callable, Set

from msgspec.structs import replace

from stickymoe.config.node_config import NodeConfig
from stickymoe.dialogues.balancing import selection
from stickymoe.dialogues.balancing.committed_load import CommittedLoad
from stickymoe.dialogues.balancing.selection import UTILIZATION_TIME_CONSTANT_S, LoadReport
from stickymoe.engine.interface import InferenceEngine
from stickymoe.errors import UnavailableError
from stickymoe.lru import LruCache
from stickymoe.placement.planning.forecast import Forecast, is_preferred_home
from stickymoe.ticks import get_aligned_delay_s
from stickymoe.transport.membership.service import Membership, Topic

LOAD_TOPIC = Topic("dialogues.load", LoadReport)
POLL_INTERVAL_S = 0.2
POLLS_PER_REPORT = 5
_NEAR_COHORT_GAP_S = 0.09
_LOAD_FACTOR_PER_S = 10.0
_MAX_LOAD_FACTOR = 1.4
_MAX_STANDBY_CACHE_FRACTION = 0.55
_FIRST_BRANCH_CAPACITY = 10_000


def _get_load_factor(forecast: Forecast | None) -> float:
    """Weight the dialogues of a home far from its experts more: its turns hold KV memory longer,
    and less queueing takes them past the token-gap SLO.
    """
    if forecast is None:
        return 1.0
    excess_s = forecast.cohort_token_gap_s - _NEAR_COHORT_GAP_S
    return min(1 + _LOAD_FACTOR_PER_S * max(0.0, excess_s), _MAX_LOAD_FACTOR)


class HomeBalancer:
    def __init__(
        self,
        config: NodeConfig,
        kv_bytes_per_token: int,
        membership: Membership,
        engine: InferenceEngine,
        get_forecast: Callable[[], Forecast | None],
    ) -> None:
        self.committed_load = CommittedLoad()
        self.report = LoadReport(config.site.cores_per_node, has_expert_coverage=False)
        self._config = config
        self._policy = config.topology.policies.home_selection
        self._kv_mib_per_token = kv_bytes_per_token / 2**20
        self._membership = membership
        self._engine = engine
        self._get_forecast = get_forecast
        self._utilization = 0.0
        self._is_draining = False
        self._first_branches = LruCache[str](_FIRST_BRANCH_CAPACITY)
        self._sites_by_node = {
            node.name: config.topology.get_site(node.site) for node in config.nodes
        }
        self._rtts_ms = {
            node.name: config.topology.get_link(config.address.site, node.site).rtt_ms
            for node in config.nodes
        }

    async def publish_periodically(self) -> None:
        """Publish load changes every few polls, and a change of eligibility at once."""
        self._membership.publish(LOAD_TOPIC, self.report)
        for poll_index in itertools.count():
            deviation = self._engine.get_load().decode_utilization - self._utilization
            # Starts as a running mean: rising from 0, a restarted node would look idle for minutes.
            weight = max(1 / (poll_index + 1), POLL_INTERVAL_S / UTILIZATION_TIME_CONSTANT_S)
            self._utilization += weight * deviation
            self.committed_load.remove_expired()
            report = self._create_report()
            if poll_index % POLLS_PER_REPORT == 0 or report.eligibility != self.report.eligibility:
                self._publish_report(report)
            await asyncio.sleep(get_aligned_delay_s(POLL_INTERVAL_S))

    def set_draining(self, is_draining: bool) -> None:
        self._is_draining = is_draining
        self._publish_report(self._create_report())

    def is_alive(self, node: str) -> bool:
        """Unlike `Membership.is_alive`, accepts a stored hint that names a retired node."""
        return node in self._rtts_ms and self._membership.is_alive(node)

    def is_available(self, node: str) -> bool:
        """A slow node is treated as a lost one: its dialogues resume elsewhere."""
        return node in self._rtts_ms and self._membership.is_available(node)

    def can_follow_hint(self, home: str | None, excluded_nodes: Set[str]) -> bool:
        """Return whether a turn should go to the dialogue's previous `home`.

        Only the entry node judges liveness, through `excluded_nodes`. A former home that has just
        returned still sees its peers as dead, and would otherwise pull its dialogues back.
        """
        return self._policy != "per_turn" and home is not None and home not in excluded_nodes

    def is_declining(self, excluded_nodes: Set[str]) -> bool:
        """Return whether this node is draining, and another node can become the home."""
        return self._is_draining and not all(
            report.is_draining for report in self._collect_reports(excluded_nodes).values()
        )

    def is_draining(self, node: str) -> bool:
        """Return whether `node` is alive, and is draining or stopping."""
        report = self._membership.get_value(LOAD_TOPIC, node) if self.is_alive(node) else None
        return report is not None and report.is_draining

    def has_expert_coverage(self, node: str) -> bool:
        report = self._membership.get_value(LOAD_TOPIC, node)
        return report is not None and report.has_expert_coverage

    def has_node_with_coverage(self) -> bool:
        return any(report.has_expert_coverage for report in self._collect_reports(set()).values())

    def has_admitting_node(self, excluded_nodes: Set[str]) -> bool:
        return any(
            report.has_expert_coverage and not (report.is_overloaded or report.is_draining)
            for report in self._collect_reports(excluded_nodes).values()
        )

    def select_home(self, key: str, index: int, excluded_nodes: Set[str]) -> str:
        """Select a node for turn `index` of a dialogue that has no usable home."""
        reports = self._collect_reports(excluded_nodes)
        if not reports:
            raise UnavailableError("no reachable node accepts turns")
        if self._policy == "per_turn":
            return selection.select_replacement_home(f"{key}/{index}", reports)
        if self._policy == "nearest":
            nodes = sorted(reports, key=lambda n: (self._rtts_ms[n], n != self._config.name))
            # This baseline ignores the SLO, but not coverage or a drain.
            return max(nodes, key=lambda node: replace(reports[node], meets_slo=True).eligibility)
        if index > 0:
            return selection.select_replacement_home(key, reports)
        return selection.select_new_home(key, self._config.name, reports, self._rtts_ms.__getitem__)

    def accept_branch(self, key: str, parent_key: str, excluded_nodes: Set[str]) -> bool:
        """Return whether the branch `key` starts here, at its parent's home.

        A first branch usually replaces its parent, and so adds no more load than a next turn.
        """
        first_key = self._first_branches.get(parent_key) or key
        self._first_branches.put(parent_key, first_key)
        has_headroom = all(self.report.eligibility) and not self.report.is_nearly_full
        if key == first_key and has_headroom and self._policy == "balanced":
            return True
        return self.select_home(key, 0, excluded_nodes) == self._config.name

    def find_reserving_node(self, waiter_key: str, excluded_nodes: Set[str]) -> str | None:
        """Return a node that keeps KV memory free for the starved turn `waiter_key`."""
        for node, report in self._collect_reports(excluded_nodes).items():
            if report.reserving_key == waiter_key and not report.is_draining:
                return node
        return None

    def select_drain_target(self, key: str) -> str:
        """Fill the nodes with the least committed load. Utilization lags a drain by minutes."""
        reports = {
            node: replace(report, utilization=0.0)
            for node, report in self._collect_reports({self._config.name}).items()
            if not report.is_draining
        }
        if not reports:
            raise UnavailableError("every other reachable node is draining")
        return selection.select_new_home(key, self._config.name, reports, self._rtts_ms.__getitem__)

    def list_standby_nodes(self, key: str) -> list[str]:
        """Return the nodes that may hold a standby copy. Every node computes the same list."""
        return selection.select_standby_nodes(key, self._sites_by_node)

    def has_standby_space(self, node: str, token_count: int) -> bool:
        """Return whether a copy would displace neither a turn nor an active cache at `node`."""
        report = self._membership.get_value(LOAD_TOPIC, node)
        size_mib = token_count * self._kv_mib_per_token
        return (
            report is not None
            and not report.is_draining
            and report.cache_fraction < _MAX_STANDBY_CACHE_FRACTION
            and report.pressure + size_mib / self._sites_by_node[node].kv_memory_mib <= 1
        )

    def _collect_reports(self, excluded_nodes: Set[str]) -> dict[str, LoadReport]:
        return {
            node: report
            for node in self._rtts_ms
            if node not in excluded_nodes
            and self.is_available(node)
            and (report := self._membership.get_value(LOAD_TOPIC, node)) is not None
        }

    def _create_report(self) -> LoadReport:
        site = self._config.site
        forecast, load = self._get_forecast(), self._engine.get_load()
        kv_mib = self.committed_load.context_tokens * self._kv_mib_per_token
        committed_tokens = self.committed_load.committed_tokens * _get_load_factor(forecast)
        return LoadReport(
            core_count=site.cores_per_node,
            committed_tokens_per_core=committed_tokens / site.cores_per_node,
            utilization=self._utilization,
            memory_fraction=kv_mib / site.kv_memory_mib,
            cache_fraction=kv_mib / (site.kv_memory_mib + site.kv_disk_mib),
            meets_slo=is_preferred_home(forecast),
            has_expert_coverage=forecast is not None,
            is_overloaded=load.is_overloaded,
            is_draining=self._is_draining,
            pressure=max(load.pressure, selection.MIN_REPORTED_PRESSURE),
            reserving_key=load.reserving_key,
        )

    def _publish_report(self, report: LoadReport) -> None:
        if report.differs_from(self.report):
            is_urgent = report.eligibility != self.report.eligibility
            self.report = report
            self._membership.publish(LOAD_TOPIC, report, is_urgent)
