"""The protocol's effects on a real node: RPC, the replica's thread, the clock and randomness."""

import asyncio
import random
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import Any

from stickymoe.errors import UnavailableError
from stickymoe.tasks import TaskSet
from stickymoe.transport.rpc import Method
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.core.environment import ArgumentsT, ResultT
from stickymoe.turn_log.core.messages import RESPONSE_TYPES, Fetch, Request, ResponseT
from stickymoe.turn_log.core.records import Ballot, BallotFactory
from stickymoe.turn_log.core.replica import Replica
from stickymoe.turn_log.core.shard_map import ShardMap
from stickymoe.turn_log.replica_worker import ReplicaWorker, create_incarnation

CALL_TIMEOUT_S = 3.0
BULK_CALL_TIMEOUT_S = 30.0
BACKOFF_UNIT_S = 0.002

METHODS: dict[type[Request[Any]], Method[Any, Any]] = {
    request_type: Method(
        f"turn_log.{request_type.__name__}",
        request_type,
        response_type,
        is_bulk=request_type is Fetch,
    )
    for request_type, response_type in RESPONSE_TYPES.items()
}


class NodeEnvironment:
    """Implements core.environment.Environment, and owns the log's background tasks."""

    def __init__(self, name: str, transport: Transport, worker: ReplicaWorker) -> None:
        self.name = name
        self._transport = transport
        self._worker = worker
        self._ballots = BallotFactory(create_incarnation())
        self.tasks = TaskSet()

    @property
    def shard_map(self) -> ShardMap:
        return self._worker.status.shard_map

    def create_ballot(self, minimum_round: int) -> Ballot:
        # The clock lets a first prepare outbid an unknown earlier ballot. Skew costs one retry.
        return self._ballots.create_ballot(max(minimum_round, time.time_ns() // 1000))

    async def back_off(self, attempt: int) -> None:
        await asyncio.sleep(random.uniform(0, BACKOFF_UNIT_S * 2**attempt))

    async def run_on_replica(
        self, function: Callable[[Replica, *ArgumentsT], ResultT], *arguments: *ArgumentsT
    ) -> ResultT:
        return await self._worker.run_job(lambda replica: function(replica, *arguments))

    async def call(self, node: str, request: Request[ResponseT]) -> ResponseT:
        if node == self.name:
            return await self._worker.run_job(lambda replica: replica.handle_request(request))
        method: Method[Any, ResponseT] = METHODS[type(request)]
        timeout_s = BULK_CALL_TIMEOUT_S if method.is_bulk else CALL_TIMEOUT_S
        return await self._transport.call(node, method, request, timeout_s)

    async def broadcast(
        self,
        requests: Mapping[str, Request[ResponseT]],
        is_sufficient: Callable[[list[ResponseT]], bool],
    ) -> list[ResponseT]:
        responses: list[ResponseT] = []

        async def collect_response(node: str) -> None:
            with suppress(UnavailableError):
                responses.append(await self.call(node, requests[node]))

        calls = {self.tasks.spawn_task(collect_response(node)) for node in requests}
        while calls and not is_sufficient(responses):
            _, calls = await asyncio.wait(calls, return_when=asyncio.FIRST_COMPLETED)
        return list(responses)
