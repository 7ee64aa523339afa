"""Direct access to one replica's store."""

from stickymoe.turn_log.core.records import Head, create_entry, get_last_digest
from stickymoe.turn_log.core.shard_map import ShardMap
from stickymoe.turn_log.log_file import LogFile

SHARD_MAP = ShardMap(cluster_id=1, version=0, locations={}, shards={})
get_shard = SHARD_MAP.get_shard  # With the default of 1,024 shards.


def create_log_file(directory):
    return LogFile(directory, create_initial_map=lambda: SHARD_MAP)


def write_payload(store, key, payload, replace_last=False):
    entries = store.get_entries(key, 0)[: -1 if replace_last else None]
    entry = create_entry(get_last_digest(entries), payload)
    store.put_head(key, Head(length=len(entries) + 1, digest=entry.digest), [entry])


def dump_logs(store, keys):
    return {key: (store.get_head(key), store.get_entries(key, 0)) for key in keys}
