"""Deletes dialogues from the log. Each node with a cache of one learns that from its watch."""

from stickymoe.dialogues.cache_copies import LocalCaches
from stickymoe.dialogues.home import Home
from stickymoe.turn_log.watch_client import WatchClient


class DialogueDeleter:
    def __init__(self, home: Home) -> None:
        self._home = home

    async def delete(self, key: str) -> None:
        view = self._home.open_view(key)
        if not view.is_deleted:
            await view.delete()


def watch_cached_dialogues(caches: LocalCaches, watches: WatchClient) -> None:
    """Watch a dialogue for as long as it has a cache here, however the cache arrived."""

    def add_watch(key: str) -> None:
        if "/" in key:  # The lease of a peer's prefill segment has no tenant, and is never spilled.
            watches.add_watch(key)

    caches.subscribe_keys(add_watch, watches.remove_watch)
