"""Finds how many tokens of a turn's context are its system prompt and tool definitions."""

import itertools
from typing import NamedTuple

import xxhash

from stickymoe.dialogues.home.prompt_encoder import PromptEncoder
from stickymoe.dialogues.messages import TurnCall, TurnOrigin
from stickymoe.dialogues.storage.records import HistoryCodec, decode_record
from stickymoe.errors import InvalidRequestError
from stickymoe.lru import LruCache
from stickymoe.model.arrays import Int32Array, count_common_prefix
from stickymoe.model.chat_input import ChatInput
from stickymoe.turn_log.service import DialogueLog

_SHARED_ROLES = ("system", "tools")
_SAVED_PREFIX_CAPACITY = 20_000


class PrefixExtent(NamedTuple):
    token_count: int = 0
    cache_salt: str = ""


class PrefixFinder:
    def __init__(self, codec: HistoryCodec, encoder: PromptEncoder) -> None:
        self._codec = codec
        self._encoder = encoder
        # By the hash of a saved turn 0, so that later turns need not decompress and tokenize it.
        self._saved_extents = LruCache[PrefixExtent](_SAVED_PREFIX_CAPACITY)

    async def find_prefix(
        self, call: TurnCall, view: DialogueLog, prompt_ids: Int32Array
    ) -> PrefixExtent:
        """`view` has the turns before `call`, which adds `prompt_ids` to their context."""
        if not (payloads := view.payloads):
            return await self._measure_prefix(call.turn_input, call.origin, prompt_ids)
        key = xxhash.xxh3_128_hexdigest(payloads[0])
        if (extent := self._saved_extents.get(key)) is None:
            record, history_ids = decode_record(payloads[0]), self._codec.get_history(view)
            extent = await self._measure_prefix(record.turn_input, record.origin, history_ids)
        self._saved_extents.put(key, extent)
        return extent

    async def _measure_prefix(
        self, first_input: ChatInput, origin: TurnOrigin, context_ids: Int32Array
    ) -> PrefixExtent:
        """Framed alone, the shared messages differ from the context where the next one starts."""
        messages = tuple(
            itertools.takewhile(lambda item: item.role in _SHARED_ROLES, first_input.messages)
        )
        if not messages:
            return PrefixExtent()
        try:
            prefix_ids = await self._encoder.encode_prompt(ChatInput(messages), True, True)
        except InvalidRequestError:  # An earlier model of the cluster has accepted them.
            return PrefixExtent()
        return PrefixExtent(count_common_prefix(prefix_ids, context_ids), origin.cache_salt)
