"""Decides which keys of a quarantined file the shard's voters have made redundant."""

from contextlib import suppress

from stickymoe.turn_log.core.records import Head
from stickymoe.turn_log.core.replica import Replica
from stickymoe.turn_log.core.shard_map import SHARD_MAP_KEY, ShardMap
from stickymoe.turn_log.core.shard_state import Role
from stickymoe.turn_log.core.store import DamagedEntriesError


def has_outlived_tombstones(file_map: ShardMap, shard_map: ShardMap) -> bool:
    """Return whether a key that only the file has may be one whose tombstone has expired.

    The periods of another cluster or of a later timeline say nothing about the file's age.
    """
    return (
        bool(file_map.shards)
        and file_map.cluster_id == shard_map.cluster_id
        and file_map.timeline <= shard_map.timeline
        and file_map.period < shard_map.first_period
    )


def is_superseded(file_map: ShardMap, shard_map: ShardMap) -> bool:
    """Return whether the file's saved entries are at a quorum or deleted, barring a rollback.

    A file of an earlier timeline is not: the recovery may have excluded it, or never seen it.
    """
    return file_map.timeline == shard_map.timeline and has_outlived_tombstones(file_map, shard_map)


def is_redundant(replica: Replica, file_map: ShardMap, key: str, head: Head) -> bool:
    """Return whether the local replica has deleted `key`, or votes and has the log of `head`.

    Until the shard votes, a recovery may need the file to prove what the node had.
    """
    store = replica.store
    if key.startswith(SHARD_MAP_KEY):
        return bool(store.shard_map.shards) and not replica.catching_up
    if (local_head := store.get_head(key)).is_purged and head.length:
        return True
    state = replica.shards.get(store.shard_map.get_shard(key))
    if state is None or state.role is not Role.VOTER:
        return False
    if is_superseded(file_map, store.shard_map):
        return True
    if local_head.length < head.length:
        return False
    with suppress(DamagedEntriesError):  # The local copy is read, since it must be intact.
        entries = store.get_entries(key, 0) if head.length else []
        return not head.length or entries[head.length - 1].digest == head.digest
    return False
