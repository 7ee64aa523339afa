"""Finds the KV cache of a conversation whose every request is a new dialogue. No I/O.

A cache is named after one dialogue and holds only that dialogue's text, so deletions reach it. Its
checkpoints are the digests of the saved replies that it covers. A request that holds the last one
takes the cache over, by renaming it. Any other match is copied, so nobody waits for a cache.
"""

import sys
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from stickymoe.dialogues.home.cache_copies import LocalCaches
from stickymoe.dialogues.keys import (
    DialogueKey,
)
from stickymoe.dialogues.messages import Placement, TurnCall
from stickymoe.dialogues.storage.history_digests import HistoryHash
from stickymoe.engine.interface import InferenceEngine
from stickymoe.kernels.kv_layout import BLOCK_SIZE

# A standby copy that has missed more renamings is sent again.
MAX_FORMER_KEY_COUNT = 8


class CacheMatch(NamedTuple):
    """The cache `key` covers the first `reply_count` replies of a request."""

    key: DialogueKey
    reply_count: int
    is_renamable: bool
    digests: tuple[str, ...]
    """The checkpoints that the request holds."""


class CacheName(NamedTuple):
    """What a node that has a copy of the cache `key` must know to rename and to find it."""

    key: DialogueKey
    former_keys: tuple[DialogueKey, ...]
    digests: tuple[str, ...]
    placement: Placement | None


class _SavedName(NamedTuple):
    key: DialogueKey
    token_count: int


@dataclass(frozen=True, slots=True)
class _Cache:
    digests: tuple[str, ...] = ()
    placement: Placement | None = None
    """None on the dialogue API, whose next turn needs the cache under its present name."""
    former_keys: tuple[DialogueKey, ...] = ()
    history: HistoryHash = field(default_factory=HistoryHash)
    is_saved: bool = True
    is_aborted: bool = False
    saved_name: _SavedName | None = None
    """What an unsaved turn has taken over, and gives back."""
    retry_key: str = ""
    """Of the aborted turn, whose retry has another dialogue id."""

    @property
    def is_renamable(self) -> bool:
        if self.is_saved:
            return self.placement is not None
        return self.is_aborted and self.saved_name is not None


class Claim(NamedTuple):
    """What `claim_cache` has renamed, if anything."""

    former_key: DialogueKey | None = None
    former_state: _Cache | None = None


class _KeysByDigest:
    """Equal conversations, such as common greetings, have equal digests."""

    def __init__(self) -> None:
        self._keys: dict[str, dict[DialogueKey, None]] = {}

    def iterate_keys(self, digest: str) -> Iterator[DialogueKey]:
        """Yield the latest key first."""
        return reversed(self._keys.get(digest, {}))

    def add_key(self, key: DialogueKey, digests: Sequence[str]) -> None:
        for digest in digests:
            self._keys.setdefault(digest, {})[key] = None

    def remove_key(self, key: DialogueKey, digests: Sequence[str]) -> None:
        for digest in digests:
            keys = self._keys.get(digest, {})
            keys.pop(key, None)
            if not keys:
                self._keys.pop(digest, None)


