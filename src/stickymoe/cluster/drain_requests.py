"""Starts or cancels the drain of several nodes."""

import asyncio
from collections.abc import Collection

from stickymoe.client import ConnectionFailedError, NodeClient, create_session
from stickymoe.config.cluster_file import ClusterNode
from stickymoe.errors import RetryableError, ServiceError, UsageError
from stickymoe.schema import DrainStatus

MIN_TIMEOUT_S, MAX_TIMEOUT_S = 5.0, 30.0


async def request_drain(
    nodes: Collection[ClusterNode], admin_key: str, is_draining: bool, timeout_s: float = 0.0
) -> tuple[DrainStatus, dict[str, str]]:
    """Return the sum of the answers, and the error of each node that gave none.

    Raises UsageError if a node refuses the request, but only after all have received it.
    """
    body = {"draining": is_draining}
    timeout_s = min(max(timeout_s, MIN_TIMEOUT_S), MAX_TIMEOUT_S)
    statuses: list[DrainStatus] = []
    errors: dict[str, Exception] = {}

    async def send_request(node: ClusterNode) -> None:
        client = NodeClient(session, node.url, admin_key, timeout_s)
        try:
            statuses.append(await client.request_json("PUT", "/admin/drain", DrainStatus, body))
        except (ConnectionFailedError, ServiceError) as error:
            errors[node.name] = error

    async with create_session() as session:
        await asyncio.gather(*map(send_request, nodes))
    for name, error in errors.items():
        if not isinstance(error, ConnectionFailedError | RetryableError):
            raise UsageError(f"cannot change the drain state of {name}: {error}")
    total = DrainStatus(
        draining=is_draining,
        remaining_dialogues=sum(status.remaining_dialogues for status in statuses),
        moved_dialogues=sum(status.moved_dialogues for status in statuses),
    )
    return total, {name: str(errors[name]) for name in sorted(errors)}
