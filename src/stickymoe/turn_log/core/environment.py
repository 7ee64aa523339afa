"""The effects that the protocol's coroutines await. A node and the simulation each provide them."""

from collections.abc import Callable, Mapping
from contextlib import AbstractAsyncContextManager
from typing import Protocol, TypeVar, TypeVarTuple

from stickymoe.turn_log.core.messages import Request, ResponseT
from stickymoe.turn_log.core.records import Ballot
from stickymoe.turn_log.core.replica import Replica
from stickymoe.turn_log.core.shard_map import ShardMap

ResultT = TypeVar("ResultT")
ArgumentsT = TypeVarTuple("ArgumentsT")


class JobRunner(Protocol):
    async def __call__(
        self, function: Callable[[Replica, *ArgumentsT], ResultT], *arguments: *ArgumentsT
    ) -> ResultT: ...


class Environment(Protocol):
    name: str

    @property
    def shard_map(self) -> ShardMap:
        """The local replica's map, or a newer one from `remember_shard_map`."""

    def remember_shard_map(self, shard_map: ShardMap) -> None:
        """Let proposers use a decided map even if the local disk cannot store it."""

    def limit_large_reads(self, key: str) -> AbstractAsyncContextManager[None]:
        """Bound the number of large logs that are being read. Entering may raise BusyError."""

    def estimate_page_time(self, node: str) -> float:
        """Return the expected seconds for one full page of entries from `node`."""

    def read_clock_us(self) -> int:
        """Return the Unix time. No saved turn depends on it within one history."""

    def create_ballot(self, minimum_round: int) -> Ballot:
        """Return a ballot that no proposer has used."""

    async def back_off(self, attempt: int) -> None:
        """Sleep for a random time that grows with `attempt`."""

    async def run_on_replica(
        self, function: Callable[[Replica, *ArgumentsT], ResultT], *arguments: *ArgumentsT
    ) -> ResultT:
        """Call `function` on the local replica, and return once its writes are durable."""

    async def call(self, node: str, request: Request[ResponseT]) -> ResponseT:
        """Raises UnavailableError if `node` fails or does not answer within a timeout."""

    async def broadcast(
        self,
        requests: Mapping[str, Request[ResponseT]],
        is_sufficient: Callable[[list[ResponseT]], bool],
    ) -> list[ResponseT]:
        """Call the nodes in parallel until the responses suffice or every call has ended.

        Failed calls are omitted. Unfinished calls continue in the background.
        """
