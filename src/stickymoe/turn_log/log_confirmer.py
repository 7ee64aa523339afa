"""Keeps a log that names no cluster closed until another site shows that it is this cluster's.

Each process draws random incarnations, which its ballots and fences leave in several logs, and each
turn contains a timestamp. So logs that share either have a common origin. If a log shares none with
any peer, each of its saved turns has been superseded there, and it is no better than an empty one.
"""

import asyncio
import enum
import itertools
import logging
from collections.abc import Collection
from contextlib import suppress

from stickymoe.errors import ServiceError, UnavailableError
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.core.records import Record
from stickymoe.turn_log.log_file import LogFile
from stickymoe.turn_log.log_identity import LogSummary, UnconfirmedLogError
from stickymoe.turn_log.node_environment import CALL_TIMEOUT_S
from stickymoe.turn_log.replica_worker import ReplicaWorker

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 0.25
POLLS_PER_WARNING = 20


class LogState(enum.IntEnum):
    UNCONFIRMED = enum.auto()
    CONFIRMED = enum.auto()
    """The log named no cluster when its process started."""
    BOUND = enum.auto()


class Comparison(Record, frozen=True):
    site: str
    state: LogState
    has_data: bool
    has_common_origin: bool


COMPARE_ORIGINS = Method("turn_log.compare_origins", LogSummary, Comparison)


class LogConfirmer:
    def __init__(self, transport: Transport, worker: ReplicaWorker, log_file: LogFile) -> None:
        self._transport = transport
        self._worker = worker
        self._log_file = log_file
        self._initial_summary: LogSummary | None = None
        transport.register(COMPARE_ORIGINS, self._compare_origins)

    async def open_log(self) -> None:
        """Wait for peers if the log names no cluster. Raises UnavailableError and UsageError."""
        try:
            await self._read_summary()
        except UnavailableError:
            if (summary := self._log_file.unconfirmed_summary) is None:
                raise
            self._initial_summary = summary
            await self._wait_for_decision(summary)
            await self._read_summary()

    async def _wait_for_decision(self, summary: LogSummary) -> None:
        config, log_file = self._transport.config, self._log_file
        # One mistake can give all nodes of a site the logs of another cluster.
        peers = [node.name for node in config.nodes if node.site != config.address.site]
        for poll_count in itertools.count(1):
            responses = await asyncio.gather(*(self._call_peer(peer, summary) for peer in peers))
            comparisons = [response for response in responses if response is not None]
            if log_file.has_acceptance_file() or _is_confirmed(comparisons):
                return log_file.confirm_file()
            if None not in responses and not any(item.has_common_origin for item in comparisons):
                sites_with_data = {item.site for item in comparisons if item.has_data}
                if not sites_with_data:
                    return log_file.confirm_file()
                if len(sites_with_data) > 1:
                    self._initial_summary = None
                    return await asyncio.to_thread(log_file.reject_file)
            if poll_count % POLLS_PER_WARNING == 0:
                unreachable = itertools.compress(peers, (item is None for item in responses))
                fields = {
                    "reason": str(UnconfirmedLogError(log_file.path)),
                    "unreachable_nodes": list(unreachable),
                }
                logger.warning("turn log waits for confirmation", extra=fields)
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _call_peer(self, peer: str, summary: LogSummary) -> Comparison | None:
        with suppress(ServiceError):
            return await self._transport.call(peer, COMPARE_ORIGINS, summary, CALL_TIMEOUT_S)
        return None

    async def _compare_origins(self, _peer: str, other: LogSummary) -> Comparison:
        state, summary = LogState.UNCONFIRMED, self._log_file.unconfirmed_summary
        if summary is None:
            state = LogState.CONFIRMED if self._initial_summary else LogState.BOUND
            summary = await self._read_summary(other.first_digests)
        # The first syncs replace fences, which a peer that starts later may still have.
        known_ids = summary.origin_ids | (self._initial_summary or summary).origin_ids
        site = self._transport.config.address.site
        common_turns = summary.first_digests.items() & other.first_digests.items()
        has_common_origin = bool(common_turns or known_ids & other.origin_ids)
        return Comparison(site, state, summary.has_data, has_common_origin)

    async def _read_summary(self, keys: Collection[str] = ()) -> LogSummary:
        return await self._worker.run_job(lambda _replica: self._worker.store.create_summary(keys))


def _is_confirmed(comparisons: list[Comparison]) -> bool:
    """Unconfirmed logs confirm each other only while no bound log has data that they could harm."""
    has_bound_data = any(item.state is LogState.BOUND and item.has_data for item in comparisons)
    return any(
        item.has_common_origin and not (has_bound_data and item.state is LogState.UNCONFIRMED)
        for item in comparisons
    )
