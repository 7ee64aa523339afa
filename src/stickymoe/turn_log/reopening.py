"""What a running process keeps of its replica when it has to open the log file again."""

from stickymoe.turn_log.core.disk_monitor import DiskMonitor
from stickymoe.turn_log.core.replica import Replica
from stickymoe.turn_log.core.shard_state import Role
from stickymoe.turn_log.core.store import Store


def create_replica(name: str, site: str, incarnation: int, store: Store) -> Replica:
    return Replica(name, incarnation, store, DiskMonitor(name, site, incarnation, store))


def resume_replica(previous: Replica, store: Store, incarnation: int) -> Replica:
    """Continue on `store`. Only the shards that lost a write catch up, under `incarnation`.

    The digests in the memory of `previous` cover every write that it has acknowledged.
    """
    old_store, monitor = previous.store, previous.monitor
    changed_shards = find_changed_shards(old_store, store)
    has_same_state = (store.shard_map, store.metadata) == (old_store.shard_map, old_store.metadata)
    if has_same_state and store.fences in (old_store.fences, {}):
        monitor.store = store
        if not changed_shards:
            previous.store = store
            return previous
        # A learner's first generation must have the incarnation that the replica reports.
        intact_shards = {
            shard: state
            for shard, state in previous.shards.items()
            if shard not in changed_shards and state.role is not Role.LEARNER
        }
        replica = Replica(previous.name, incarnation, store, monitor, intact_shards)
    else:
        replica = create_replica(previous.name, monitor.site, incarnation, store)
    for shard in changed_shards & replica.shards.keys():
        replica.shards[shard].is_complete = False
    replica.is_fenced |= previous.is_fenced
    return replica


def find_changed_shards(first: Store, second: Store) -> set[int]:
    return {shard for shard, _ in first.digests.shards.items() ^ second.digests.shards.items()}
