"""Copies what a peer has and this replica lacks. Catch-up, seals and repair are the same pass."""

from collections.abc import Iterable
from contextlib import suppress

from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core import divergence
from stickymoe.turn_log.core.environment import Environment, JobRunner
from stickymoe.turn_log.core.mark_exchange import exchange_maps, exchange_marks, exchange_marks_with
from stickymoe.turn_log.core.messages import (
    Fetch,
    FindProcess,
    HeadPage,
    ListHeads,
    LogSuffix,
    Registration,
    SyncScope,
)
from stickymoe.turn_log.core.missing_keys import MissingKeys
from stickymoe.turn_log.core.records import merge_heads
from stickymoe.turn_log.core.replica import Replica, SyncSession
from stickymoe.turn_log.core.shard_map import get_bucket
from stickymoe.turn_log.core.store import DiskFullError

SHARDS_PER_REQUEST = 32
MAX_REGISTER_ATTEMPTS = 5
# Bounds the memory of a replica whose disk has been full for long.
MAX_MISSING_HEADS_PER_SHARD = 512


async def sync_from_peer(
    environment: Environment, peer: str, run_merge: JobRunner | None = None
) -> None:
    """Merge every shard shared with `peer`. Equal replicas need two round trips.

    `run_merge` replaces `environment.run_on_replica` for each page, and may delay it.
    Raises UnavailableError if interrupted; what was merged is not transferred again.
    """
    if incarnation := await environment.run_on_replica(_get_fenced_incarnation):
        is_at_address = False
        with suppress(UnavailableError):  # The pass must still apply deletions.
            is_at_address = await environment.call(peer, FindProcess(environment.name, incarnation))
        await environment.run_on_replica(Replica.record_route, peer, is_at_address)
    await exchange_marks_with(environment, peer)
    session, registration = await _register_at_peer(environment, peer)
    run_merge = run_merge or environment.run_on_replica
    await _SyncPass(environment, session, registration, run_merge).merge_shards()


def _get_fenced_incarnation(replica: Replica) -> int | None:
    return replica.incarnation if replica.is_fenced else None


async def _register_at_peer(
    environment: Environment, peer: str
) -> tuple[SyncSession, Registration]:
    """Return once both replicas have the same map, and `peer` has accepted any generations sent."""
    has_other_fences = False
    for _ in range(MAX_REGISTER_ATTEMPTS):
        session = await environment.run_on_replica(Replica.begin_sync, peer, has_other_fences)
        response = await environment.call(peer, session.request)
        if response.required_token is not None:
            request = replace(session.request, fence_token=response.required_token)
            response = await environment.call(peer, request)
        if response.is_replaced:
            await environment.run_on_replica(Replica.mark_fenced, session)
        elif response.required_token is not None:
            continue
        elif response.map_version != session.shard_map.version:
            await exchange_maps(environment, peer)
        elif response.reports:
            await environment.run_on_replica(Replica.merge_fences, session, response.reports)
            if all(
                response.reports[shard].fences.get(environment.name, generation) <= generation
                for shard, generation in session.request.generations.items()
            ):
                return session, response
        elif response.has_other_fences and not has_other_fences:
            has_other_fences = True
        else:
            return session, response
    raise UnavailableError(f"registration at peer={peer} failed {MAX_REGISTER_ATTEMPTS} times")


