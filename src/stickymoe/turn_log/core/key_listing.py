"""Lists the keys of a shard from a quorum of its members."""

from contextlib import suppress

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.environment import Environment
from stickymoe.turn_log.core.messages import ListShard


async def list_shard_keys(environment: Environment, shard: int) -> set[str]:
    """Return at least the keys that had a decided entry before the call, and still have one."""
    replicas, keys, voter_count = environment.shard_map.shards[shard], set[str](), 0
    for node in sorted(replicas.members, key=lambda member: member != environment.name):
        with suppress(UnavailableError):
            after_key = None
            while True:
                page = await environment.call(node, ListShard(shard, replicas.epoch, after_key))
                keys.update(key for key, head in page.heads if head.length)
                if page.is_last:
                    break
                after_key, _ = page.heads[-1]
            voter_count += 1
        if voter_count == replicas.quorum_size:
            return keys
    raise UnavailableError(f"no quorum among the turn log replicas {list(replicas.members)}")
