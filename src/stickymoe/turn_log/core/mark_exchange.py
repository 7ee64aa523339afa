"""Exchanges marks and shard maps. Two nodes compare their marks before anything else."""

from collections.abc import Collection

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.environment import Environment
from stickymoe.turn_log.core.messages import ExchangeMaps
from stickymoe.turn_log.core.replica import Replica
from stickymoe.turn_log.core.shard_map import UNKNOWN_SHARD_MAP


async def exchange_marks(environment: Environment, nodes: Collection[str]) -> list[str]:
    """Return the nodes that answered."""
    time_us = environment.read_clock_us()
    requests = await environment.run_on_replica(Replica.create_mark_requests, nodes, time_us)
    reports = await environment.broadcast(requests, lambda _: False)
    await environment.run_on_replica(Replica.merge_mark_reports, reports)
    return [report.node for report in reports]


async def exchange_marks_with(environment: Environment, node: str) -> None:
    """Raises the UnavailableError of a failed call."""
    time_us = environment.read_clock_us()
    requests = await environment.run_on_replica(Replica.create_mark_requests, [node], time_us)
    report = await environment.call(node, requests[node])
    await environment.run_on_replica(Replica.merge_mark_reports, [report])


async def survey_nodes(environment: Environment, nodes: Collection[str]) -> None:
    """Let a replica that has just started use its file, unless one of `nodes` outdates it."""
    monitor = await environment.run_on_replica(lambda replica: replica.monitor)
    if not monitor.is_surveyed:
        await exchange_marks(environment, nodes)
        await environment.run_on_replica(Replica.finish_survey, monitor)


async def exchange_maps(environment: Environment, node: str) -> None:
    """Leave this node and `node` with the newer of their shard maps."""
    try:
        await environment.run_on_replica(lambda _replica: None)
    except UnavailableError:  # The proposers of a node with a stalled disk still need the map.
        environment.remember_shard_map(
            await environment.call(node, ExchangeMaps(UNKNOWN_SHARD_MAP))
        )
        raise
    if node != environment.name:
        await exchange_marks_with(environment, node)
    own_map = await environment.run_on_replica(Replica.export_shard_map)
    shard_map = await environment.call(node, ExchangeMaps(own_map))
    environment.remember_shard_map(shard_map)
    await environment.run_on_replica(Replica.install_shard_map, shard_map)