class _SyncPass:
    def __init__(
        self,
        environment: Environment,
        session: SyncSession,
        registration: Registration,
        run_merge: JobRunner,
    ) -> None:
        self._run_merge = run_merge
        self._environment = environment
        self._session = session
        self._registration = registration
        self._disk_full_reason: str | None = None

    async def merge_shards(self) -> None:
        session, peer_digests = self._session, self._registration.shard_digests
        skipped_shards = await self._environment.run_on_replica(
            Replica.select_skipped_shards, session.peer, self._registration.unverified_shards
        )
        with suppress(UnavailableError):  # Damage in the peer's copy must not block catch-up.
            await self._copy_suffixes([(key, 0) for key in session.damaged_keys])
        shards = [shard for shard, _ in peer_digests.items() - session.shard_digests.items()]
        shards = [shard for shard in shards if shard not in skipped_shards]
        equal_shards = self._registration.reports.keys() - shards - skipped_shards
        await self._finish_shards({shard: MissingKeys() for shard in equal_shards})
        damaged_shards = self._registration.damaged_shards.intersection(shards)
        shards = [shard for shard in shards if shard not in damaged_shards]
        # A different order per peer keeps parallel passes from fetching one shard twice.
        shards.sort(key=lambda shard: xxh3_64_intdigest(session.peer.encode(), seed=shard))
        for offset in range(0, len(shards), SHARDS_PER_REQUEST):
            await self._copy_shards(shards[offset : offset + SHARDS_PER_REQUEST])
        for shard in sorted(damaged_shards):  # Last, because each may end the pass.
            await self._copy_shards([shard])
        if self._disk_full_reason is not None:
            raise DiskFullError(self._disk_full_reason)

    async def _finish_shards(self, missing_heads: dict[int, MissingKeys]) -> None:
        reports = self._registration.reports
        if merged := {shard: reports[shard] for shard in missing_heads if shard in reports}:
            unmarked_sources = await self._environment.run_on_replica(
                Replica.finish_sync, self._session, merged, missing_heads
            )
            if unmarked_sources:
                await exchange_marks(self._environment, unmarked_sources)

    def _create_scope(self, shards: Iterable[int]) -> SyncScope:
        return SyncScope(self._registration.incarnation, self._session.shard_map.get_epochs(shards))

    async def _copy_shards(self, shards: list[int]) -> None:
        """On a full disk the pass continues without entries, so that it applies every deletion."""
        environment, session = self._environment, self._session
        missing_heads: dict[int, MissingKeys] = {shard: MissingKeys() for shard in shards}
        scope = self._create_scope(shards)
        after_key: str | None = None
        while True:
            request = await environment.run_on_replica(_create_listing, scope, after_key)
            page = await environment.call(session.peer, request)
            positions = await self._run_merge(_merge_heads, session, page)
            try:
                if self._disk_full_reason is None:
                    await self._copy_suffixes(positions)
            except DiskFullError as error:
                self._disk_full_reason = error.message
            if self._disk_full_reason is not None:
                _add_missing_heads(session, missing_heads, page, positions)
            if page.is_last:
                return await self._finish_shards(missing_heads)
            after_key, _ = page.heads[-1]

    async def _copy_suffixes(self, positions: list[tuple[str, int]]) -> None:
        environment, session = self._environment, self._session
        scope = self._create_scope(session.shard_map.get_shard(key) for key, _ in positions)
        while positions:
            suffixes = await environment.call(session.peer, Fetch(scope, positions))
            await self._run_merge(Replica.merge_suffixes, session, suffixes)
            positions = positions[len(suffixes) :]


def _add_missing_heads(
    session: SyncSession,
    missing_heads: dict[int, MissingKeys],
    page: HeadPage,
    positions: list[tuple[str, int]],
) -> None:
    peer_heads, get_shard = dict(page.heads), session.shard_map.get_shard
    for key, _ in positions:
        missing_heads[get_shard(key)].add_key(key, peer_heads[key], MAX_MISSING_HEADS_PER_SHARD)


def _create_listing(replica: Replica, scope: SyncScope, after_key: str | None) -> ListHeads:
    """Add the ranges of the bucket in which the last page ended, since it may be large."""
    digests = replica.store.digests
    bucket_digests = {shard: dict(digests.buckets[shard]) for shard in scope.epochs}
    ranges = [] if after_key is None else replica.store.list_ranges(get_bucket(after_key))
    return ListHeads(scope, bucket_digests, after_key, frozenset(item.digest for item in ranges))


def _merge_heads(replica: Replica, session: SyncSession, page: HeadPage) -> list[tuple[str, int]]:
    """Merge the heads that need no entries, and return the (key, start index) pairs of the rest."""
    positions = []
    for key, peer_head in page.heads:
        head = replica.store.get_head(key)
        divergence.check_shorter_log(replica.store, key, head, peer_head)
        if (merged := merge_heads(head, peer_head)) == head:
            continue
        if merged.is_purged or merged.digest == head.digest:
            with suppress(DiskFullError):  # A full disk stores no new key.
                replica.merge_suffixes(session, [LogSuffix(key, merged, head.decided_length, [])])
                continue
        positions.append((key, head.decided_length))
    return positions
