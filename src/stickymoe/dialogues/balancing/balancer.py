"""Gossips this node's load report, and selects homes from the reports of live nodes."""

import asyncio
import itertools
import time
from collections.abc import Callable, Set

from msgspec.structs import replace

from stickymoe.capacity import mirrors, moves, selection
from stickymoe.capacity.selection import SATURATION_TIME_CONSTANT_S, LoadReport
from stickymoe.config.node_config import NodeConfig
from stickymoe.config.topology import Site
from stickymoe.dialogues.balancing.committed_load import CommittedLoad
from stickymoe.dialogues.messages import Placement
from stickymoe.engine.interface import InferenceEngine
from stickymoe.errors import UnavailableError
from stickymoe.lru import LruCache
from stickymoe.placement.planning.forecast import Forecast, is_preferred_home
from stickymoe.ticks import get_aligned_delay_s
from stickymoe.transport.membership.service import Membership, Topic

LOAD_TOPIC = Topic("dialogues.load", LoadReport)
POLL_INTERVAL_S = 0.2
POLLS_PER_REPORT = 5
_MAX_STANDBY_CACHE_FRACTION = 0.55
_FIRST_BRANCH_CAPACITY = 10_000


class HomeBalancer:
    def __init__(
        self,
        config: NodeConfig,
        kv_bytes_per_token: int,
        membership: Membership,
        engine: InferenceEngine,
        get_forecast: Callable[[], Forecast | None],
        get_placement: Callable[[str], Placement],
        can_mirror_between: Callable[[Site, Site], bool],
    ) -> None:
        self.committed_load = CommittedLoad()
        self.report = LoadReport(config.site.cores_per_node, has_expert_coverage=False)
        self._config = config
        self._policy = config.topology.policies.home_selection
        self._kv_mib_per_token = kv_bytes_per_token / 2**20
        self._membership = membership
        self._engine = engine
        self._get_forecast = get_forecast
        self._get_placement = get_placement
        self._saturation = self._mean_saturation = selection.MIN_SATURATION
        self._mean_token_gap_s = 0.0
        self._entry_count, self._entry_rate = 0, 0.0
        self._is_draining = False
        self._first_branches = LruCache[str](_FIRST_BRANCH_CAPACITY)
        self._sites_by_node = {
            node.name: config.topology.get_site(node.site) for node in config.nodes
        }
        self._mirror_map = mirrors.create_mirror_map(
            config.topology, self._sites_by_node, can_mirror_between
        )
        self._rtts_ms = {
            node.name: config.topology.get_link(config.address.site, node.site).rtt_ms
            for node in config.nodes
        }

    async def publish_periodically(self) -> None:
        """Publish load changes every few polls, and a change of eligibility at once."""
        self._membership.publish(LOAD_TOPIC, self.report)
        for poll_index in itertools.count():
            load = self._engine.get_load()
            # With large experts, even a single stream occupies every worker.
            worker_utilization = 0.0 if load.stream_model else load.decode_utilization
            utilization = max(worker_utilization, load.event_loop_utilization)
            self._saturation = selection.compute_saturation(
                load.token_gap_s, utilization, load.pressure
            )
            # Starts as a running mean, or a restarted node would look idle at first.
            weight = max(1 / (poll_index + 1), POLL_INTERVAL_S / SATURATION_TIME_CONSTANT_S)
            self._mean_saturation += weight * (self._saturation - self._mean_saturation)
            self._mean_token_gap_s += weight * (load.token_gap_s - self._mean_token_gap_s)
            self._entry_rate += weight * (self._entry_count / POLL_INTERVAL_S - self._entry_rate)
            self._entry_count = 0
            if poll_index % POLLS_PER_REPORT == 0:
                self.committed_load.remove_expired()
            report = self._create_report()
            if poll_index % POLLS_PER_REPORT == 0 or report.eligibility != self.report.eligibility:
                self._publish_report(report)
            await asyncio.sleep(get_aligned_delay_s(POLL_INTERVAL_S))

    def record_entered_turn(self) -> None:
        self._entry_count += 1

    def set_draining(self, is_draining: bool) -> None:
        self._is_draining = is_draining
        self._publish_report(self._create_report())

    def is_alive(self, node: str) -> bool:
        """Unlike `Membership.is_alive`, accepts a stored hint that names a retired node."""
        return node in self._rtts_ms and self._membership.is_alive(node)

    def is_available(self, node: str) -> bool:
        """A slow node is treated as a lost one: its dialogues resume elsewhere."""
        return node in self._rtts_ms and self._membership.is_available(node)

    def is_same_site(self, node: str, other_node: str) -> bool:
        return self._sites_by_node.get(node) == self._sites_by_node.get(other_node)

    def is_equally_eligible(self, node: str) -> bool:
        """Return whether `node` admits turns, and is no worse a home than this node."""
        report = self._get_report(node)
        if report is None or report.is_overloaded:
            return False
        return report.eligibility >= self.report.eligibility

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
        has_headroom = all(self.report.eligibility) and not self.report.is_overloaded
        if key == first_key and has_headroom and self._policy == "balanced":
            return True
        return self.select_home(key, 0, excluded_nodes) == self._config.name

    def select_drain_target(self, key: str) -> str:
        """Prefer the mirror, and then the least committed load. Saturation lags a drain."""
        mirror = self.get_mirror(key, self._config.name)
        report = self._get_report(mirror) if mirror else None
        if mirror and report and all(report.eligibility) and report.saturation < 1:
            return mirror
        reports = {
            node: replace(report, saturation=0.0, mean_saturation=0.0)
            for node, report in self._collect_reports({self._config.name}).items()
            if not report.is_draining
        }
        if not reports:
            raise UnavailableError("every other reachable node is draining")
        return selection.select_new_home(key, self._config.name, reports, self._rtts_ms.__getitem__)

    def count_due_moves(self) -> float:
        if self._policy != "balanced" or not self._config.topology.policies.handover:
            return 0.0
        reports = self._collect_reports(set()) | {self._config.name: self.report}
        saturation = moves.compute_typical_saturation(reports)
        return moves.count_due_moves(self.report, saturation, self.committed_load.dialogue_count)

    def select_move_target(self, key: str, entry_site: str) -> str | None:
        def get_entry_rtt_ms(node: str) -> float:
            return self._config.topology.get_link(entry_site, self._sites_by_node[node].name).rtt_ms

        reports = self._collect_reports(set()) | {self._config.name: self.report}
        draw_key = f"{key}/{time.monotonic_ns()}"  # A target that fails must not block every move.
        return moves.select_move_target(draw_key, self._config.name, reports, get_entry_rtt_ms)

    def select_fallback(self, key: str, home: str, declined_node: str | None) -> str | None:
        """Return the node that is tried after `home` has refused a turn, if any has room."""
        if self._policy != "balanced":
            return None
        mirror, reports = (
            self.get_mirror(key, home),
            self._collect_reports({home, declined_node or home}),
        )
        if not self._config.topology.policies.handover:
            reports = {node: report for node, report in reports.items() if node == mirror}
        return moves.select_fallback(key, home, mirror, reports, self._rtts_ms.__getitem__)

    def is_too_slow(self, node: str) -> bool:
        report = self._get_report(node)
        return report is not None and report.saturation > moves.MIN_FETCH_SATURATION

    def get_mirror(self, key: str, home: str) -> str | None:
        """Return the node that has a copy of the cache at `home`. Every node agrees on it."""
        return self._mirror_map.get_mirror(self._get_placement(key).mirror_key, home)

    def find_better_mirror(
        self, key: str, index: int, home: str, excluded_nodes: Set[str]
    ) -> str | None:
        """Return the mirror if it should run turn `index` instead of `home`."""
        mirror = self.get_mirror(key, home)
        if mirror is None or mirror in excluded_nodes or self._policy == "per_turn":
            return None
        home_report, report = map(self._get_report, (home, mirror))
        if report is None:
            return None
        if home_report is None or home in excluded_nodes:
            return mirror if mirrors.can_replace_lost_home(report) else None
        extra_rtt_ms = self._rtts_ms[mirror] - self._rtts_ms[home]
        is_better = mirrors.prefers_mirror(f"{key}/{index}", home_report, report, extra_rtt_ms)
        return mirror if is_better and self._policy == "balanced" else None

    def mirrors_short_caches(self, mirror: str) -> bool:
        report = self._get_report(mirror)
        return report is None or mirrors.is_short_cache_mirrored(self.report, report)

    def list_standby_nodes(self, key: str) -> list[str]:
        """Return the nodes that may hold a standby copy. Every node computes the same list."""
        if not self._config.topology.policies.standby_caches:
            return []
        standby_key = self._get_placement(key).standby_key
        return selection.select_standby_nodes(standby_key, self._sites_by_node)

    def accepts_copies(self, node: str) -> bool:
        """Return whether `node` is running, and its own active caches leave space for copies."""
        report = self._get_report(node)
        return (
            report is not None
            and not report.is_draining
            and report.cache_fraction < _MAX_STANDBY_CACHE_FRACTION
        )

    def _get_report(self, node: str) -> LoadReport | None:
        return self._membership.get_value(LOAD_TOPIC, node) if self.is_available(node) else None

    def _collect_reports(self, excluded_nodes: Set[str]) -> dict[str, LoadReport]:
        return {
            node: report
            for node in self._rtts_ms
            if node not in excluded_nodes and (report := self._get_report(node)) is not None
        }

    def _create_report(self) -> LoadReport:
        site = self._config.site
        forecast, load = self._get_forecast(), self._engine.get_load()
        kv_mib = self.committed_load.stored_tokens * self._kv_mib_per_token
        committed_tokens = self.committed_load.committed_tokens
        cache_fraction, stream_gap_s = kv_mib / (site.kv_memory_mib + site.kv_disk_mib), 0.0
        if load.stream_model:
            totals = self.committed_load.dialogue_count, self.committed_load.context_tokens
            stream_gap_s = load.stream_model.forecast_token_gap_s(*totals, cache_fraction)
            stream_gap_s = max(stream_gap_s, self._mean_token_gap_s)
        return LoadReport(
            core_count=site.cores_per_node,
            committed_tokens_per_core=committed_tokens / site.cores_per_node,
            saturation=self._saturation,
            mean_saturation=self._mean_saturation,
            memory_fraction=kv_mib / site.kv_memory_mib,
            cache_fraction=cache_fraction,
            meets_slo=is_preferred_home(forecast),
            has_expert_coverage=forecast is not None and not load.is_hung,
            is_overloaded=load.is_overloaded,
            is_draining=self._is_draining,
            stream_gap_s=stream_gap_s,
            entry_rate=self._entry_rate,
        )

    def _publish_report(self, report: LoadReport) -> None:
        if report.differs_from(self.report):
            is_urgent = report.eligibility != self.report.eligibility
            self.report = report
            self._membership.publish(LOAD_TOPIC, report, is_urgent)