class CheckpointIndex:
    def __init__(self, engine: InferenceEngine, caches: LocalCaches) -> None:
        self._engine = engine
        self._local_caches = caches
        self._caches: dict[DialogueKey, _Cache] = {}
        self._keys = _KeysByDigest()
        self._renamable_keys = _KeysByDigest()
        self._aborted_keys = _KeysByDigest()

    def get_name(self, key: DialogueKey) -> CacheName:
        cache = self._get_cache(key)
        return CacheName(key, cache.former_keys, cache.digests, cache.placement)

    def get_placement(self, key: str) -> Placement:
        """Return the keys that select the holders of copies. `key` may be one of those already."""
        return self._get_cache(DialogueKey(key)).placement or Placement(key, key)

    def get_history_hash(self, key: DialogueKey) -> HistoryHash:
        return self._get_cache(key).history

    def get_saved_key(self, key: DialogueKey) -> DialogueKey | None:
        """Return the dialogue whose cache the unsaved turn `key` has taken over, if any."""
        saved_name = self._get_cache(key).saved_name
        return None if saved_name is None else saved_name.key

    def is_unsaved(self, key: DialogueKey) -> bool:
        return not self._get_cache(key).is_saved

    def find_match(self, digests: Sequence[str]) -> CacheMatch | None:
        """Return a cache with the latest of a request's `digests` that is a checkpoint."""
        for reply_count in range(len(digests), 0, -1):
            digest = digests[reply_count - 1]
            renamable_key = next(self._renamable_keys.iterate_keys(digest), None)
            if key := renamable_key or next(self._keys.iterate_keys(digest), None):
                checkpoints = self._caches[key].digests
                held = checkpoints[: checkpoints.index(digest) + 1]
                return CacheMatch(key, reply_count, key == renamable_key, held)
        return None

    def claim_cache(self, call: TurnCall, match: CacheMatch | None, token_count: int) -> Claim:
        """Give a turn 0 the cache of its aborted attempt, or that of `match`, if either is idle.

        `token_count` is the length of the request through the matching reply.
        """
        key = call.key
        if self._local_caches.count_tokens(key):  # An earlier attempt with this id has a cache.
            if self.is_unsaved(key):
                self._add_cache(key, replace(self._caches[key], is_aborted=False))
            return Claim(None, self._caches.get(key))
        attempt_keys = self._aborted_keys.iterate_keys(call.retry_key or "")
        for attempt_key in sorted(attempt_keys, key=self._local_caches.count_tokens, reverse=True):
            if claim := self._rename_unsaved(attempt_key, key, sys.maxsize):
                return claim
        if match is not None:
            source = self._get_cache(match.key)
            is_last = source.is_renamable and source.digests[-1:] == match.digests[-1:]
            if is_last and (claim := self._rename_unsaved(match.key, key, token_count)):
                return claim
            self._add_cache(key, _Cache(match.digests, is_saved=False))
        return Claim()

    def undo_claim(self, key: DialogueKey, claim: Claim) -> None:
        """Follows `claim_cache` at once, if the engine has refused the turn."""
        self.remove_cache(key)
        if claim.former_key is not None:
            self._engine.rename_cache(key, claim.former_key, sys.maxsize)
        if claim.former_state is not None:
            self._add_cache(claim.former_key or key, claim.former_state)

    def mark_aborted(self, call: TurnCall) -> None:
        """Let the turn's retry, or the conversation's next request, take the cache over."""
        if self.is_unsaved(call.key) or call.has_random_id:
            cache = replace(self._get_cache(call.key), is_saved=False, is_aborted=True)
            self._add_cache(call.key, replace(cache, retry_key=call.retry_key or ""))

    def restore_name(self, key: DialogueKey) -> DialogueKey | None:
        """Undo the renaming of an unsaved turn's cache, and return the restored key."""
        cache = self._get_cache(key)
        if cache.saved_name is None:
            return None
        saved_key, token_count = cache.saved_name
        token_count -= token_count % BLOCK_SIZE  # A spill file keeps whole blocks.
        if not (token_count and self._engine.rename_cache(key, saved_key, token_count)):
            return None
        self.remove_cache(key)
        self._add_cache(saved_key, _Cache(cache.digests, cache.placement, cache.former_keys[:-1]))
        return saved_key

    def add_checkpoint(
        self, key: DialogueKey, digest: str, history: HistoryHash, placement: Placement | None
    ) -> None:
        """Record that the cache `key` covers a saved dialogue, whose last reply has `digest`."""
        cache = self._get_cache(key)
        digests = cache.digests
        if digest not in digests:
            digests = (*digests, digest)
        self._add_cache(key, _Cache(digests, placement, cache.former_keys, history))

    def adopt_copy(self, name: CacheName) -> DialogueKey | None:
        """Prepare for a copy of a peer's cache. Returns the key of an earlier copy, now renamed."""
        renamed_key = None
        if not self._local_caches.count_tokens(name.key):
            for key in reversed(name.former_keys):
                is_renamable = self._get_cache(key).is_renamable
                if is_renamable and self._engine.rename_cache(key, name.key, sys.maxsize):
                    self.remove_cache(renamed_key := key)
                    break
        self._add_cache(name.key, _Cache(name.digests, name.placement, name.former_keys))
        return renamed_key

    def remove_cache(self, key: DialogueKey) -> None:
        if (cache := self._caches.pop(key, None)) is not None:
            self._keys.remove_key(key, cache.digests)
            self._renamable_keys.remove_key(key, cache.digests[-1:])
            self._aborted_keys.remove_key(key, [cache.retry_key])

    def _get_cache(self, key: DialogueKey) -> _Cache:
        return self._caches.get(key, _UNKNOWN_CACHE)

    def _rename_unsaved(
        self, key: DialogueKey, new_key: DialogueKey, token_count: int
    ) -> Claim | None:
        source = self._caches[key]
        if not self._engine.rename_cache(key, new_key, token_count):
            return None
        self.remove_cache(key)
        cache = replace(source, is_aborted=False, retry_key="")
        if source.is_saved:
            former_keys = (*source.former_keys[1 - MAX_FORMER_KEY_COUNT :], key)
            saved_name = _SavedName(key, token_count)
            cache = _Cache(
                source.digests, source.placement, former_keys, is_saved=False, saved_name=saved_name
            )
        self._add_cache(new_key, cache)
        return Claim(key, source)

    def _add_cache(self, key: DialogueKey, cache: _Cache) -> None:
        self.remove_cache(key)
        self._caches[key] = cache
        if cache.is_saved or cache.saved_name is not None:  # Otherwise its copy may be incomplete.
            self._keys.add_key(key, cache.digests)
        if cache.is_renamable:
            self._renamable_keys.add_key(key, cache.digests[-1:])
        if cache.is_aborted and cache.retry_key:
            self._aborted_keys.add_key(key, [cache.retry_key])


_UNKNOWN_CACHE = _Cache()
