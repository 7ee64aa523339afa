"""Digests that name a conversation's text through one of its replies.

They select a home and a cache, and never a saved turn, so a collision costs only a rebuild.
"""

from collections.abc import Sequence
from typing import NamedTuple

from stickymoe.dialogues.messages import TurnOrigin
from stickymoe.dialogues.storage.record_keys import compute_digest, get_tenant_name
from stickymoe.dialogues.storage.records import decode_record
from stickymoe.model.chat_input import merge_messages
from stickymoe.schema import Message


class HistoryHash(NamedTuple):
    """The hash of the first `turn_count` turns of a dialogue."""

    value: str = ""
    turn_count: int = 0

    def add_turn(self, messages: Sequence[Message], reply: str) -> "HistoryHash":
        value = self.value
        for message in (*merge_messages(messages), Message("assistant", reply)):
            value = _add_message(value, message)
        return HistoryHash(value, self.turn_count + 1)

    def add_payloads(self, payloads: Sequence[bytes]) -> "HistoryHash":
        """Add those of a dialogue's `payloads` that this hash does not cover yet."""
        history = self
        for record in map(decode_record, payloads[self.turn_count :]):
            history = history.add_turn(record.turn_input.messages, record.reply)
        return history

    def compute_digest(self, key: str, origin: TurnOrigin) -> str:
        return _add_scope(self.value, key, origin)


def list_reply_digests(key: str, origin: TurnOrigin, messages: Sequence[Message]) -> list[str]:
    """Return the digest through each reply in `messages`, which start the dialogue `key`."""
    digests, value = [], ""
    for message in merge_messages(messages):
        value = _add_message(value, message)
        if message.role == "assistant":
            digests.append(_add_scope(value, key, origin))
    return digests


def list_messages_after_reply(messages: Sequence[Message], reply_count: int) -> list[Message]:
    """Return the messages that follow the first `reply_count` replies, which is 1 or more."""
    merged = merge_messages(messages)
    reply_indices = [index for index, item in enumerate(merged) if item.role == "assistant"]
    return merged[reply_indices[reply_count - 1] + 1 :]


def _add_message(value: str, message: Message) -> str:
    """Many clients strip a reply's outer whitespace before they resend it."""
    text = message.content.strip() if message.role == "assistant" else message.content
    return compute_digest(value, message.role, text)


def _add_scope(value: str, key: str, origin: TurnOrigin) -> str:
    return compute_digest(value, get_tenant_name(key), origin.user_keys, origin.cache_salt)
