"""Changes the shard map of a live cluster.

The successor of each map is the value of one slot of a reserved key in the log itself. So any
node can coordinate, concurrent coordinators agree, and an interrupted change can be resumed.
"""

from collections.abc import Collection, Mapping
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from stickymoe.errors import UnavailableError, UsageError
from stickymoe.turn_log.core.environment import Environment
from stickymoe.turn_log.core.lost_nodes import (
    check_lost_nodes,
    find_awaited_lost_nodes,
    find_blocked_shards,
)
from stickymoe.turn_log.core.mark_exchange import exchange_maps, exchange_marks
from stickymoe.turn_log.core.messages import ExchangeMaps, GetReport, ReplicaReport
from stickymoe.turn_log.core.proposer import Proposer
from stickymoe.turn_log.core.replica import Replica
from stickymoe.turn_log.core.shard_map import Location, ShardMap, decode_shard_map, encode_shard_map
from stickymoe.turn_log.core.shard_planner import plan_next_map
from stickymoe.turn_log.core.shard_state import Role

# Longer than a read of the map whose every attempt times out.
REBALANCE_STEP_TIMEOUT_S = 45.0


class RebalanceGoal(NamedTuple):
    """`retiring` nodes must confirm that they erased their data. `lost` ones need not run."""

    targets: Mapping[str, Location]
    retiring: Collection[str] = ()
    lost: Collection[str] = ()
    is_healing: bool = False
    """The goal is not the operator's, so it applies only within the map's `target_nodes`."""


class RebalanceStatus(msgspec.Struct, frozen=True):
    """`waiting_for` names the unreachable nodes, and those that copy, are copied or erase."""

    is_complete: bool
    map_version: int
    moving_shards: int
    waiting_for: list[str]
    has_quorum: bool = True
    """Whether the coordinator could read the map's log."""
    unerased_nodes: dict[str, str] = msgspec.field(default_factory=dict)
    """The write error of each retiring node that cannot erase its data."""


async def advance_shard_map(environment: Environment, goal: RebalanceGoal) -> RebalanceStatus:
    """Decide at most one new map version. Repeat the call until the status is complete.

    Raises UsageError for a goal that is impossible, or that needs a recovery. Healing raises it
    only once the shards that have a quorum are done.
    """
    current, proposer = await read_shard_map(environment)
    if proposer is not None and len(proposer.entries) < current.log_index:
        raise UsageError(
            f"shard map {current.version} is missing from its log, whose replicas were all "
            "restored; continue from the present disks with `stickymoe recover`"
        )
    nodes = {*current.locations, *goal.retiring}
    responses = await collect_reports(environment, current, nodes, GetReport())
    # A lost node that turns out to work is copied before it is replaced, like any other.
    working_nodes = [report.node for report in responses if report.write_error is None]
    goal = goal._replace(lost=set(goal.lost).difference(working_nodes))
    blocked_shards = find_blocked_shards(current, goal.lost)
    if not goal.is_healing or current.get_shard(current.log_key) in blocked_shards:
        check_lost_nodes(current, goal.lost)
    target_nodes = current.target_nodes if goal.is_healing else tuple(sorted(goal.targets))
    targets = _select_targets(goal, target_nodes)
    reports = {report.node: report for report in responses if report.map_version == current.version}
    unerased_nodes = {
        report.node: report.write_error
        for report in responses
        if report.node in goal.retiring and report.write_error is not None
    }
    silent_nodes = nodes.difference(reports, unerased_nodes, goal.lost)
    waiting_for = {node for report in reports.values() for node in _list_awaited_nodes(report)}
    for shard, replicas in current.shards.items():
        waiting_for.update(find_awaited_lost_nodes(shard, replicas, goal.lost, reports))

    planned = None
    if proposer is not None:
        failed = {*goal.lost, *unerased_nodes}
        plan = partial(plan_next_map, current, targets, failed, reports, blocked_shards)
        # Planning takes milliseconds, too long for a node's event loop.
        planned = await environment.run_on_replica(lambda _: plan())
        if planned is None and target_nodes != current.target_nodes:
            planned = current.create_successor(
                current.version + 1, current.locations, current.shards
            )
        if planned is not None:
            planned = replace(planned, target_nodes=target_nodes)
            current = await decide_shard_map(environment, proposer, current, planned)
            await send_shard_map(environment, current, reports)
    moving_count = current.count_moving_shards()
    if proposer is not None and planned is None and current.find_moving_shards() <= blocked_shards:
        check_lost_nodes(current, goal.lost)
    is_settled = proposer is not None and planned is None and moving_count == 0
    if is_settled:
        erased_nodes = [node for node, report in reports.items() if report.is_erased]
        waiting_for |= set(goal.retiring).difference(erased_nodes, unerased_nodes, goal.lost)
    else:
        waiting_for |= silent_nodes
    is_complete = is_settled and not waiting_for
    return RebalanceStatus(
        is_complete,
        current.version,
        moving_count,
        sorted(waiting_for),
        proposer is not None,
        unerased_nodes,
    )


