"""Serves the peers' requests to the local replica."""

import asyncio
from contextlib import suppress
from typing import Any

from msgspec.structs import replace

from stickymoe.errors import UnavailableError
from stickymoe.transport.rpc.methods import OutcomeCallback
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.abstentions import Abstentions
from stickymoe.turn_log.address_checker import AddressChecker
from stickymoe.turn_log.core.messages import (
    ExchangeMarks,
    Fetch,
    FindProcess,
    ListHeads,
    Register,
    Request,
    Vote,
    VoteRequest,
)
from stickymoe.turn_log.job_queue import JobKind
from stickymoe.turn_log.node_environment import METHODS, VOTE_TYPES, NodeEnvironment
from stickymoe.turn_log.replica_worker import ReplicaWorker
from stickymoe.turn_log.synchronizer import Synchronizer


class RequestServer:
    def __init__(
        self,
        transport: Transport,
        environment: NodeEnvironment,
        worker: ReplicaWorker,
        synchronizer: Synchronizer,
        abstentions: Abstentions,
    ) -> None:
        self._environment = environment
        self._worker = worker
        self._synchronizer = synchronizer
        self._abstentions = abstentions
        self._addresses = AddressChecker(transport, worker)
        for request_type, method in METHODS.items():
            if request_type in VOTE_TYPES:
                transport.register_callback(method, self._handle_vote_request)
            else:
                transport.register(method, self.handle_request)

    def _handle_vote_request(
        self, _peer: str, request: VoteRequest, respond: OutcomeCallback[Vote]
    ) -> None:
        if self._worker.status.incarnation:
            self._environment.submit_local_request(request, respond)
        else:
            respond(
                UnavailableError(f"node {self._environment.name} is still opening its turn log")
            )

    async def handle_request(self, peer: str, request: Request[Any]) -> Any:
        """A large call has no timeout, and no stall is detected while the log opens."""
        with suppress(TimeoutError):
            async with asyncio.timeout(
                None if self._worker.status.incarnation else self._environment.timeouts.call_s
            ):
                return await self._call_local_replica(peer, request)
        raise UnavailableError(f"node {self._environment.name} is still opening its turn log")

    async def _call_local_replica(self, peer: str, request: Request[Any]) -> Any:
        if isinstance(request, FindProcess):
            return await self._addresses.is_at_address(request.node, request.incarnation, False)
        if not isinstance(request, Register):
            return await self._run_peer_request(peer, request)
        self._synchronizer.handle_registration(peer, request.incarnation)
        # Only a request with a token can raise a fence.
        if request.fence_token is None or await self._addresses.is_at_address(
            request.node, request.incarnation, may_reuse_connection=True
        ):
            return await self._run_peer_request(peer, request)
        response = await self._run_peer_request(peer, replace(request, generations={}))
        return replace(response, is_replaced=True)

    async def _run_peer_request(self, peer: str, request: Request[Any]) -> Any:
        """A peer's catch-up precedes the votes, which are late anyway if they have a backlog."""
        is_sync_step = isinstance(request, ExchangeMarks | Register | ListHeads | Fetch)
        if is_sync_step and self._abstentions.get_shard_mask(peer):
            return await self._worker.run_job(
                lambda replica: replica.handle_request(request), JobKind.URGENT
            )
        return await self._environment.call(self._environment.name, request)
