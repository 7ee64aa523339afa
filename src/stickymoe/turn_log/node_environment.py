"""The protocol's effects on a real node: RPC, the replica's thread, the clock and randomness."""

import asyncio
import random
import time
from collections.abc import Callable, Iterable, Mapping
from contextlib import AbstractAsyncContextManager
from functools import partial
from operator import methodcaller
from typing import Any, TypeGuard, cast

from stickymoe.errors import BusyError, ServiceError, UnavailableError
from stickymoe.lru import LruCache
from stickymoe.tasks import TaskSet
from stickymoe.transport.membership.service import Membership
from stickymoe.transport.rpc.methods import Method, OutcomeCallback
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.broadcast import Broadcast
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
    Vote,
    VoteRequest,
)
from stickymoe.turn_log.core.ranges import READ_PAGE_BYTES
from stickymoe.turn_log.core.records import (
    TOMBSTONE,
    Ballot,
    BallotFactory,
    Entry,
    count_payload_bytes,
)
from stickymoe.turn_log.core.replica import Replica
from stickymoe.turn_log.core.shard_map import UNKNOWN_SHARD_MAP, ShardMap
from stickymoe.turn_log.disk_thread import resolve_future
from stickymoe.turn_log.job_queue import JobKind
from stickymoe.turn_log.read_queue import ReadQueue
from stickymoe.turn_log.replica_worker import ReplicaWorker, create_incarnation
from stickymoe.turn_log.spare_accepts import SpareAccepts
from stickymoe.turn_log.transfer_limiter import TransferLimiter

