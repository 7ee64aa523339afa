"""Reports a log with another `cluster_id`, which a cluster draws when it starts on empty disks.

Replicas refuse a peer with another id. So a log from before an earlier start on empty disks cannot
mix its turns, tombstones and fences with the present ones.
"""

import asyncio
import contextlib
import logging
from collections import defaultdict

from stickymoe.errors import ServiceError, UsageError
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.service import TurnLog

logger = logging.getLogger(__name__)

CHECK_INTERVAL_S = 5.0
CALL_TIMEOUT_S = 10.0
GET_CLUSTER_ID: Method[None, int] = Method("turn_log.get_cluster_id", type(None), int)


class ClusterIdChecker:
    """Reports why a node cannot catch up. Safety does not depend on it."""

    def __init__(self, transport: Transport, turn_log: TurnLog) -> None:
        self._transport = transport
        self._turn_log = turn_log
        transport.register(GET_CLUSTER_ID, self._serve_cluster_id)

    async def check_until_confirmed(self) -> None:
        """Return once another site has this node's id. Raises UsageError if two share another."""
        config = self._transport.config
        peers = [node for node in config.nodes if node.name != config.name]
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S)
            peer_ids = await asyncio.gather(*(self._fetch_cluster_id(peer.name) for peer in peers))
            sites_by_id = defaultdict[int, set[str]](set)
            for peer, peer_id in zip(peers, peer_ids, strict=True):
                if peer_id and peer.site != config.address.site:
                    sites_by_id[peer_id].add(peer.site)
            if not (own_id := self._turn_log.shard_map.cluster_id):
                names = [
                    peer.name
                    for peer, peer_id in zip(peers, peer_ids, strict=True)
                    if peer_id is None
                ]
                logger.warning(
                    "no shard map yet: a cluster with empty disks starts once every node runs; "
                    "kept files need `stickymoe upgrade` if original, and `stickymoe recover`",
                    extra={
                        "unreachable_nodes": names,
                        "kept_files": self._turn_log.get_statistics().kept_files,
                    },
                )
            elif own_id in sites_by_id:
                return
            elif any(len(sites) > 1 for sites in sites_by_id.values()):
                raise UsageError(
                    f"the turn log in {config.data_dir} has cluster_id={own_id:x}, unlike those "
                    "of the other sites: the logs began at different starts on empty disks. To "
                    "keep the other sites' dialogues, start this node with an empty data "
                    "directory. To return to this log, stop and restore every node"
                )

    async def _fetch_cluster_id(self, peer: str) -> int | None:
        with contextlib.suppress(ServiceError):
            return await self._transport.call(peer, GET_CLUSTER_ID, None, CALL_TIMEOUT_S)
        return None

    async def _serve_cluster_id(self, _peer: str, _request: None) -> int:
        return self._turn_log.shard_map.cluster_id
