"""Finds the KV cache of a conversation whose every request is a new dialogue.

A cache is named after one dialogue and holds only that dialogue's text, so deletions reach it. Its
checkpoints are the digests of the saved replies that it covers. A request that holds the last one
takes the cache over, by renaming it. Any other match is copied, so nobody waits for a cache.
"""

import sys
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from stickymoe.dialogues.storage.history_digests import HistoryHash
from stickymoe.engine.interface import InferenceEngine
from stickymoe.kernels.kv_layout import BLOCK_SIZE

# Bounds the work of a renaming. An edit of an earlier message rebuilds the cache.
MAX_CHECKPOINT_COUNT = 16


class CacheMatch(NamedTuple):
    """The cache `key` covers the first `reply_count` replies of a request."""

    key: str
    reply_count: int
    is_renamable: bool
    digests: tuple[str, ...]
    """The checkpoints that the request holds."""


class _SavedName(NamedTuple):
    key: str
    token_count: int


@dataclass(slots=True)
class _Cache:
    digests: tuple[str, ...]
    is_renamable: bool = False
    """False for the dialogue API, whose next turn needs the cache under its present name."""
    history: HistoryHash = HistoryHash()  # noqa: RUF009 - a NamedTuple is immutable.
    is_saved: bool = True
    saved_name: _SavedName | None = None
    """What an unsaved turn has taken over, and gives back."""
    source: "_Cache | None" = None
    """The state before the last renaming."""


class _KeysByDigest:
    """Equal conversations, such as common greetings, have equal digests."""

    def __init__(self) -> None:
        self._keys: dict[str, dict[str, None]] = {}

    def get_latest_key(self, digest: str) -> str | None:
        return next(reversed(self._keys.get(digest, {})), None)

    def add_key(self, key: str, digests: Sequence[str]) -> None:
        for digest in digests:
            self._keys.setdefault(digest, {})[key] = None

    def remove_key(self, key: str, digests: Sequence[str]) -> None:
        for digest in digests:
            keys = self._keys.get(digest, {})
            keys.pop(key, None)
            if not keys:
                self._keys.pop(digest, None)


class CheckpointIndex:
    def __init__(self, engine: InferenceEngine) -> None:
        self._engine = engine
        self._caches: dict[str, _Cache] = {}
        self._keys = _KeysByDigest()
        self._renamable_keys = _KeysByDigest()

    def get_digests(self, key: str) -> tuple[str, ...]:
        return self._caches[key].digests if key in self._caches else ()

    def get_history_hash(self, key: str) -> HistoryHash:
        return self._caches[key].history if key in self._caches else HistoryHash()

    def is_unsaved(self, key: str) -> bool:
        return key in self._caches and not self._caches[key].is_saved

    def find_match(self, digests: Sequence[str]) -> CacheMatch | None:
        """Return a cache with the latest of a request's `digests` that is a checkpoint."""
        for reply_count in range(len(digests), 0, -1):
            digest = digests[reply_count - 1]
            renamable_key = self._renamable_keys.get_latest_key(digest)
            if key := renamable_key or self._keys.get_latest_key(digest):
                checkpoints = self._caches[key].digests
                held = checkpoints[: checkpoints.index(digest) + 1]
                return CacheMatch(key, reply_count, key == renamable_key, held)
        return None

    def claim_cache(self, key: str, match: CacheMatch, token_count: int, may_rename: bool) -> bool:
        """Start the cache of the unsaved turn `key`. Returns whether `match` was renamed to it.

        `token_count` is the length of the request through the matching reply.
        """
        cache, source = _Cache(match.digests, is_saved=False), self._caches.get(match.key)
        is_renamed = (
            may_rename
            and source is not None
            and source.is_renamable
            and source.digests[-1] == match.digests[-1]
            and self._engine.rename_cache(match.key, key, token_count)
        )
        if is_renamed and source is not None:
            self.remove_cache(match.key)
            cache.saved_name = source.saved_name or _SavedName(match.key, token_count)
            cache.source, source.source = source, None
        self._add_cache(key, cache)
        return is_renamed

    def undo_claim(self, key: str, renamed_match: CacheMatch | None) -> None:
        """Follows `claim_cache` at once, if the engine has refused the turn."""
        cache = self._caches.get(key)
        if cache is not None and cache.source is not None and renamed_match is not None:
            if self._engine.rename_cache(key, renamed_match.key, sys.maxsize):
                self._add_cache(renamed_match.key, cache.source)
        elif cache is None or cache.is_saved or cache.saved_name is not None:
            return  # An earlier attempt has claimed it.
        self.remove_cache(key)

    def allow_renaming(self, key: str) -> None:
        """Let the conversation's next request take over the cache of an aborted turn."""
        if (cache := self._caches.get(key)) is not None and cache.saved_name is not None:
            cache.is_renamable = True
            self._add_cache(key, cache)

    def restore_name(self, key: str) -> str | None:
        """Undo the renaming of an unsaved turn's cache, and return the restored key."""
        cache = self._caches.get(key)
        if cache is None or cache.saved_name is None:
            return None
        saved_key, token_count = cache.saved_name
        token_count -= token_count % BLOCK_SIZE  # A spill file keeps whole blocks.
        if not (token_count and self._engine.rename_cache(key, saved_key, token_count)):
            return None
        self.remove_cache(key)
        self._add_cache(saved_key, _Cache(cache.digests, is_renamable=True))
        return saved_key

    def add_checkpoint(
        self, key: str, digest: str, history: HistoryHash, is_renamable: bool
    ) -> None:
        """Record that the cache `key` covers a saved dialogue, whose last reply has `digest`."""
        digests = self.get_digests(key)
        if digest not in digests:
            digests = (*digests[1 - MAX_CHECKPOINT_COUNT :], digest)
        self._add_cache(key, _Cache(digests, is_renamable, history))

    def remove_cache(self, key: str) -> None:
        if (cache := self._caches.pop(key, None)) is not None:
            self._keys.remove_key(key, cache.digests)
            self._renamable_keys.remove_key(key, cache.digests[-1:])

    def _add_cache(self, key: str, cache: _Cache) -> None:
        self.remove_cache(key)
        self._caches[key] = cache
        if cache.is_saved or cache.saved_name is not None:  # Otherwise its copy may be incomplete.
            self._keys.add_key(key, cache.digests)
        if cache.is_renamable:
            self._renamable_keys.add_key(key, cache.digests[-1:])
