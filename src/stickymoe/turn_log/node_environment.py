"""The protocol's effects on a real node: RPC, the replica's thread, the clock and randomness."""

import asyncio
import random
import time
from collections.abc import Callable, Iterable, Mapping
from contextlib import AbstractAsyncContextManager, suppress
from typing import Any, TypeGuard, cast

from stickymoe.errors import BusyError, ServiceError, UnavailableError
from stickymoe.tasks import TaskSet
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.core.environment import ArgumentsT, ResultT
from stickymoe.turn_log.core.messages import (
    RESPONSE_TYPES,
    Accept,
    ExchangeMaps,
    Fetch,
    GetReport,
    ListHeads,
    ListShard,
    Prepare,
    Purge,
    Read,
    ReadEntries,
    Register,
    ReplicaReport,
    Request,
    ResponseT,
    VoteRequest,
)
from stickymoe.turn_log.core.ranges import READ_PAGE_BYTES
from stickymoe.turn_log.core.records import Ballot, BallotFactory, count_payload_bytes
from stickymoe.turn_log.core.replica import Replica
from stickymoe.turn_log.core.shard_map import UNKNOWN_SHARD_MAP, ShardMap
from stickymoe.turn_log.read_queue import ReadQueue
from stickymoe.turn_log.replica_worker import ReplicaWorker, create_incarnation
from stickymoe.turn_log.transfer_limiter import TransferLimiter

CALL_TIMEOUT_S = 3.0
# A larger accept is a transfer, which has no fixed timeout.
SMALL_ACCEPT_BYTES = 16 << 10
BACKOFF_UNIT_S = 0.002
CONGESTED_CALL_DELAY_S = 0.5
_LARGE_REQUEST_TYPES = (Fetch, ListHeads, ListShard, ExchangeMaps, GetReport, Register)

