"""The Paxos acceptor: state changes of one key."""

from contextlib import suppress

from msgspec.structs import replace

from stickymoe.turn_log.core.messages import Accept, LogSuffix, Prepare
from stickymoe.turn_log.core.records import (
    PURGED_HEAD,
    ROOT_DIGEST,
    Head,
    is_valid_chain,
    merge_heads,
)
from stickymoe.turn_log.core.store import DamagedEntriesError, Store


def apply_prepare(store: Store, head: Head, request: Prepare) -> bool:
    """Return whether the promise was made."""
    if head.is_purged or request.ballot < head.promised:
        return False
    head = replace(head, promised=request.ballot)
    if request.home is not None:
        head = replace(head, home=request.home, home_ballot=request.ballot)
    store.put_head(request.key, head)
    return True


def apply_accept(store: Store, head: Head, request: Accept) -> bool:
    """Return whether the store now holds the proposed entry and all of its predecessors."""
    key, ballot, entries = request.key, request.ballot, request.entries
    if head.is_purged or ballot < head.promised:
        return False
    length = request.start_index + len(entries)
    if length <= head.decided_length:
        return _get_digest(store, key, head, length) == entries[-1].digest
    if _get_digest(store, key, head, request.start_index) != entries[0].parent_digest:
        return False
    updated = replace(
        head, promised=ballot, accepted=ballot, length=length, digest=entries[-1].digest
    )
    _write_suffix(store, head, LogSuffix(key, updated, request.start_index, entries))
    return True


def apply_purge(store: Store, key: str) -> None:
    if not store.get_head(key).is_purged:
        store.put_head(key, replace(PURGED_HEAD, deletion_period=store.shard_map.period))


def merge_suffix(store: Store, suffix: LogSuffix) -> None:
    """Merge a peer's state. `suffix.start_index` must be within the local decided entries."""
    head = store.get_head(suffix.key)
    merged = merge_heads(head, suffix.head)
    if suffix.key in store.damaged_keys and _try_restore_entries(store, merged, suffix):
        return
    _write_suffix(store, head, replace(suffix, head=merged))


def _try_restore_entries(store: Store, head: Head, peer_log: LogSuffix) -> bool:
    """Rewrite the whole log of `head`. Intact local entries complete those of a lagging peer."""
    for peer_count in (peer_log.head.length, peer_log.head.decided_length):
        entries = peer_log.entries[: min(peer_count, head.length)]
        if peer_count < head.length:
            with suppress(DamagedEntriesError):
                entries += store.get_entries(peer_log.key, peer_count)
        if len(entries) == head.length and is_valid_chain(entries, head.digest):
            store.put_head(peer_log.key, head, entries)
            return True
    return False


def _write_suffix(store: Store, head: Head, suffix: LogSuffix) -> None:
    """Replace `head` with `suffix.head`, without rewriting decided or identical entries."""
    if suffix.head == head:
        return
    if suffix.head.is_purged or suffix.head.digest == head.digest:
        store.put_head(suffix.key, suffix.head)
    else:
        stored_count = max(head.decided_length - suffix.start_index, 0)
        store.put_head(suffix.key, suffix.head, suffix.entries[stored_count:])


def _get_digest(store: Store, key: str, head: Head, length: int) -> bytes | None:
    """Return the digest of the first `length` stored entries, or None if there are fewer."""
    if length >= head.length:
        return head.digest if length == head.length else None
    return store.get_entries(key, length - 1)[0].digest if length else ROOT_DIGEST
