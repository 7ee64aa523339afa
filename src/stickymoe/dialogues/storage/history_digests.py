"""Digests that name a conversation's text through one of its replies.

They select a home and a cache, and never a saved turn, so a collision costs only a rebuild.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from stickymoe.dialogues.keys import (
    DialogueKey,
    get_tenant_name,
)
from stickymoe.dialogues.messages import Placement, TurnOrigin
from stickymoe.dialogues.storage.record_keys import compute_digest
from stickymoe.dialogues.storage.records import decode_record
from stickymoe.model.chat_input import merge_messages
from stickymoe.model.tool_calls import normalize_reply
from stickymoe.schema import Message

# Long enough to tell conversations apart, and reached before a cache needs a remote standby copy.
STANDBY_KEY_CHARACTERS = 2500


class HistoryHash(NamedTuple):
    """The hash of a conversation through one of its messages."""

    value: str = ""
    turn_count: int = 0
    """The saved turns that `add_payloads` has added."""
    character_count: int = 0
    """From the first user message on, since many conversations share what precedes it."""
    first_value: str = ""
    """The `value` at the first reply to a user message."""
    long_value: str = ""
    """The `value` at the first reply after `STANDBY_KEY_CHARACTERS`."""

    def iterate_replies(self, messages: Sequence[Message]) -> Iterator["HistoryHash"]:
        """Yield the hash through each reply in `messages`, which follow this hash's text."""
        value, turn_count, character_count, first_value, long_value = self
        for message in merge_messages(messages):
            is_reply = message.role == "assistant"
            # Many clients strip a reply's outer whitespace before they resend it.
            text = normalize_reply(message.content).strip() if is_reply else message.content
            value = compute_digest(value, message.role, text)
            if character_count or message.role == "user":
                character_count += len(text)
            if is_reply:
                first_value = first_value or (value if character_count else "")
                is_long = character_count >= STANDBY_KEY_CHARACTERS
                long_value = long_value or (value if is_long else "")
                yield HistoryHash(value, turn_count, character_count, first_value, long_value)

    def add_turn(self, messages: Sequence[Message], reply: str) -> "HistoryHash":
        *_, history = self.iterate_replies((*messages, Message("assistant", reply)))
        return history._replace(turn_count=self.turn_count + 1)

    def add_payloads(self, payloads: Sequence[bytes]) -> "HistoryHash":
        """Add those of a dialogue's `payloads` that this hash does not cover yet."""
        history = self
        for record in map(decode_record, payloads[self.turn_count :]):
            history = history.add_turn(record.turn_input.messages, record.reply)
        return history

    def compute_digest(self, key: DialogueKey, origin: TurnOrigin) -> str:
        return _add_scope(self.value, key, origin)

    def compute_placement(self, key: DialogueKey, origin: TurnOrigin) -> Placement:
        mirror_key = _add_scope(self.first_value, key, origin)
        return Placement(mirror_key, self.long_value or mirror_key)


class ImportedHistory(NamedTuple):
    """The replies that a turn 0 holds."""

    digests: list[str]
    placement: Placement


def hash_imported_history(
    key: DialogueKey, origin: TurnOrigin, messages: Sequence[Message]
) -> ImportedHistory:
    hashes = list(HistoryHash().iterate_replies(messages))
    digests = [history.compute_digest(key, origin) for history in hashes]
    placement = hashes[-1].compute_placement(key, origin) if hashes else Placement(key, key)
    return ImportedHistory(digests, placement)


def list_messages_after_reply(messages: Sequence[Message], reply_count: int) -> list[Message]:
    """Return the messages that follow the first `reply_count` replies, which is 1 or more."""
    merged = merge_messages(messages)
    reply_indices = [index for index, item in enumerate(merged) if item.role == "assistant"]
    return merged[reply_indices[reply_count - 1] + 1 :]


def _add_scope(value: str, key: DialogueKey, origin: TurnOrigin) -> str:
    return compute_digest(value, get_tenant_name(key), origin.user_keys, origin.cache_salt)
