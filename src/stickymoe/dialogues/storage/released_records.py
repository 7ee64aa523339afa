"""The turn records of earlier releases, and their conversion. Log slots are never rewritten."""

import math
import zlib

import msgspec
from msgspec.structs import replace

from stickymoe.dialogues.messages import TurnOrigin
from stickymoe.dialogues.storage.turn_record import (
    ModelIdentity,
    TurnContent,
    TurnRecord,
    compress_content,
)
from stickymoe.model.chat_input import to_chat_input
from stickymoe.schema import ChatFormat, FinishReason, TurnInput, Usage


class ReleasedOrigin(msgspec.Struct, frozen=True, array_like=True):
    user_keys: tuple[str, ...] = ()
    request_id: str = ""
    claim_key: str | None = None
    request_digest: str = ""
    source_id: str = ""

    def to_origin(self) -> TurnOrigin:
        return TurnOrigin(self.user_keys, self.request_id, self.source_id)


class ReleasedRecord(msgspec.Struct, frozen=True, array_like=True, tag=1):
    """Each release appended fields."""

    turn_input: TurnInput
    packed_prompt_ids: bytes
    packed_reply_ids: bytes
    """The ids that later turns see. For a stopped reply, the sampled ones were not saved."""
    reply: str
    finish_reason: FinishReason
    state_digest: str
    usage: Usage
    home_node: str
    home_site: str
    expert_sites: tuple[str, ...] = ()
    finished_at_s: float = math.inf
    chat_format: ChatFormat = ChatFormat()
    origin: ReleasedOrigin = ReleasedOrigin()
    context_limit: int | None = None
    is_indexed: bool = False

    def to_record(self) -> TurnRecord:
        content = TurnContent(to_chat_input(self.turn_input), self.reply, self.packed_reply_ids)
        created_at_s = int(self.finished_at_s) if math.isfinite(self.finished_at_s) else 0
        return TurnRecord(
            compressed_content=compress_content(content, zlib.Z_NO_COMPRESSION),
            model=ModelIdentity(self.chat_format),
            prompt_digest=None,
            context_limit=self.context_limit,
            finish_reason=self.finish_reason,
            state_digest=self.state_digest,
            usage=self.usage,
            home_node=self.home_node,
            home_site=self.home_site,
            expert_sites=self.expert_sites,
            finished_at_s=self.finished_at_s,
            origin=replace(self.origin.to_origin(), created_at_s=created_at_s),
        )
