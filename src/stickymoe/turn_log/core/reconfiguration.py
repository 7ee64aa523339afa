"""Changes the shard map of a live cluster.

Version `n + 1` of the map is the value of slot `n` of a reserved key in the log itself. So any
node can coordinate, concurrent coordinators agree, and an interrupted change can be resumed.
"""

from collections.abc import Collection, Mapping
from contextlib import suppress

import msgspec

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.catch_up import exchange_maps
from stickymoe.turn_log.core.environment import Environment
from stickymoe.turn_log.core.messages import GetProgress
from stickymoe.turn_log.core.proposer import Proposer
from stickymoe.turn_log.core.replica import Replica
from stickymoe.turn_log.core.shard_map import Location, ShardMap, decode_shard_map, encode_shard_map
from stickymoe.turn_log.core.shard_planner import plan_next_map

SHARD_MAP_KEY = "#shard-map"


class RebalanceStatus(msgspec.Struct, frozen=True):
    """`waiting_for` names the unreachable incoming nodes, and the sources still being read."""

    is_complete: bool
    map_version: int
    moving_shards: int
    waiting_for: list[str]


async def advance_shard_map(
    environment: Environment, targets: Mapping[str, Location], lost: Collection[str]
) -> RebalanceStatus:
    """Decide at most one new map version. Repeat the call until the status is complete."""
    # Taken before the read, which therefore returns this version or a later one.
    current = environment.shard_map
    proposer = Proposer(environment, SHARD_MAP_KEY)
    await proposer.read()
    if proposer.entries:
        current = await _install_last_map(environment, proposer)
    waiting_for = await _find_awaited_nodes(environment, current)
    # Planning takes milliseconds, too long for a node's event loop.
    planned = await environment.run_on_replica(
        lambda _: plan_next_map(current, targets, lost, is_caught_up=not waiting_for)
    )
    if planned is not None:
        await proposer.append(current.version, encode_shard_map(planned))
        current = await _install_last_map(environment, proposer)
    moving_count = current.count_moving_shards()
    is_complete = planned is None and moving_count == 0
    return RebalanceStatus(is_complete, current.version, moving_count, waiting_for)


async def _install_last_map(environment: Environment, proposer: Proposer) -> ShardMap:
    shard_map = decode_shard_map(proposer.entries[-1].payload)
    await environment.run_on_replica(Replica.install_shard_map, shard_map)
    return shard_map


async def _find_awaited_nodes(environment: Environment, shard_map: ShardMap) -> list[str]:
    """Return the incoming nodes that lack `shard_map`, and the sources that others still need."""
    incoming_nodes = sorted(
        {node for shard in shard_map.shards.values() for node in shard.incoming_nodes}
    )
    requests = dict.fromkeys(incoming_nodes, GetProgress())
    missing_sources = []
    for progress in await environment.broadcast(requests, lambda _: False):
        if progress.map_version == shard_map.version:
            incoming_nodes.remove(progress.node)
            missing_sources += progress.missing_sources
        else:
            with suppress(UnavailableError):
                await exchange_maps(environment, progress.node)
    return sorted({*incoming_nodes, *missing_sources})
