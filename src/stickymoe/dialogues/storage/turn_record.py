"""The stored turn: a small header, and compressed content that is decoded only on demand.

Add fields only at the end and with a default. Any other change needs a new tag, and a conversion
in `released_records.py`.
"""

import math
import zlib
from collections.abc import Sequence
from functools import cached_property

import msgspec

from stickymoe.dialogues.messages import TurnOrigin
from stickymoe.model.chat_input import ChatInput
from stickymoe.schema import ChatFormat, CompleteEvent, FinishReason, Logprobs, Usage

# Level 6 saves little more, at several times the event loop's time (journal/stored-turn.md).
COMPRESSION_LEVEL = 1


class TurnContent(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """All text of a turn. `turn_input.max_tokens` is resolved."""

    turn_input: ChatInput
    reply: str
    packed_sampled_ids: bytes | None
    """None if they equal the encoding of `reply`. They exclude the end token."""
    has_stop_match: bool = False
    """A stop string may begin inside a token, so later turns see the encoding of `reply`."""
    logprobs: Logprobs | None = None


class CompressedContent(msgspec.Struct, frozen=True, array_like=True):
    data: bytes
    uncompressed_size: int


class ModelIdentity(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """What generated a turn. Released records have no name or fingerprint: they are the log's."""

    chat_format: ChatFormat
    name: str = ""
    fingerprint: str = ""


class TurnRecord(
    msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True, dict=True, tag=2
):
    compressed_content: CompressedContent
    model: ModelIdentity
    prompt_digest: int | None
    """Of the token ids that `turn_input` added to the context, which are not stored."""
    context_limit: int | None
    """The limit under which `max_tokens` was resolved, unless a release did not save it."""
    finish_reason: FinishReason
    state_digest: str
    usage: Usage
    home_node: str
    home_site: str
    expert_sites: tuple[str, ...]
    finished_at_s: float
    """Unix time by the home's `ClusterClock`. Infinite if a release did not save it."""
    origin: TurnOrigin

    @cached_property
    def content(self) -> TurnContent:
        compressed = self.compressed_content
        data = zlib.decompress(compressed.data, bufsize=compressed.uncompressed_size)
        return _decode_content(data)

    @property
    def turn_input(self) -> ChatInput:
        return self.content.turn_input

    @property
    def reply(self) -> str:
        return self.content.reply

    def get_completion_time_s(self) -> float | None:
        return round(self.finished_at_s, 3) if math.isfinite(self.finished_at_s) else None

    def to_complete_event(self, index: int, saved_on: Sequence[str]) -> CompleteEvent:
        """It is marked as a replay, except by the entry node of the request that ran the turn."""
        limit, used_count = (
            self.context_limit,
            self.usage.prompt_tokens + self.usage.completion_tokens,
        )
        return CompleteEvent(
            index=index,
            reply=self.reply,
            finish_reason=self.finish_reason,
            state_digest=self.state_digest,
            home=self.home_site,
            saved_on=list(saved_on),
            usage=self.usage,
            expert_sites=self.expert_sites,
            created_at=self.origin.created_at_s,
            logprobs=self.content.logprobs or msgspec.UNSET,
            remaining_tokens=None if limit is None else limit - used_count,
            replayed=True,
        )


_decode_content = msgspec.msgpack.Decoder(TurnContent).decode


def compress_content(content: TurnContent, level: int = COMPRESSION_LEVEL) -> CompressedContent:
    data = msgspec.msgpack.encode(content)
    return CompressedContent(zlib.compress(data, level), len(data))
