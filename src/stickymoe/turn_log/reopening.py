"""What a running process keeps of its replica when it has to open the log file again."""

from stickymoe.turn_log.core.replica import Replica
from stickymoe.turn_log.core.shard_state import Role
from stickymoe.turn_log.core.store import Store


def resume_replica(previous: Replica, store: Store, incarnation: int) -> Replica:
    """Continue on `store`. Only the shards that lost a write catch up, under `incarnation`.

    The digests in the memory of `previous` cover every write that it has acknowledged.
    """
    old_store, intact_shards = previous.store, {}
    if store.shard_map == old_store.shard_map and store.fences in (old_store.fences, {}):
        changed_shards = find_changed_shards(old_store, store)
        if not changed_shards:
            previous.store = store
            return previous
        # A learner's first generation must have the incarnation that the replica reports.
        intact_shards = {
            shard: state
            for shard, state in previous.shards.items()
            if shard not in changed_shards and state.role is not Role.LEARNER
        }
    replica = Replica(previous.name, incarnation, store, intact_shards)
    replica.is_fenced |= previous.is_fenced
    return replica


def find_changed_shards(first: Store, second: Store) -> set[int]:
    return {shard for shard, _ in first.digests.shards.items() ^ second.digests.shards.items()}
