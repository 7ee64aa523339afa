"""`/metrics` in the Prometheus text format. Values are read from their owners at scrape time.

A metric that vLLM also has keeps vLLM's name and labels, so that its dashboards apply. No metric
names a tenant or a dialogue, because the endpoint needs no key. Only a scrape with one names peers.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator
from typing import NamedTuple

from prometheus_client import Metric, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily
from prometheus_client.registry import Collector

from stickymoe.api.admin.diagnostics import NodeDiagnostics, NodeIdentity, compute_median_delay_s
from stickymoe.api.admin.entry_reports import EntryTotals
from stickymoe.api.admin.snapshot import NodeSnapshot
from stickymoe.dialogues.entry.turn_statistics import BUCKET_BOUNDS_S, Histogram, TurnStatistics
from stickymoe.engine.turn_phases import turn_phase_counters
from stickymoe.experts.accounting import PART_NAMES, REMOTE_LAYERS
from stickymoe.stderr import count_dropped_lines

# Scrapes that arrive within this delay share one response, which bounds their CPU time.
SCRAPE_DELAY_S = 0.1
PASS_CLASSES = {"decode": ("cohort", "urgent"), "first": ("first_short", "first_long")}


class LabeledValues(NamedTuple):
    label: str
    values: dict[str, float]


Definition = tuple[str, float | LabeledValues | Histogram, str]
"""Name, value and help text. A name that ends in `_total` is a counter."""


class _Scrape(NamedTuple):
    public_text: bytes
    peer_text: bytes


class _FixedCollector(Collector):
    def __init__(self, families: Iterable[Metric]) -> None:
        self._families = families

    def collect(self) -> Iterable[Metric]:
        return self._families


class MetricsEncoder:
    def __init__(
        self,
        identity: NodeIdentity,
        fetch_entry_totals: Callable[[], Awaitable[EntryTotals]],
        create_snapshot: Callable[[EntryTotals], NodeSnapshot],
        create_diagnostics: Callable[[], NodeDiagnostics],
    ) -> None:
        self._identity = identity
        self._vllm_labels = {"model_name": identity.model_name, "engine": "0"}
        self._fetch_entry_totals = fetch_entry_totals
        self._create_snapshot = create_snapshot
        self._create_diagnostics = create_diagnostics
        self._scrape_task: asyncio.Task[_Scrape] | None = None
        self._process_collector = ProcessCollector(registry=None)

    async def get_metrics(self, includes_peers: bool) -> bytes:
        if self._scrape_task is None or self._scrape_task.done():
            self._scrape_task = asyncio.create_task(self._encode_metrics())
        scrape = await asyncio.shield(self._scrape_task)
        return scrape.public_text + scrape.peer_text if includes_peers else scrape.public_text

    async def _encode_metrics(self) -> _Scrape:
        await asyncio.sleep(SCRAPE_DELAY_S)
        entries = await self._fetch_entry_totals()
        node, diagnostics = self._create_snapshot(entries), self._create_diagnostics()
        public_text = self._encode_definitions(
            *_define_request_metrics(entries.statistics),
            *_define_entry_metrics(entries),
            *_define_process_metrics(self._identity, entries),
            *_define_diagnostic_metrics(diagnostics),
            *_define_node_metrics(node),
            *_define_expert_metrics(node.statistics),
            *_define_cache_metrics(node),
            *_define_log_metrics(node),
            *_define_placement_metrics(node),
        )
        return _Scrape(
            public_text + generate_latest(self._process_collector),
            self._encode_definitions(*_define_peer_metrics(diagnostics)),
        )

    def _encode_definitions(self, *definitions: Definition) -> bytes:
        return generate_latest(_FixedCollector(map(self._create_family, definitions)))

    def _create_family(self, definition: Definition) -> Metric:
        name, value, help_text = definition
        labels = self._vllm_labels if name.startswith("vllm:") else {}
        if isinstance(value, Histogram):
            bounds = [*map(str, BUCKET_BOUNDS_S.tolist()), "+Inf"]
            buckets = list(zip(bounds, value.counts.cumsum().tolist(), strict=True))
            histogram = HistogramMetricFamily(name, help_text, labels=list(labels))
            histogram.add_metric(list(labels.values()), buckets, value.sum_s)
            return histogram
        family_type = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
        if isinstance(value, LabeledValues):
            family = family_type(name, help_text, labels=[*labels, value.label])
            for label_value, sample in value.values.items():
                family.add_metric([*labels.values(), label_value], sample)
        else:
            family = family_type(name, help_text, labels=list(labels))
            family.add_metric(list(labels.values()), value)
        return family


def _define_request_metrics(turns: TurnStatistics) -> Iterator[Definition]:
    yield "vllm:time_to_first_token_seconds", turns.time_to_first_token, "Time to first token"
    yield "vllm:inter_token_latency_seconds", turns.inter_token_latency, "Gaps between tokens"
    yield "vllm:request_time_per_output_token_seconds", turns.time_per_output_token, "Mean gap"
    yield "vllm:request_decode_time_seconds", turns.decode_time, "First token to last token"
    yield "vllm:e2e_request_latency_seconds", turns.request_latency, "Request to saved turn"
    yield "stickymoe_commit_seconds", turns.commit_time, "Last token to saved turn"
    yield "vllm:request_success_total", int(turns.request_latency.counts.sum()), "Completed turns"
    yield "vllm:admission_rejections_total", turns.failure_counts["busy"], "Turns refused as busy"
    failures = LabeledValues("code", dict(turns.failure_counts))
    yield "stickymoe_turn_failures_total", failures, "Turn requests that did not complete"
    outcomes = LabeledValues(
        "outcome", {str(key): count for key, count in turns.outcome_counts.items()}
    )
    yield "stickymoe_slo_turns_total", outcomes, "Turns, judged by the SLO"


def _define_entry_metrics(entries: EntryTotals) -> Iterator[Definition]:
    times = {str(index): usage.cpu_seconds for index, usage in enumerate(entries.process_usages)}
    values = LabeledValues("process", times)
    yield "stickymoe_entry_cpu_seconds_total", values, "CPU time of each entry process"


def _define_process_metrics(identity: NodeIdentity, entries: EntryTotals) -> Iterator[Definition]:
    yield "stickymoe_build_info", LabeledValues("version", {identity.version: 1}), "Always 1"
    expiries = LabeledValues("certificate", dict(identity.certificate_expiries_s))
    if entries.certificate_expiry_s is not None:
        expiries.values["https"] = entries.certificate_expiry_s
    yield "stickymoe_certificate_expiry_timestamp_seconds", expiries, "Of the certificates in use"
    errors = {"keys": entries.key_reload_error, "certificate": entries.certificate_reload_error}
    failing = LabeledValues("file", {name: error is not None for name, error in errors.items()})
    yield "stickymoe_reload_failing", failing, "1 if the previous file is still in use"
    dropped_count = count_dropped_lines() + entries.dropped_line_count
    yield "stickymoe_dropped_log_lines_total", dropped_count, "Lines that stderr did not accept"


def _define_diagnostic_metrics(node: NodeDiagnostics) -> Iterator[Definition]:
    shard_count = node.unavailable_shard_count
    yield "stickymoe_log_unavailable_shards", shard_count, "Shards without a reachable quorum"
    delay_s = compute_median_delay_s(node.peer_latencies.values())
    yield "stickymoe_peer_median_delay_seconds", delay_s, "Round trip above the topology's"
    phases = {
        phase: turn_phase_counters[f"turn_first_text_{phase}_ns"] / 1e9
        for phase in ("lookup", "admission", "engine", "ballot_wait")
    }
    yield "stickymoe_first_token_seconds_total", LabeledValues("phase", phases), "At the home"
    turn_count = turn_phase_counters["turn_first_text_count"]
    yield "stickymoe_first_tokens_total", turn_count, "Turns homed here that sent a first token"
    for kind, classes in PASS_CLASSES.items():
        sums = {
            part: sum(node.pass_counters[f"pass_{name}_{part}"] for name in classes)
            for part in PART_NAMES
        }
        parts_s = {
            part.removesuffix("_ns"): sums[part] / 1e9 for part in PART_NAMES[:REMOTE_LAYERS]
        }
        parts = LabeledValues("part", parts_s)
        yield (
            f"stickymoe_{kind}_pass_seconds_total",
            parts,
            "Time in queues, links and kernels",
        )
        yield f"stickymoe_{kind}_passes_total", sums["count"], "Passes through all layers"


def _define_peer_metrics(node: NodeDiagnostics) -> Iterator[Definition]:
    for name, field, help_text in (
        ("round_trip", "round_trip_s", "The fastest recent ping"),
        ("configured_round_trip", "configured_s", "The topology's rtt_ms"),
        ("expert_latency", "expert_latency_s", "Moving mean of the last expert calls"),
    ):
        values = {peer: getattr(item, field) for peer, item in node.peer_latencies.items()}
        known_values = {peer: value for peer, value in values.items() if value is not None}
        yield f"stickymoe_peer_{name}_seconds", LabeledValues("peer", known_values), help_text
    unreachable = LabeledValues("peer", dict.fromkeys(node.unreachable_nodes, 1))
    yield "stickymoe_peer_unreachable", unreachable, "1 for each peer that is considered down"


def _define_node_metrics(node: NodeSnapshot) -> Iterator[Definition]:
    load, statistics = node.load, node.statistics
    running_count = max(0, load.running_count - node.waiting_count)
    yield "vllm:num_requests_running", running_count, "Admitted turns with a scheduled prompt"
    yield "vllm:num_requests_waiting", node.waiting_count, "Other admitted turns"
    yield "vllm:prompt_tokens_total", node.prompt_tokens, "Context tokens, cached ones included"
    yield "vllm:generation_tokens_total", statistics["decode_tokens"], "Sampled tokens"
    yield "vllm:spec_decode_num_draft_tokens_total", statistics["drafted_tokens"], "Drafted tokens"
    yield "vllm:spec_decode_num_accepted_tokens_total", statistics["accepted_tokens"], "Accepted"
    yield "stickymoe_prefill_tokens_total", statistics["prefill_tokens"], "Computed prompt tokens"
    yield "stickymoe_worker_busy_seconds_total", statistics["busy_ns"] / 1e9, "Worker time awake"
    yield "stickymoe_utilization_ratio", load.utilization, "Recent busy fraction of the cores"
    yield "stickymoe_prefill_backlog_seconds", load.prefill_backlog_s, "Admitted prefill work"
    yield "stickymoe_node_state", LabeledValues("state", {node.state: 1}), "The current state"
    yield "stickymoe_unreachable_nodes", node.unreachable_node_count, "Peers considered down"
    yield "stickymoe_active_dialogues", node.active_dialogues, "Recently used dialogues homed here"
    routes = LabeledValues("event", dict(node.turn_counts))
    yield "stickymoe_routing_events_total", routes, "Results of routing turns to their homes"


def _define_expert_metrics(statistics: dict[str, int]) -> Iterator[Definition]:
    for name, field, help_text in (
        ("calls", "expert_calls", "Expert calls of the turns homed here"),
        ("remote_calls", "remote_expert_calls", "Expert calls sent to another site"),
        ("served_calls", "served_expert_calls", "Expert calls received from other sites"),
        ("remote_waits", "remote_waits", "Layers in which a decode pass waited for another site"),
        ("hedged_requests", "hedged_requests", "Late requests repeated at another replica"),
        ("timed_out_requests", "timed_out_requests", "Requests without a response in time"),
        ("refused_requests", "refused_requests", "Requests that a peer refused"),
        ("sent_frames", "sent_frames", "Frames sent on expert connections"),
        ("sent_bytes", "sent_bytes", "Bytes of the frames sent on expert connections"),
    ):
        yield f"stickymoe_expert_{name}_total", statistics[field], help_text


def _define_cache_metrics(node: NodeSnapshot) -> Iterator[Definition]:
    cache = node.kv_cache
    leased_fraction = cache.leased_bytes / cache.memory_bytes
    yield "vllm:kv_cache_usage_perc", leased_fraction, "KV memory of running turns, from 0 to 1"
    yield "vllm:prefix_cache_queries_total", node.prompt_tokens, "Context tokens looked up"
    yield "vllm:prefix_cache_hits_total", node.cached_tokens, "Context tokens found cached"
    used = LabeledValues("tier", {"memory": cache.memory_used_bytes, "disk": cache.disk_used_bytes})
    yield "stickymoe_kv_used_bytes", used, "KV of running turns and idle dialogues"
    capacity = LabeledValues("tier", {"memory": cache.memory_bytes, "disk": cache.disk_bytes})
    yield "stickymoe_kv_capacity_bytes", capacity, "Configured KV space"
    yield "stickymoe_kv_caches", cache.cache_count, "Dialogues with cached KV"
    yield "stickymoe_kv_discarded_tokens_total", cache.discarded_tokens, "KV lost to eviction"
    spilled = LabeledValues("operation", {"write": cache.written_bytes, "load": cache.loaded_bytes})
    yield "stickymoe_kv_spill_bytes_total", spilled, "KV moved to and from disk"
    failed = LabeledValues("operation", {"write": cache.failed_writes, "load": cache.failed_loads})
    yield "stickymoe_kv_spill_failures_total", failed, "Failed or damaged spills"


def _define_log_metrics(node: NodeSnapshot) -> Iterator[Definition]:
    log = node.turn_log
    yield "stickymoe_log_catching_up_shards", log.catching_up_shards, "Shards not yet voting"
    yield "stickymoe_log_shard_map_version", log.shard_map_version, "Version of the shard map"
    yield "stickymoe_log_file_bytes", log.file_bytes, "Size of the log file, without its WAL"
    yield "stickymoe_log_disk_free_bytes", log.disk_free_bytes, "Free space outside the reserve"
    yield "stickymoe_log_disk_full", log.is_full, "1 if new turns are refused for lack of space"
    yield "stickymoe_log_write_failing", log.write_error is not None, "1 if the disk fails writes"
    yield "stickymoe_log_fenced", log.is_fenced, "1 if another process has taken this node's name"
    needs_recovery = log.needs_recovery or log.is_frozen
    yield "stickymoe_log_needs_recovery", needs_recovery, "1 if it waits for `stickymoe recover`"
    yield "stickymoe_log_erasure_pending", log.has_residue, "1 if a file may hold deleted text"
    yield "stickymoe_log_batches_total", log.batch_count, "Transactions of the replica"
    yield "stickymoe_log_batch_seconds_total", log.batch_time_s, "Transaction time, with fsync"
    yield "stickymoe_expired_dialogues_total", node.expired_dialogues, "Deletions by retention"


def _define_placement_metrics(node: NodeSnapshot) -> Iterator[Definition]:
    prefix, forecast = "stickymoe_placement", node.forecast
    yield f"{prefix}_experts", node.expert_count, "Layer-expert pairs held"
    yield f"{prefix}_expert_loads_total", node.expert_load_count, "Experts loaded"
    yield f"{prefix}_has_coverage", forecast is not None, "1 if every expert is reachable"
    if forecast is not None:
        yield f"{prefix}_meets_slo", forecast.meets_slo, "1 if the forecast is within the SLO"
        yield f"{prefix}_token_gap_seconds", forecast.token_gap_s, "Forecast token gap"
        yield f"{prefix}_prefill_seconds", forecast.prefill_s, "Forecast time of a prefill chunk"
