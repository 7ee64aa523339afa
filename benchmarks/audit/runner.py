"""Runs an audit from the cluster's start to the report."""

import asyncio
import contextlib
import math
import random
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import msgspec

from benchmarks.audit.bursts import BURST_ACTIONS, BurstRound
from benchmarks.audit.checker import check_dialogue, group_by_dialogue
from benchmarks.audit.clients import OUTSIDER_TENANT, DialogueClient
from benchmarks.audit.conversation_checker import check_conversations, convert_user_deletions
from benchmarks.audit.conversation_pairs import PAIR_ACTIONS, ConversationPairRound
from benchmarks.audit.coverage import (
    count_log_messages,
    count_responses,
    count_unexpected_slow_nodes,
    sample_nodes,
)
from benchmarks.audit.deletions import DELETION_ACTION, DeletionRound
from benchmarks.audit.disks import check_all_disks, list_completions
from benchmarks.audit.full_disks import FILL_ACTION, FullDiskRound, mount_data_directories
from benchmarks.audit.injector import FaultInjector
from benchmarks.audit.kernel_caches import KERNEL_DAMAGE_ACTION, KernelCacheRound
from benchmarks.audit.load import generate_load
from benchmarks.audit.log_repairs import DAMAGE_ACTION, LogRepairRound
from benchmarks.audit.nodes import check_node_logs, check_nodes_are_idle
from benchmarks.audit.openai_checker import convert_posts
from benchmarks.audit.partial_partitions import HOME_PARTITION_ACTION, PartialPartitionRound
from benchmarks.audit.proxy import LinkProxy, run_link_proxy
from benchmarks.audit.purge import check_purge
from benchmarks.audit.rebalances import REBALANCE_ACTIONS, RebalanceRound
from benchmarks.audit.record import Fault, Finding, Operation, write_json_lines
from benchmarks.audit.recorder import Recorder, open_recorder
from benchmarks.audit.replacements import REPLACEMENT_ACTION, ReplacementRound
from benchmarks.audit.replies import check_replies
from benchmarks.audit.restarts import RESTART_ACTIONS, RestartRound
from benchmarks.audit.rounds import RoundRunner
from benchmarks.audit.shared_histories import SHARED_HISTORY_ACTIONS, SharedHistoryRound
from benchmarks.audit.shedding import SHEDDING_FAULTS, SheddingRound
from benchmarks.audit.slow_sites import SlowSiteRound
from benchmarks.audit.stalled_disks import STALL_ACTION, StalledDiskRound
from benchmarks.audit.tenants import check_tenant_isolation
from benchmarks.audit.throttling import DUTY_CYCLES_S
from stickymoe.bench.concurrency import run_bounded
from stickymoe.client import NodeClient, create_session
from stickymoe.cluster.keys import KeyEditor
from stickymoe.cluster.local import open_local_cluster
from stickymoe.config.cluster_file import ClusterFile
from stickymoe.config.topology import Topology
from stickymoe.errors import UnauthorizedError
from stickymoe.model.registry import load_model
from tests.support.cluster import RunningCluster
from tests.support.configs import count_ports
from tests.support.ports import lease_ports

ROUND_TIMEOUT_S = 600.0
READ_CONCURRENCY = 32
ADDED_TENANTS = ("second", "third", OUTSIDER_TENANT)
LONG_MESSAGE_BYTES = 1000
ROUND_TYPES = {
    **dict.fromkeys(RESTART_ACTIONS, RestartRound),
    **dict.fromkeys(REBALANCE_ACTIONS, RebalanceRound),
    DAMAGE_ACTION: LogRepairRound,
    DELETION_ACTION: DeletionRound,
    FILL_ACTION: FullDiskRound,
    KERNEL_DAMAGE_ACTION: KernelCacheRound,
    **dict.fromkeys(PAIR_ACTIONS, ConversationPairRound),
    REPLACEMENT_ACTION: ReplacementRound,
    **dict.fromkeys(SHARED_HISTORY_ACTIONS, SharedHistoryRound),
    **dict.fromkeys(BURST_ACTIONS, BurstRound),
    HOME_PARTITION_ACTION: PartialPartitionRound,
    STALL_ACTION: StalledDiskRound,
}


@dataclass(frozen=True)
class AuditOptions:
    output_directory: Path
    seed: int
    client_count: int
    think_s: float
    min_turn_count: int = 0
    long_client_count: int = 0
    time_limit_s: float = math.inf
    cpu_ids: Collection[int] = ()
    """The CPUs that are divided among the nodes. With too few, no node is pinned."""
    mounts_disks: bool = False
    """Puts each data directory on a tmpfs. The process needs a mount namespace of its own."""


