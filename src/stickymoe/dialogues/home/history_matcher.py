"""Finds the cache of the history that a turn 0 imports, or a better node for that turn."""

from typing import NamedTuple

from msgspec.structs import replace

from stickymoe.dialogues.balancing.balancer import HomeBalancer
from stickymoe.dialogues.home.cache_copies import LocalCaches
from stickymoe.dialogues.home.checkpoints import CacheMatch, CheckpointIndex
from stickymoe.dialogues.home.hints import ConversationHints
from stickymoe.dialogues.home.prompt_encoder import PromptEncoder
from stickymoe.dialogues.home.standby import StandbyCaches
from stickymoe.dialogues.messages import HistoryHint, Redirect, TurnCall
from stickymoe.dialogues.storage.history_digests import (
    hash_imported_history,
    list_messages_after_reply,
)


class HistoryMatch(NamedTuple):
    new_token_count: int
    """The tokens after the last reply. Uncached tokens before them are a rebuild."""
    cache: CacheMatch | None = None
    token_count: int = 0
    """The length of the request through the reply that `cache` matches."""
    is_resident: bool = False
    """Whether the turn continues a conversation whose home is this node."""


class HistoryMatcher:
    def __init__(
        self,
        node_name: str,
        encoder: PromptEncoder,
        checkpoints: CheckpointIndex,
        caches: LocalCaches,
        hints: ConversationHints,
        balancer: HomeBalancer,
        standby: StandbyCaches,
    ) -> None:
        self._node_name = node_name
        self._encoder = encoder
        self._checkpoints = checkpoints
        self._caches = caches
        self._hints = hints
        self._balancer = balancer
        self._standby = standby

    async def match_history(
        self, call: TurnCall, prompt_token_count: int, may_redirect: bool
    ) -> HistoryMatch | Redirect:
        history = hash_imported_history(call.key, call.origin, call.turn_input.messages)
        if not (digests := history.digests):
            return HistoryMatch(prompt_token_count)
        new_token_count = await self._count_tokens_after_reply(call, len(digests))
        history_token_count = prompt_token_count - new_token_count
        cache = self._checkpoints.find_match(digests)
        has_last_reply = cache is not None and cache.reply_count == len(digests)
        is_primary = cache is not None and self._caches.has_primary_cache(cache.key)
        may_be_stale = call.history_hint is HistoryHint.CACHED and call.replaced_home is None
        if may_redirect and may_be_stale and not (has_last_reply and is_primary):
            home = await self._hints.fetch_home(digests)
            can_follow = self._balancer.can_follow_hint(home, call.excluded_nodes)
            if home != self._node_name and can_follow:
                return Redirect(home)
        is_whole = (
            cache is not None
            and has_last_reply
            and (self._standby.has_whole_cache(cache.key, history_token_count))
        )
        if may_redirect and call.replaced_home and not (is_whole or call.may_fetch_cache):
            return Redirect(call.replaced_home)
        held_count = self._caches.count_tokens(cache.key if cache else call.key)
        standby_home = self._standby.find_standby_home(
            call, history.placement, call.history_home, history_token_count, held_count
        )
        if may_redirect and standby_home is not None:
            return Redirect(standby_home)
        if call.history_home is not None and not (is_whole or (is_primary and call.history_hint)):
            await self._standby.restore_history(call, history, history_token_count)
        if (cache := self._checkpoints.find_match(digests)) is None:
            return HistoryMatch(new_token_count)
        # A popular history must not attract more conversations than this node has headroom for.
        adds_conversation = may_redirect and call.history_hint and not cache.is_renamable
        if adds_conversation and not self._balancer.accept_branch(
            call.waiter_key, cache.key, call.excluded_nodes
        ):
            return Redirect(call.replaced_home)
        token_count = history_token_count
        if cache.reply_count < len(digests):
            unmatched_count = await self._count_tokens_after_reply(call, cache.reply_count)
            token_count = prompt_token_count - unmatched_count
        is_resident = cache.is_renamable and self._caches.has_primary_cache(cache.key)
        return HistoryMatch(new_token_count, cache, token_count, is_resident)

    async def _count_tokens_after_reply(self, call: TurnCall, reply_count: int) -> int:
        messages = tuple(list_messages_after_reply(call.turn_input.messages, reply_count))
        turn_input = replace(call.turn_input, messages=messages)
        return len(await self._encoder.encode_prompt(turn_input, False, True))
