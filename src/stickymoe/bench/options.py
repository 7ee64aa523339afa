"""The options of a benchmark run, and the settings that are derived from them."""

import math
import os
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from stickymoe.bench.conversations import Api
from stickymoe.bench.workload import TraceWorkload, Workload
from stickymoe.cluster.locks import find_lock_owner
from stickymoe.config.cluster_file import ClusterFile

CONTRACT_LEAD_IN_S = 60.0
MAX_FULLY_VERIFIED_DIALOGUES = 10_000
MIN_VERIFY_FRACTION = 0.05
DIALOGUES_PER_PROCESS = 1000
HISTORY_REQUESTS_PER_CORE = 2


@dataclass(frozen=True, kw_only=True)
class BenchOptions:
    """None selects the contract's value, or an automatic one. `cli/bench.py` describes each."""

    cluster_path: Path
    workload_path: Path
    duration_s: float | None = None
    lead_in_s: float | None = None
    drain_s: float | None = None
    seed: int | None = None
    verify_fraction: float | None = None
    process_count: int | None = None
    history_concurrency: int | None = None
    shard_index: int = 0
    shard_count: int = 1
    barrier_address: tuple[str, int] | None = None
    tolerates_shard_failures: bool = False
    run_id: str | None = None
    """A part of every dialogue's id. Random by default."""
    start_at: float | None = None
    external_faults: bool = False
    history_templates: bool = False
    shortens_interrupted_turns: bool = False
    """Replace a turn that the previous step interrupted by one of a single token, not of its size.

    That saves most of 20 s of prefill per step. It is off because contexts lose about 3% per step:
    use it where machines are rented by the minute (journal/fleet-tooling.md).
    """
    api: Api = "dialogue"
    resumes_streams: bool = True

    def override_workload(self, workload: Workload) -> Workload:
        overrides = {"duration_s": self.duration_s, "seed": self.seed}
        return replace(
            workload, **{name: value for name, value in overrides.items() if value is not None}
        )

    def get_lead_in_s(self, workload: Workload) -> float:
        return _get_contract_lead_in_s(workload) if self.lead_in_s is None else self.lead_in_s

    def get_verify_fraction(self, dialogue_count: int) -> float:
        if self.verify_fraction is None:
            return _get_contract_verify_fraction(dialogue_count)
        return self.verify_fraction

    def get_process_count(self, dialogue_count: int, cpu_count: int) -> int:
        needed_count = math.ceil(dialogue_count / self.shard_count / DIALOGUES_PER_PROCESS)
        return self.process_count or min(needed_count, cpu_count)

    def get_history_concurrency(self, cluster: ClusterFile) -> int:
        """Return the limit on concurrent history loads, over all shards."""
        core_count = sum(max(1, node.core_count) for node in cluster.nodes)
        return self.history_concurrency or HISTORY_REQUESTS_PER_CORE * core_count

    def list_deviations(self, workload: Workload, dialogue_count: int) -> list[str]:
        """List why a run of `workload`, as loaded from its file, is not a contract run."""
        contract_values = {
            "duration_s": workload.duration_s,
            "lead_in_s": _get_contract_lead_in_s(workload),
            "drain_s": None,
            "history_templates": False,
        }
        deviations = [
            f"{name}={getattr(self, name)}"
            for name, contract_value in contract_values.items()
            if getattr(self, name) not in (None, contract_value)
        ]
        if self.get_verify_fraction(dialogue_count) < _get_contract_verify_fraction(dialogue_count):
            deviations.append(f"verify_fraction={self.verify_fraction}")
        return deviations + [
            f"at_s={event.at_s:g} is after the window"
            for event in workload.bursts + workload.faults
            if event.at_s >= workload.duration_s
        ]


def find_spare_cpu_ids(cluster: ClusterFile) -> set[int]:
    """Return the allowed CPUs to which no node on this machine is pinned."""
    local_nodes = [node for node in cluster.nodes if find_lock_owner(Path(node.data_dir))]
    return os.sched_getaffinity(0) - {cpu_id for node in local_nodes for cpu_id in node.cpu_ids}


def _get_contract_lead_in_s(workload: Workload) -> float:
    return 0.0 if isinstance(workload, TraceWorkload) else CONTRACT_LEAD_IN_S


def _get_contract_verify_fraction(dialogue_count: int) -> float:
    return 1.0 if dialogue_count <= MAX_FULLY_VERIFIED_DIALOGUES else MIN_VERIFY_FRACTION
