"""Keeps the tokens of an aborted reply, so that the same request continues where it ended.

A reply is a function of its request, so this is a cache like the KV that belongs to it.
"""

import asyncio
import dataclasses
import weakref
from dataclasses import dataclass, field

import numpy as np
from xxhash import xxh3_128_digest

from stickymoe.engine.interface import GenerationRequest
from stickymoe.model.sampler import Sampler

PAUSED_REPLY_TTL_S = 60.0


@dataclass
class ReplyProgress:
    """What the sequences of one reply have sampled, with the KV of the cache epoch `epoch`."""

    epoch: int
    sampled_ids: list[int] = field(default_factory=list)
    state_hashes: list[int] = field(default_factory=list)
    expert_sites: set[str] = field(default_factory=set)
    cached_count: int = 0
    has_end_token: bool = False
    sampler: Sampler | None = None
    is_paused: bool = False
    """Set when the reply was aborted, and everything above is consistent."""

    def try_resume(self, previous: "ReplyProgress", request: GenerationRequest, epoch: int) -> bool:
        """Take the samples of `previous`, unless they are invalid or lack a forced token."""
        forced_ids = list(request.forced_token_ids)
        has_forced_ids = previous.sampled_ids[: len(forced_ids)] == forced_ids
        if is_valid := previous.is_paused and previous.epoch == epoch and has_forced_ids:
            vars(self).update(vars(previous), is_paused=False)
        return is_valid


class PausedReplies:
    """Holds the progress of each cache key's latest reply."""

    def __init__(self) -> None:
        self._replies: dict[str, tuple[object, ReplyProgress]] = {}

    def has_reply(self, request: GenerationRequest) -> bool:
        reply = self._replies.get(request.cache_key)
        return reply is not None and reply[0] == _identify_request(request)

    def replace_reply(
        self, request: GenerationRequest, progress: ReplyProgress
    ) -> ReplyProgress | None:
        """Return the progress that `progress` replaces, if it belongs to an equal request."""
        identity = _identify_request(request)
        previous_identity, previous = self._replies.get(request.cache_key, (None, None))
        self._replies[request.cache_key] = identity, progress
        return previous if previous_identity == identity else None

    def finish_reply(self, key: str, progress: ReplyProgress) -> None:
        reference = weakref.ref(progress)  # A timer must not keep a deleted dialogue's tokens.
        if progress.is_paused:
            loop = asyncio.get_running_loop()
            loop.call_later(PAUSED_REPLY_TTL_S, self._discard_if_latest, key, reference)
        else:
            self._discard_if_latest(key, reference)

    def discard_reply(self, key: str) -> None:
        self._replies.pop(key, None)

    def _discard_if_latest(self, key: str, reference: weakref.ref[ReplyProgress]) -> None:
        if key in self._replies and self._replies[key][1] is reference():
            del self._replies[key]


def _identify_request(request: GenerationRequest) -> object:
    """Include every field that is not known to leave the reply unchanged."""
    ignored_names = {"parent_cache_key", "parent_token_count", "retry_key", "forced_token_ids"}
    names = (item.name for item in dataclasses.fields(request) if item.name not in ignored_names)
    return [
        xxh3_128_digest(value.tobytes()) if isinstance(value, np.ndarray) else value
        for value in (getattr(request, name) for name in names)
    ]
