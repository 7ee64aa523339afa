"""Creates the shard map of a cluster whose sites have changed and whose disks are all empty."""

import asyncio
import contextlib

from stickymoe.errors import ServiceError
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.core.messages import ExchangeMaps
from stickymoe.turn_log.core.shard_map import UNKNOWN_SHARD_MAP, ShardMap
from stickymoe.turn_log.core.shard_planner import create_shard_map
from stickymoe.turn_log.node_environment import METHODS
from stickymoe.turn_log.service import TurnLog, _get_locations

POLL_INTERVAL_S = 1.0
CALL_TIMEOUT_S = 10.0


async def create_missing_shard_map(transport: Transport, turn_log: TurnLog) -> None:
    """Install version 0 once every configured node has answered that it has no map.

    A node that does not answer may hold the cluster's data. Only the first node creates the map,
    because its `cluster_id` depends on the creator's list of nodes.
    """
    config = transport.config
    names = sorted(node.name for node in config.nodes)

    async def exchange_maps(node: str, shard_map: ShardMap) -> ShardMap | None:
        response: ShardMap | None = None
        with contextlib.suppress(ServiceError):
            request = ExchangeMaps(shard_map)
            response = await transport.call(node, METHODS[ExchangeMaps], request, CALL_TIMEOUT_S)
        return response

    while config.name == names[0] and not turn_log.shard_map.shards:
        for name in names:
            if await exchange_maps(name, UNKNOWN_SHARD_MAP) != UNKNOWN_SHARD_MAP:
                break
        else:
            shard_map = create_shard_map(_get_locations(config))
            await asyncio.gather(*(exchange_maps(name, shard_map) for name in names))
        await asyncio.sleep(POLL_INTERVAL_S)