class Report(msgspec.Struct):
    """`faults_in_phase` counts the faults whose probe turn was in the planned phase.

    `coverage` counts the uses of mechanisms that depend on load and timing.
    """

    seed: int
    completed_turns: int
    dialogues: int
    turns_by_tenant: dict[str, int]
    turns_with_long_message: int
    turns_with_idempotency_key: int
    max_prompt_tokens: int
    outcomes: dict[str, int]
    faults: dict[str, int]
    faults_in_phase: int
    coverage: dict[str, int]
    findings: list[Finding]


async def audit_local_cluster(
    topology: Topology, rounds: Iterable[Sequence[Fault]], options: AuditOptions
) -> Report:
    """Start a cluster under `output_directory`, and run `rounds` under load."""
    rng = random.Random(options.seed)
    root = options.output_directory / "cluster"
    with run_proxied_cluster(topology, root, options.cpu_ids, options.mounts_disks) as (
        cluster,
        proxy,
    ):
        async with open_recorder(cluster.local.description) as recorder:
            recorder.api_keys |= await _add_tenants(cluster)
            injector = FaultInjector(cluster, proxy, recorder.operations, rng)
            with _save_record(recorder, injector.faults, options):
                async with (
                    sample_nodes(cluster, topology, injector.findings) as coverage,
                    _generate_load(recorder, rng, options),
                ):
                    run_round = partial(_run_round, topology, injector, recorder, rng, coverage)
                    await _run_rounds(run_round, rounds, recorder, options.time_limit_s)
                    while len(recorder.completed_turns) < options.min_turn_count:
                        await asyncio.sleep(0.1)
                findings = injector.findings + await check_nodes_are_idle(cluster)
                findings += await check_purge(cluster.nodes, recorder.operations, "after the load")
                # The final reads must come from the disks, not from a home's memory.
                await injector.revert_fault(Fault("cluster_restart", "all", "", (*cluster.sites,)))
                await cluster.wait_until_caught_up()
                await read_all_dialogues(recorder, rng)
                findings += await check_purge(
                    cluster.nodes, recorder.operations, "after the last restart"
                )
        cluster.kill(*cluster.sites)
        operations, _ = convert_posts(convert_user_deletions(recorder.operations))
        completions = list_completions(operations)
        disks = {site: injector.read_disk(site, completions) for site in cluster.sites}
        findings += check_all_disks(
            disks, operations, injector.corrupted_sites, injector.rebalance_end_s
        )
        findings += check_node_logs(cluster, injector.faults)
        coverage.update(count_log_messages(cluster))
        coverage["nodes that became slow without a slowdown"] = count_unexpected_slow_nodes(
            cluster, injector.faults
        )
    return _create_report(recorder, injector.faults, findings, coverage, options)


async def audit_running_cluster(
    cluster: ClusterFile, duration_s: float, options: AuditOptions
) -> Report:
    """Run the clients and check their record. The operator applies the faults."""
    rng = random.Random(options.seed)
    async with open_recorder(cluster) as recorder:
        with _save_record(recorder, [], options):
            async with _generate_load(recorder, rng, options):
                await asyncio.sleep(duration_s)
            await read_all_dialogues(recorder, rng)
    return _create_report(recorder, [], [], Counter(), options)


@contextlib.contextmanager
def run_proxied_cluster(
    topology: Topology, root: Path, cpu_ids: Collection[int] = (), mounts_disks: bool = False
) -> Iterator[tuple[RunningCluster, LinkProxy]]:
    with (
        lease_ports(count_ports(topology)) as base_port,
        open_local_cluster(topology, root, base_port, cpu_ids) as local_cluster,
        run_link_proxy(local_cluster.directory.list_config_files()) as proxy,
    ):
        if mounts_disks:
            mount_data_directories(topology, local_cluster.nodes.values())
        local_cluster.prepare_model()
        local_cluster.start_cluster()
        yield RunningCluster(local_cluster), proxy


async def _add_tenants(cluster: RunningCluster) -> dict[str, str]:
    """Return the keys of the new tenants once every node accepts them."""
    editor = KeyEditor(cluster.local.directory)
    api_keys = {tenant: editor.add_tenant_key(tenant) for tenant in ADDED_TENANTS}
    editor.save_keys()
    async with asyncio.timeout(ROUND_TIMEOUT_S), create_session() as session:
        clients = [
            NodeClient(session, node.url, api_keys[ADDED_TENANTS[0]]) for node in cluster.nodes
        ]
        while clients:
            try:
                await clients[-1].request_json("GET", "/v1/models", object)
                clients.pop()
            except UnauthorizedError:
                await asyncio.sleep(0.1)
    return api_keys


def _generate_load(
    recorder: Recorder, rng: random.Random, options: AuditOptions
) -> contextlib.AbstractAsyncContextManager[None]:
    return generate_load(
        recorder, rng, options.client_count, options.think_s, options.long_client_count
    )


