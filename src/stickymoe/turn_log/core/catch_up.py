"""Copies what a peer has and the local replica lacks. Catch-up and repair are the same pass."""

from contextlib import suppress

from xxhash import xxh3_64_intdigest

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core import ranges
from stickymoe.turn_log.core.environment import Environment
from stickymoe.turn_log.core.messages import (
    ExchangeMaps,
    Fetch,
    HeadPage,
    ListHeads,
    Register,
    Registration,
)
from stickymoe.turn_log.core.replica import Replica, SyncSession

SHARDS_PER_REQUEST = 32
MAX_REGISTER_ATTEMPTS = 4


async def exchange_maps(environment: Environment, node: str) -> None:
    """Leave this node and `node` with the newer of their shard maps."""
    shard_map = await environment.call(node, ExchangeMaps(environment.shard_map))
    await environment.run_on_replica(Replica.install_shard_map, shard_map)


async def sync_from_peer(environment: Environment, peer: str) -> None:
    """Merge every shard shared with `peer`. Equal replicas need one round trip.

    Raises UnavailableError if interrupted; what was merged is not transferred again.
    """
    session, registration = await _register_at_peer(environment, peer)
    with suppress(UnavailableError):  # Damage in the peer's copy must not block catch-up.
        await _copy_suffixes(environment, session, [(key, 0) for key in session.damaged_keys])
    shards = [
        shard
        for shard, digest in registration.shard_digests.items()
        if digest != session.shard_digests.get(shard)
    ]
    # A different order per peer keeps parallel passes from fetching one shard twice.
    shards.sort(key=lambda shard: xxh3_64_intdigest(peer.encode(), seed=shard))
    for offset in range(0, len(shards), SHARDS_PER_REQUEST):
        await _copy_shards(environment, session, shards[offset : offset + SHARDS_PER_REQUEST])
    await environment.run_on_replica(Replica.finish_sync, session)


async def _register_at_peer(
    environment: Environment, peer: str
) -> tuple[SyncSession, Registration]:
    """Return once both replicas have the same map and know each other's incarnation."""
    previous = None
    for _ in range(MAX_REGISTER_ATTEMPTS):
        session = await environment.run_on_replica(Replica.begin_sync, peer)
        request = Register(environment.name, session.cluster_id, session.incarnation, previous)
        response = await environment.call(peer, request)
        previous = response.registered
        peer_incarnation = await environment.run_on_replica(
            Replica.register_incarnation, peer, response.incarnation, session.peer_incarnation
        )
        if response.map_version != session.map_version:
            await exchange_maps(environment, peer)
        elif (previous, peer_incarnation) == (session.incarnation, response.incarnation):
            return session, response
    raise UnavailableError(f"registration at peer={peer} failed {MAX_REGISTER_ATTEMPTS} times")


async def _copy_shards(environment: Environment, session: SyncSession, shards: list[int]) -> None:
    after_key = None
    while True:
        digests = await environment.run_on_replica(_copy_bucket_digests, shards)
        request = ListHeads(session.map_version, digests, after_key)
        page = await environment.call(session.peer, request)
        positions = await environment.run_on_replica(_find_missing_positions, page)
        await _copy_suffixes(environment, session, positions)
        if page.is_last:
            return
        after_key, _ = page.heads[-1]


async def _copy_suffixes(
    environment: Environment, session: SyncSession, positions: list[tuple[str, int]]
) -> None:
    while positions:
        suffixes = await environment.call(session.peer, Fetch(session.map_version, positions))
        await environment.run_on_replica(Replica.merge_suffixes, session, suffixes)
        positions = positions[len(suffixes) :]


def _copy_bucket_digests(replica: Replica, shards: list[int]) -> dict[int, dict[int, int]]:
    return {shard: dict(replica.store.digests.buckets[shard]) for shard in shards}


def _find_missing_positions(replica: Replica, page: HeadPage) -> list[tuple[str, int]]:
    return ranges.find_missing_positions(replica.store, page)
