"""Asks the nodes for their logs' space, so that healing does not fill one disk after another."""

import asyncio
from collections.abc import Collection, Mapping
from contextlib import suppress
from statistics import fmean

from stickymoe.errors import ServiceError
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.replica_worker import ReplicaWorker
from stickymoe.turn_log.statistics import DiskSpace

# A node gets shards only if it has room for this multiple of their bytes.
SPACE_MARGIN = 1.5

GET_DISK_SPACE: Method[None, DiskSpace] = Method("turn_log.get_disk_space", type(None), DiskSpace)


class DiskSpaceSurvey:
    def __init__(self, transport: Transport, worker: ReplicaWorker) -> None:
        self._transport = transport
        self._worker = worker
        transport.register(GET_DISK_SPACE, self._serve_space)

    async def _serve_space(self, _peer: str, _request: None) -> DiskSpace:
        return self._worker.disk_space

    async def fetch_spaces(self, nodes: Collection[str]) -> dict[str, DiskSpace]:
        """Omits the nodes that do not answer."""
        spaces = {self._transport.config.name: self._worker.disk_space}

        async def fetch_space(node: str) -> None:
            with suppress(ServiceError):
                spaces[node] = await self._transport.call(
                    node, GET_DISK_SPACE, None, self._transport.timeouts.log.call_s
                )

        await asyncio.gather(*(fetch_space(node) for node in nodes if node not in spaces))
        return spaces


def can_take_share(node: str, holders: Collection[str], spaces: Mapping[str, DiskSpace]) -> bool:
    """Return whether `node` has room for an even share of what `holders` store."""
    used_bytes = [spaces[holder].used_bytes for holder in holders if holder in spaces]
    if node not in spaces or not used_bytes:
        return False
    share_bytes = fmean(used_bytes) * len(holders) / (len(holders) + 1)
    return spaces[node].used_bytes + spaces[node].free_bytes >= SPACE_MARGIN * share_bytes


def can_absorb_nodes(
    full_nodes: Collection[str], others: Collection[str], spaces: Mapping[str, DiskSpace]
) -> bool:
    """Return whether each of `others` has room for its part of what `full_nodes` store."""
    free_bytes = [spaces[node].free_bytes for node in others if node in spaces]
    if not free_bytes or not spaces.keys() >= set(full_nodes):
        return False
    part_bytes = sum(spaces[node].used_bytes for node in full_nodes) / len(free_bytes)
    return min(free_bytes) >= SPACE_MARGIN * part_bytes