@contextlib.contextmanager
def _save_record(recorder: Recorder, faults: list[Fault], options: AuditOptions) -> Iterator[None]:
    options.output_directory.mkdir(parents=True, exist_ok=True)
    try:
        yield
    finally:
        write_json_lines(options.output_directory / "operations.jsonl", recorder.operations)
        write_json_lines(options.output_directory / "faults.jsonl", faults)


async def _run_round(
    topology: Topology,
    injector: FaultInjector,
    recorder: Recorder,
    rng: random.Random,
    coverage: Counter[str],
    faults: Sequence[Fault],
) -> None:
    if (faults[0].action, faults[0].role, faults[0].phase) in SHEDDING_FAULTS:
        await SheddingRound(injector, recorder, rng, coverage).run_faults(faults)
    elif faults[0].action in ROUND_TYPES:
        await ROUND_TYPES[faults[0].action](injector, recorder, rng, coverage).run_faults(faults)
    elif faults[0].action in DUTY_CYCLES_S:
        await SlowSiteRound(topology, injector, recorder, rng, coverage).run_faults(faults)
    else:
        await RoundRunner(topology, injector, recorder, rng).run_round(faults)
    cluster = injector.cluster
    exits = cluster.local.collect_exits(cluster.local.nodes)
    injector.findings += [Finding("crashed", "cluster", detail) for detail in exits]
    await cluster.wait_until_caught_up()


async def _run_rounds(
    run_round: Callable[[Sequence[Fault]], Awaitable[None]],
    rounds: Iterable[Sequence[Fault]],
    recorder: Recorder,
    time_limit_s: float,
) -> None:
    start_s = time.monotonic()
    for faults in rounds:
        if time.monotonic() - start_s > time_limit_s:
            return
        async with asyncio.timeout(ROUND_TIMEOUT_S):
            await run_round(faults)
        names = ", ".join(f"{fault.action} {fault.role} in {fault.phase}" for fault in faults)
        elapsed_s, turn_count = time.monotonic() - start_s, len(recorder.completed_turns)
        print(f"{elapsed_s:4.0f} s {turn_count:6} turns  {names}", flush=True)


async def read_all_dialogues(recorder: Recorder, rng: random.Random) -> None:
    async def read_dialogue(key: tuple[str, str]) -> None:
        await DialogueClient(recorder, rng, *key).read_dialogue()

    keys = {
        (item.tenant, dialogue_id)
        for item in recorder.operations
        for dialogue_id in (item.dialogue_id, *item.listed_ids)
        if dialogue_id
    }
    await run_bounded(read_dialogue, sorted(keys), READ_CONCURRENCY)


def check_record(recorder: Recorder) -> list[Finding]:
    """Call after `read_all_dialogues`."""
    model_name, max_context_tokens = recorder.cluster.model, recorder.max_context_tokens
    return recorder.findings + check_operations(recorder.operations, model_name, max_context_tokens)


def check_operations(
    operations: Sequence[Operation],
    model_name: str,
    max_context_tokens: int,
) -> list[Finding]:
    operations = convert_user_deletions(operations)
    converted, findings = convert_posts(operations)
    findings += check_tenant_isolation(operations)
    findings += check_conversations(operations, load_model(model_name).tokenizer.encode_text)
    dialogues = list(group_by_dialogue(converted).values())
    for dialogue in dialogues:
        findings += check_dialogue(dialogue, max_context_tokens)
    return findings + check_replies(model_name, dialogues)


def _create_report(
    recorder: Recorder,
    faults: list[Fault],
    findings: list[Finding],
    coverage: Counter[str],
    options: AuditOptions,
) -> Report:
    outcomes = Counter(f"{item.method} {item.outcome}" for item in recorder.operations)
    turns = {
        (item.dialogue_key, item.index): item for item in recorder.operations if item.event
    }.values()
    return Report(
        seed=options.seed,
        completed_turns=len(recorder.completed_turns),
        dialogues=len({item.dialogue_key for item in turns}),
        turns_by_tenant=dict(Counter(item.tenant for item in turns)),
        turns_with_long_message=sum(
            len(item.request.message.encode()) >= LONG_MESSAGE_BYTES for item in turns
        ),
        turns_with_idempotency_key=sum(bool(item.idempotency_key) for item in turns),
        max_prompt_tokens=max((item.event.usage.prompt_tokens for item in turns), default=0),
        outcomes=dict(sorted(outcomes.items())),
        faults=dict(Counter(fault.action for fault in faults)),
        faults_in_phase=sum(fault.phase == fault.observed_phase for fault in faults),
        coverage=dict(sorted((coverage + count_responses(recorder.operations, faults)).items())),
        findings=findings + check_record(recorder),
    )
