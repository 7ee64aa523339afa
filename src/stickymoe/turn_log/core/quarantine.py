"""Decides which keys of a quarantined file the shard's voters have made redundant.

Once its tombstone has expired, a deleted key looks like one that a rollback has abandoned. But a
replica that catches up from a quorum of voters gets every saved turn, so a rollback needs a *cold
start*: a catch-up from members that do not vote. The end of each period records the latest one in
the map. If the file's map names the same one, every saved turn that the voters lack was deleted.
"""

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


def has_same_history(file_map: ShardMap, shard_map: ShardMap) -> bool:
    """Return whether neither a recovery nor a cold start separates the two maps."""
    return (
        file_map.cluster_id == shard_map.cluster_id
        and file_map.timeline == shard_map.timeline
        and file_map.cold_start_number == shard_map.cold_start_number
    )


def is_superseded(file_map: ShardMap, shard_map: ShardMap) -> bool:
    """Return whether each saved entry of the file is at a quorum or deleted."""
    return has_same_history(file_map, shard_map) and has_outlived_tombstones(file_map, shard_map)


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