METHODS: dict[type[Request[Any]], Method[Any, Any]] = {
    request_type: Method(
        f"turn_log.{request_type.__name__}",
        request_type,
        response_type,
        is_bulk=request_type in (Fetch, ReadEntries),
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
        self._remembered_map = UNKNOWN_SHARD_MAP
        self._remembering_incarnation = 0
        self.tasks = TaskSet()
        self.reads = ReadQueue()
        self.full_queue_times_s: dict[str, float] = {}
        """When each replica last refused a request because of its load, by `time.monotonic`."""
        self.transfers = TransferLimiter()

    @property
    def shard_map(self) -> ShardMap:
        status, remembered_map = self._worker.status, self._remembered_map
        is_newer = remembered_map.version > status.shard_map.version
        # A quarantine or a recovery ends the history to which the remembered map belongs.
        is_valid = status.incarnation == self._remembering_incarnation
        return remembered_map if is_newer and is_valid else status.shard_map

    def remember_shard_map(self, shard_map: ShardMap) -> None:
        if shard_map.version > self.shard_map.version:
            self._remembered_map = shard_map
            self._remembering_incarnation = self._worker.status.incarnation

    def limit_large_reads(self, key: str) -> AbstractAsyncContextManager[None]:
        return self.transfers.limit_large_reads(key)

    def estimate_page_time(self, node: str) -> float:
        if node == self.name:
            return 0.0
        link = self._transport.get_link_state(self._transport.config.get_node(node).site)
        return (link.rtt_ns + READ_PAGE_BYTES * link.ns_per_byte) / 1e9

    def read_clock_us(self) -> int:
        return time.time_ns() // 1000

    def create_ballot(self, minimum_round: int) -> Ballot:
        # The clock lets a first prepare outbid an unknown earlier ballot. Skew costs one retry.
        return self._ballots.create_ballot(max(minimum_round, self.read_clock_us()))

    async def back_off(self, attempt: int) -> None:
        await asyncio.sleep(random.uniform(0, BACKOFF_UNIT_S * 2**attempt))

    async def run_on_replica(
        self, function: Callable[[Replica, *ArgumentsT], ResultT], *arguments: *ArgumentsT
    ) -> ResultT:
        return await self._worker.run_job(lambda replica: function(replica, *arguments))

    async def call(self, node: str, request: Request[ResponseT]) -> ResponseT:
        if _is_transfer(request):
            async with self.transfers.limit_calls(node, request.key, isinstance(request, Accept)):
                return cast(ResponseT, await self._send_request(node, request, is_large=True))
        return await self._send_request(node, request, isinstance(request, _LARGE_REQUEST_TYPES))

    async def _send_request(
        self, node: str, request: Request[ResponseT], is_large: bool
    ) -> ResponseT:
        """The time of a large call depends on link and disk, so it fails only if `node` does."""
        method: Method[Any, ResponseT] = METHODS[type(request)]
        try:
            if node == self.name:
                return await self._run_local_request(request)
            if is_large:
                return await self._transport.call_stream(node, method, request, lambda _item: None)
            return await self._transport.call(node, method, request, CALL_TIMEOUT_S)
        except BusyError as error:
            self.full_queue_times_s[node] = time.monotonic()
            raise UnavailableError(error.message) from None
        except UnavailableError:
            raise
        except ServiceError as error:
            raise UnavailableError(f"node {node} refused {method.name}: {error.message}") from None

    async def _run_local_request(self, request: Request[ResponseT]) -> ResponseT:
        """A replica that can run no job still reports its disk's failure, but no shard."""
        try:
            return await self._worker.run_request(
                lambda replica: replica.handle_request(request), isinstance(request, Purge)
            )
        except UnavailableError:
            status = self._worker.status
            if not isinstance(request, GetReport) or status.write_error is None:
                raise
            report = ReplicaReport(
                self.name,
                status.incarnation,
                UNKNOWN_SHARD_MAP.version,  # No planner uses a report of another version.
                shards={},
                missing_sources=[],
                is_erased=False,
                write_error=status.write_error,
            )
            return cast(ResponseT, report)

    async def broadcast(
        self,
        requests: Mapping[str, Request[ResponseT]],
        is_sufficient: Callable[[list[ResponseT]], bool],
    ) -> list[ResponseT]:
        """A congested node gets a vote request only if the others are insufficient or late.

        No caller waits for the slowest replica, so nothing else would bound its backlog.
        """
        responses: list[ResponseT] = []
        nodes: dict[asyncio.Task[None], str] = {}
        calls: set[asyncio.Task[None]] = set()

        async def collect_response(node: str) -> None:
            with suppress(UnavailableError):
                responses.append(await self.call(node, requests[node]))

        async def call_nodes(names: Iterable[str]) -> None:
            nonlocal calls
            new_calls = {self.tasks.spawn_task(collect_response(node)): node for node in names}
            nodes.update(new_calls)
            calls.update(new_calls)
            while calls and not is_sufficient(responses):
                if self._is_futile([requests[nodes[call]] for call in calls], responses):
                    break
                _, calls = await asyncio.wait(calls, return_when=asyncio.FIRST_COMPLETED)

        deferred_nodes = [
            node
            for node, request in requests.items()
            if isinstance(request, Read | Prepare | Accept) and self._transport.is_congested(node)
        ]
        try:
            if deferred_nodes:
                with suppress(TimeoutError):
                    async with asyncio.timeout(CONGESTED_CALL_DELAY_S):
                        await call_nodes(node for node in requests if node not in deferred_nodes)
            if not (deferred_nodes and is_sufficient(responses)):
                await call_nodes(deferred_nodes or requests)
        finally:
            for call in calls:
                if _is_transfer(requests[nodes[call]]):  # Repair finishes it with one copy.
                    call.get_loop().call_later(CALL_TIMEOUT_S, call.cancel)
        return list(responses)

    def _is_futile(self, pending: list[Request[Any]], responses: list[Any]) -> bool:
        """A small call is awaited even without a possible quorum: it may find a newer map."""
        if not all(map(_is_transfer, pending)):
            return False
        vote_count = sum(vote.generation is not None for vote in responses)
        return vote_count + len(pending) <= self.shard_map.replica_count // 2


def _is_transfer(request: Request[Any]) -> TypeGuard[VoteRequest]:
    return isinstance(request, ReadEntries) or (
        isinstance(request, Accept) and count_payload_bytes(request.entries) > SMALL_ACCEPT_BYTES
    )
