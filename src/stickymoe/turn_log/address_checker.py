"""Tells which process answers at a node's address.

Generations order processes by their registration, which a partition can delay without limit. A
wrong result here stops a replica, as a crash would, so no saved turn depends on it.
"""

from stickymoe.errors import ServiceError, UnavailableError
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.replica_worker import ReplicaWorker

GET_INCARNATION: Method[None, int] = Method("turn_log.get_incarnation", type(None), int)


class AddressChecker:
    def __init__(self, transport: Transport, worker: ReplicaWorker) -> None:
        self._transport = transport
        self._worker = worker
        transport.register(GET_INCARNATION, self._serve_incarnation)

    async def is_at_address(self, node: str, incarnation: int, may_reuse_connection: bool) -> bool:
        """An open connection may lead to a former address. Raises UnavailableError for silence."""
        transport = self._transport
        arguments = node, GET_INCARNATION, None, transport.timeouts.log.address_check_s
        try:
            if may_reuse_connection and await transport.call(*arguments) == incarnation:
                return True
            return await transport.call_on_new_connection(*arguments) == incarnation
        except ServiceError as error:
            raise UnavailableError(
                f"a registration needs an answer from the address of node {node}: {error.message}"
            ) from None

    async def _serve_incarnation(self, _peer: str, _request: None) -> int:
        return self._worker.status.incarnation