# A larger accept is a transfer, which has no fixed timeout.
SMALL_ACCEPT_BYTES = 16 << 10
MAX_REFUSED_PROPOSALS = 4096
BACKOFF_UNIT_S = 0.002
_LARGE_REQUEST_TYPES = (Fetch, ListHeads, ListShard, ExchangeMaps, GetReport, Register)
_JOB_KINDS: dict[type[Request[Any]], JobKind] = {Purge: JobKind.URGENT, Accept: JobKind.ADMITTED}
VOTE_TYPES = (Read, Prepare, Accept, Purge)
"""The requests whose responses are small. They are served without a task."""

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

    def __init__(
        self, name: str, transport: Transport, membership: Membership, worker: ReplicaWorker
    ) -> None:
        self.name = name
        self.timeouts = transport.timeouts.log
        self._transport = transport
        self._membership = membership
        self._worker = worker
        self._ballots = BallotFactory(create_incarnation())
        self._remembered_map = UNKNOWN_SHARD_MAP
        self._remembering_incarnation = 0
        self.tasks = TaskSet()
        self.get_timeout_allowance_s = transport.get_timeout_allowance_s
        self.reads = ReadQueue(self.timeouts)
        self.full_queue_times_s: dict[str, float] = {}
        """When each replica last refused a request because of its load, by `time.monotonic`."""
        self._refusal_counts = LruCache[int](MAX_REFUSED_PROPOSALS)
        self.transfers = TransferLimiter(self.timeouts)
        self._spare_accepts = SpareAccepts(transport, worker)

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
                return await self.run_local_request(request)
            if is_large:
                return await self._transport.call_stream(node, method, request, lambda _item: None)
            return await self._transport.call(node, method, request, self.timeouts.call_s)
        except ServiceError as error:
            raise self._convert_error(node, request, error) from None

    def _convert_error(
        self, node: str, request: Request[Any], error: ServiceError
    ) -> UnavailableError:
        if isinstance(error, BusyError):
            self.full_queue_times_s[node] = time.monotonic()
            if isinstance(request, Accept):
                name = _name_proposal(request.key, request.entries[-1])
                self._refusal_counts.put(name, (self._refusal_counts.get(name) or 0) + 1)
            return UnavailableError(error.message)
        if isinstance(error, UnavailableError):
            return error
        method = METHODS[type(request)]
        return UnavailableError(f"node {node} refused {method.name}: {error.message}")

    def take_refusal_count(self, key: str, entry: Entry) -> int:
        """Return how many accepts of `entry` full queues have refused since the last call."""
        refusal_count = self._refusal_counts.get(name := _name_proposal(key, entry)) or 0
        self._refusal_counts.discard(name)
        return refusal_count

    def start_vote(
        self, node: str, request: VoteRequest, on_outcome: OutcomeCallback[Vote]
    ) -> None:
        """Like `call`, without a task, for one of VOTE_TYPES that is no transfer."""
        method = METHODS[type(request)]

        def finish_call(outcome: Vote | Exception) -> None:
            if isinstance(outcome, ServiceError):
                outcome = self._convert_error(node, request, outcome)
            elif isinstance(outcome, Exception):
                context = {"message": f"{method.name} failed", "exception": outcome}
                asyncio.get_running_loop().call_exception_handler(context)
            on_outcome(outcome)

        if node == self.name:
            self.submit_local_request(request, finish_call)
        else:
            self._transport.start_call(node, method, request, self.timeouts.call_s, finish_call)

    def submit_local_request(
        self, request: Request[ResponseT], on_outcome: OutcomeCallback[ResponseT]
    ) -> None:
        if type(request) is Read and (vote := self._worker.find_cached_vote(request)):
            on_outcome(cast(ResponseT, vote))
        else:
            kind = _JOB_KINDS.get(type(request), JobKind.REQUEST)
            self._worker.submit_job(methodcaller("handle_request", request), kind, on_outcome)

    async def run_local_request(self, request: Request[ResponseT]) -> ResponseT:
        """A replica that can run no job still reports its disk's failure, but no shard."""
        future: asyncio.Future[ResponseT] = asyncio.get_running_loop().create_future()
        self.submit_local_request(request, partial(resolve_future, future))
        try:
            return await future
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
        transfer_nodes = {node for node, request in requests.items() if _is_transfer(request)}
        first_nodes, deferred_nodes, delay_s = self._plan_calls(requests, bool(transfer_nodes))

        def is_finished(responses: list[Any], pending_nodes: Iterable[str]) -> bool:
            """A small call is awaited even without a possible quorum: it may find a newer map."""
            if is_sufficient(responses):
                return True
            if not transfer_nodes or not transfer_nodes >= (nodes := set(pending_nodes)):
                return False
            vote_count = sum(vote.generation is not None for vote in responses)
            return vote_count + len(nodes) < self._get_quorum_size()

        transfers: list[asyncio.Task[Any]] = []

        def start_call(node: str, on_outcome: OutcomeCallback[Any]) -> None:
            if isinstance(request := requests[node], VOTE_TYPES) and node not in transfer_nodes:
                return self.start_vote(node, request, on_outcome)
            task = self.tasks.spawn_task(self._try_call(node, request))
            task.add_done_callback(lambda _: on_outcome(_get_outcome(task)))
            if node in transfer_nodes:
                transfers.append(task)

        calls = Broadcast[ResponseT](start_call, is_finished)
        try:
            return await calls.collect_responses(first_nodes, deferred_nodes, delay_s)
        finally:
            for task in transfers:  # Repair finishes it with one copy.
                task.get_loop().call_later(self.timeouts.call_s, task.cancel)
            for node in calls.deferred_nodes:
                is_spare = node not in transfer_nodes and not self._transport.is_congested(node)
                if isinstance(request := requests[node], Accept) and is_spare:
                    self._spare_accepts.queue_accept(node, request)

    async def _try_call(
        self, node: str, request: Request[ResponseT]
    ) -> ResponseT | UnavailableError:
        try:
            return await self.call(node, request)
        except UnavailableError as error:
            return error

    def _plan_calls(
        self, requests: Mapping[str, Request[Any]], has_transfers: bool
    ) -> tuple[list[str], list[str], float]:
        """Return the nodes to call at once, and the others with their delay.

        No caller waits for the slowest replica, so only deferral bounds a congested one's backlog.
        Otherwise a read or a small turn goes to the nearest quorum. A prepare goes to every node,
        since the first token waits for its fastest fsyncs, and it sets the home hint.
        """
        request = next(iter(requests.values()), None)
        if not isinstance(request, Read | Prepare | Accept):
            return list(requests), [], 0.0
        congested = [node for node in requests if self._transport.is_congested(node)]
        size = self._get_quorum_size()
        is_turn = isinstance(request, Accept) and request.entries[-1].payload != TOMBSTONE
        needs_only_quorum = isinstance(request, Read) or (is_turn and not has_transfers)
        if needs_only_quorum and not congested and len(requests) > size:
            distances = sorted((self.get_distance(node), node) for node in requests)
            nodes, (_, rtt_s) = [node for _, node in distances], distances[size - 1][0]
            margin_s = (
                self.timeouts.read_hedge_margin_s
                if isinstance(request, Read)
                else self.timeouts.accept_hedge_margin_s
            )
            return nodes[:size], nodes[size:], self.compute_hedge_delay_s(rtt_s, margin_s)
        nodes = [node for node in requests if node not in congested]
        return nodes, congested, self.timeouts.congested_call_delay_s

    def compute_hedge_delay_s(self, rtt_s: float, margin_s: float) -> float:
        """More calls cannot make up for this node's own event loop, and only add to its delay."""
        return rtt_s + margin_s + self._transport.loop_delay.delay_s

    def _get_quorum_size(self) -> int:
        return self.shard_map.replica_count // 2 + 1

    def get_distance(self, node: str) -> tuple[bool, float]:
        """Return whether `node` is dead or slow, and otherwise its round-trip time."""
        if not self._membership.is_available(node):
            return True, 0.0
        return False, self._membership.get_rtt_s(node)


def _name_proposal(key: str, entry: Entry) -> str:
    return key + entry.digest.hex()


def _get_outcome(task: asyncio.Task[ResponseT]) -> ResponseT | Exception:
    if task.cancelled() or task.exception() is not None:
        return UnavailableError("the call has no outcome")
    return task.result()


def _is_transfer(request: Request[Any]) -> TypeGuard[VoteRequest]:
    return isinstance(request, ReadEntries) or (
        isinstance(request, Accept) and count_payload_bytes(request.entries) > SMALL_ACCEPT_BYTES
    )