def _select_targets(goal: RebalanceGoal, target_nodes: Collection[str]) -> dict[str, Location]:
    return {node: location for node, location in goal.targets.items() if node in target_nodes}


def _list_awaited_nodes(report: ReplicaReport) -> list[str]:
    if all(shard.role is Role.VOTER or shard.is_ready for shard in report.shards.values()):
        return []
    return report.missing_sources or [report.node]


async def read_shard_map(environment: Environment) -> tuple[ShardMap, Proposer | None]:
    """Return the latest map and its log's proposer, or without a quorum only the local map."""
    with suppress(UnavailableError):
        while True:
            # Taken before the read, which therefore returns this version or a later one.
            current = environment.shard_map
            log_key = current.log_key
            proposer = Proposer(environment, log_key, needs_space=False)
            await proposer.read()
            if proposer.is_deleted:  # Every holder has a later map.
                break
            if proposer.entries and len(proposer.entries) >= current.log_index:
                current = await _install_last_map(environment, proposer)
            if current.shards and environment.shard_map.log_key == log_key:
                return current, proposer
    return environment.shard_map, None


async def decide_shard_map(
    environment: Environment, proposer: Proposer, current: ShardMap, planned: ShardMap
) -> ShardMap:
    await proposer.append(current.log_index, encode_shard_map(planned))
    if proposer.is_deleted:
        raise UnavailableError(f"shard map {current.version} was replaced long ago")
    return await _install_last_map(environment, proposer)


async def _install_last_map(environment: Environment, proposer: Proposer) -> ShardMap:
    shard_map = decode_shard_map(proposer.entries[-1].payload)
    await environment.run_on_replica(Replica.install_shard_map, shard_map)
    return shard_map


async def send_shard_map(
    environment: Environment, shard_map: ShardMap, nodes: Collection[str]
) -> None:
    await environment.broadcast(dict.fromkeys(nodes, ExchangeMaps(shard_map)), lambda _: False)


async def collect_reports(
    environment: Environment, current: ShardMap, nodes: Collection[str], request: GetReport
) -> list[ReplicaReport]:
    """Also exchanges maps where they differ, so that the next reports are on one version."""
    requests = dict.fromkeys(sorted(nodes), request)
    reports = await environment.broadcast(requests, lambda _: False)
    stale_nodes = [report.node for report in reports if report.map_version < current.version]
    if stale_nodes:  # `current` may be the local map, of a file that these nodes outdate.
        with suppress(UnavailableError):
            stale_nodes = await exchange_marks(environment, stale_nodes)
            await environment.run_on_replica(Replica.check_active)
            await send_shard_map(environment, current, stale_nodes)
    for report in reports:
        if report.map_version > environment.shard_map.version:
            await exchange_maps(environment, report.node)
    return reports
