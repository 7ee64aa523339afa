"""Refuses to merge two logs of one key that no single history can have produced.

In one history, a shorter log differs from a longer one at most in its last entry. That entry was
then accepted before the slot was decided, so its ballot is below that of any later slot.
After a rollback of all nodes neither holds. See journal/bugs/copy-from-abandoned-history.md.
"""

from contextlib import suppress

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.messages import LogSuffix
from stickymoe.turn_log.core.records import Entry, Head
from stickymoe.turn_log.core.store import DamagedEntriesError, Store


class DivergedLogError(UnavailableError):
    """One of the two replicas is from another history. Only the operator can choose."""


def check_shorter_log(store: Store, key: str, head: Head, peer_head: Head) -> None:
    """Raise DivergedLogError if the local log contradicts a later proposal of a shorter one."""
    if 0 < peer_head.length < head.length and peer_head.accepted > head.accepted:
        with suppress(DamagedEntriesError):
            if _get_entry(store, key, peer_head.length - 1).digest != peer_head.digest:
                raise _create_error(store.shard_map.get_shard(key))


def check_suffix(store: Store, suffix: LogSuffix) -> None:
    """Raise DivergedLogError if merging `suffix` would replace a decided or later proposal."""
    if not suffix.entries:
        return
    head = store.get_head(suffix.key)
    if not head.length or suffix.head.rank <= head.rank:
        return
    entry = suffix.entries[head.decided_length - suffix.start_index]
    if entry.digest == head.digest:
        return
    if head.accepted > suffix.head.accepted:
        raise _create_error(store.shard_map.get_shard(suffix.key))
    with suppress(DamagedEntriesError):
        if entry.parent_digest != _get_entry(store, suffix.key, head.decided_length).parent_digest:
            raise _create_error(store.shard_map.get_shard(suffix.key))


def _get_entry(store: Store, key: str, index: int) -> Entry:
    return store.get_entries(key, index, max_bytes=1)[0]


def _create_error(shard: int) -> DivergedLogError:
    return DivergedLogError(
        f"two replicas of shard={shard} have different saved turns at one index: one is a "
        "copy from before a rollback of all nodes; choose between them with `stickymoe recover`"
    )
