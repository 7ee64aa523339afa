"""Raw measurements, as passed from generator processes and stored in shard files.

Times are in seconds from the start of the measured window, so the lead-in is negative.
"""

import operator
from collections.abc import Sequence
from typing import Any, Literal, Self

import numpy as np
from msgspec import Struct, field, structs

from stickymoe.bench.history import Violation
from stickymoe.bench.workload import Burst, FaultAction
from stickymoe.errors import UsageError
from stickymoe.slo import Outcome


class TurnRecord(Struct, array_like=True, gc=False):
    dialogue_id: str
    due_s: float
    message_tokens: int
    prompt_tokens: int
    entry_site: str
    previous_home: str | None
    home: str | None = None
    """None if the turn never completed, and on the OpenAI endpoints."""
    outcome: Outcome = Outcome.UNFINISHED
    is_roaming: bool = False
    is_rebuilt: bool = False
    """Whether the home recomputed most of the earlier turns' KV cache."""
    ttft_s: float | None = None
    """Of the first attempt, as are the gaps."""
    mean_gap_s: float | None = None
    slowest_tenth_gap_s: float | None = None
    recovery_s: float | None = None
    """From the turn's start, or its first stream's break, to the last attempt's first token."""
    duration_s: float | None = None
    end_s: float | None = None
    refusal_s: float | None = None
    """From the turn's start to its first attempt's refusal, if it was refused."""
    refusal_message: str | None = None
    send_delay_s: float = 0.0
    """From when the turn was due until its predecessor ended."""
    reply_tokens: int = 0
    is_on_time: bool = False
    save_s: float | None = None
    """From the last token to `complete`."""
    resume_s: float | None = None
    """From the last token before the first break of a stream to the next new token."""
    entry_node: str | None = None
    previous_home_node: str | None = None
    home_node: str | None = None
    send_lag_s: float | None = None
    """From the turn's start until the generator began to send it. It counts toward `ttft_s`."""
    lookup_s: float | None = None
    """`lookup_ms` of the trace, if the first attempt completed without a failed home."""
    engine_s: float | None = None
    """`first_token_ms` of that trace."""

    @property
    def sent_s(self) -> float:
        return self.due_s + self.send_delay_s

    @property
    def has_moved(self) -> bool:
        return None not in (self.previous_home, self.home) and self.home != self.previous_home


class ProcessResult(Struct):
    """One generator process's measurements. The counts and histograms cover the window."""

    turns: list[TurnRecord]
    token_count: int
    gap_histogram: list[int]
    loop_lag_histogram: list[int]
    cpu_seconds: float
    home_counts: dict[str, int]
    live_context_tokens: int = 0
    steal_fraction: float = 0.0
    """The share of its CPUs' time that the machine's host took."""
    shard_index: int = 0
    history_load_s: float = 0.0


class CachePeaks(Struct):
    """The largest sampled values of the fields of the same names in `/admin/status`."""

    memory_bytes: int = 0
    leased_bytes: int = 0
    disk_bytes: int = 0
    disk_used_bytes: int = 0


class NodeInterval(Struct, array_like=True):
    """The time between two samples of a node."""

    end_s: float
    steal_fraction: float
    pressure: float
    """At the interval's end: 1 on a node that is saturated."""


class NodeUsage(Struct):
    """The growth of one node's counters during the window."""

    name: str
    site: str
    core_count: int
    cpu_seconds: float = 0.0
    statistics: dict[str, int] = field(default_factory=dict)
    max_resident_bytes: int = 0
    kv_cache: CachePeaks = field(default_factory=CachePeaks)
    has_failed: bool = False
    """Whether the node restarted, or did not answer a sample."""
    cpu_times: dict[str, float] = field(default_factory=dict)
    """Seconds of the node's CPUs by state, and of its event loop."""
    intervals: list[NodeInterval] = field(default_factory=list)
    statuses: list[Any] = field(default_factory=list)
    """The first and the last `/admin/status` of the window, without its lists of names and ids."""


class ServerUsage(Struct):
    nodes: list[NodeUsage]
    routing_counts: list[list[int]]


class FaultEvent(Struct):
    action: FaultAction
    site: str
    start_s: float
    end_s: float


class StepResult(Struct):
    """One measured window at one load. `faults` come from shard 0."""

    dialogue_count: int
    history_load_s: float
    processes: list[ProcessResult]
    server: ServerUsage
    faults: list[FaultEvent]
    start_unix_s: float = 0.0


class Totals(Struct):
    """A struct that is added field by field."""

    def __add__(self, other: Self) -> Self:
        return type(self)(*map(operator.add, structs.astuple(self), structs.astuple(other)))


class Audit(Totals):
    checked_dialogues: int = 0
    saved_turns: int = 0
    sampled_turns: int = 0
    verified_turns: int = 0
    violations: list[Violation] = field(default_factory=list)


class RunDescription(Struct, frozen=True):
    """What all shards of one run have in common."""

    model: str
    model_fingerprint: str
    workload: str
    workload_digest: str
    seed: int
    duration_s: float
    lead_in_s: float
    start_at: float | None
    """Identifies a sharded run: `--start-at`, or when its shards connected to `--barrier`."""
    bursts: tuple[Burst, ...]
    server_cores: int
    zones_by_site: dict[str, str]
    shard_count: int
    contract_deviations: tuple[str, ...]
    kv_bytes_per_token: int = 0
    is_trace: bool = False
    api: str = "dialogue"
    topic_shift_at_s: float | None = None


class RunResult(Struct):
    description: RunDescription
    shard_index: int
    steps: list[StepResult]
    audit: Audit
    warnings: list[str]
    format_version: Literal[2] = 2


def merge_shards(shards: Sequence[RunResult], allows_missing: bool = False) -> RunResult:
    """Combine the results of the shards of one run. With one missing, it is no contract run."""
    shards = sorted(shards, key=lambda shard: shard.shard_index)
    description = shards[0].description
    for shard in shards:
        for name in RunDescription.__struct_fields__:
            value, expected = getattr(shard.description, name), getattr(description, name)
            if value != expected:
                raise UsageError(
                    f"shards are from different runs: {name} is both {expected!r} and {value!r}"
                )
    loads = sorted({step.dialogue_count for shard in shards for step in shard.steps})
    if len(loads) > 1:
        raise UsageError(f"shards are from different runs: --dialogues is each of {loads}")
    indices = [shard.shard_index for shard in shards]
    missing_indices = sorted(set(range(description.shard_count)) - set(indices))
    if missing_indices and allows_missing:
        deviations = *description.contract_deviations, f"shards {missing_indices} are missing"
        description = structs.replace(description, contract_deviations=deviations)
    elif indices != list(range(description.shard_count)):
        raise UsageError(
            f"expected each of {description.shard_count} shards once, but got shards {indices}"
        )
    steps = [
        structs.replace(
            parts[0],
            processes=[item for part in parts for item in part.processes],
            server=_merge_usages([part.server for part in parts]),
        )
        for parts in zip(*(shard.steps for shard in shards), strict=True)
    ]
    audit = sum((shard.audit for shard in shards), Audit())
    warnings = [f"shard {shard.shard_index}: {text}" for shard in shards for text in shard.warnings]
    return RunResult(description, 0, steps, audit, warnings)


def _merge_usages(usages: Sequence[ServerUsage]) -> ServerUsage:
    counts = sum(np.array(usage.routing_counts or [[0]]) for usage in usages)
    nodes = [node for usage in usages for node in usage.nodes]
    return ServerUsage(nodes, np.asarray(counts).tolist())
