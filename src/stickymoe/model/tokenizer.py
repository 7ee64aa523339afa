"""Chat framing and incremental decoding, and the byte tokenizer of the synthetic models.

A context is `prompt ids + reply ids + reply_suffix_token_ids` for each earlier turn, followed by
the prompt ids of the new turn. Reply ids never include the end token.
"""

import codecs
from abc import ABC, abstractmethod
from collections.abc import Iterable, Sequence
from typing import Self

import numpy as np

from stickymoe.model.arrays import Int32Array
from stickymoe.schema import Message


class IncrementalDecoder:
    """Converts token ids to text. The concatenated text does not depend on how ids are chunked."""

    def __init__(self, token_bytes: Sequence[bytes]) -> None:
        self._token_bytes = token_bytes
        self._pending = b""

    @property
    def has_incomplete_character(self) -> bool:
        return bool(self._pending)

    def decode(self, token_ids: Iterable[int]) -> str:
        """Return the characters that these tokens complete. Invalid UTF-8 becomes U+FFFD."""
        data = self._pending + b"".join(map(self._token_bytes.__getitem__, token_ids))
        text, consumed_count = codecs.utf_8_decode(data, "replace", False)
        self._pending = data[consumed_count:]
        return text

    def flush(self) -> str:
        """Return U+FFFD if the reply ended inside a character."""
        pending, self._pending = self._pending, b""
        return pending.decode(errors="replace")


class ChatTokenizer(ABC):
    """Tokenizes each turn alone. Text never produces a special token."""

    framing_name: str
    supports_tools: bool
    control_token_ids: frozenset[int]
    reply_suffix_token_ids: Int32Array
    token_bytes: Sequence[bytes]

    @abstractmethod
    def replace_framing(self, name: str) -> Self:
        """Return this tokenizer with another of its framings. Raises KeyError."""

    @abstractmethod
    def find_role_marker(self, text: str) -> str | None:
        """Return a role marker in `text` that the model cannot distinguish from a real one."""

    @abstractmethod
    def frame_messages(self, messages: Sequence[Message], is_first_turn: bool) -> Int32Array:
        """Frame the `content` of the other roles' messages before a reply, and its start."""

    @abstractmethod
    def encode_text(self, text: str) -> Int32Array:
        """Return unframed token ids, for a reply that is known only as text."""

    def create_decoder(self) -> IncrementalDecoder:
        return IncrementalDecoder(self.token_bytes)

    def encode_prompt(self, message: str, system: str | None, is_first_turn: bool) -> Int32Array:
        """Frame one user message. `system` applies to the first turn only."""
        messages = [Message("system", system)] if is_first_turn and system is not None else []
        return self.frame_messages([*messages, Message("user", message)], is_first_turn)


def decode_reply(tokenizer: ChatTokenizer, token_ids: Iterable[int]) -> str:
    decoder = tokenizer.create_decoder()
    return decoder.decode(token_ids) + decoder.flush()


class ByteTokenizer(ChatTokenizer):
    """One token per UTF-8 byte. The special tokens are four bytes that UTF-8 never uses."""

    VOCAB_SIZE = 256
    SYSTEM_TOKEN_ID, USER_TOKEN_ID, ASSISTANT_TOKEN_ID, EOS_TOKEN_ID = range(252, 256)

    def __init__(self) -> None:
        self.framing_name = "default"
        self.supports_tools = True
        self.control_token_ids = frozenset(range(self.SYSTEM_TOKEN_ID, self.VOCAB_SIZE))
        self.reply_suffix_token_ids: Int32Array = np.array([self.EOS_TOKEN_ID], np.int32)
        self.token_bytes = [bytes([token_id]) for token_id in range(self.VOCAB_SIZE)]

    def replace_framing(self, name: str) -> Self:
        return {self.framing_name: self}[name]

    def find_role_marker(self, text: str) -> str | None:
        return None

    def frame_messages(self, messages: Sequence[Message], is_first_turn: bool) -> Int32Array:
        role_ids = dict.fromkeys(("system", "tools"), self.SYSTEM_TOKEN_ID)
        role_ids |= dict.fromkeys(("user", "tool"), self.USER_TOKEN_ID)
        parts = [b"%c%b" % (role_ids[item.role], item.content.encode()) for item in messages]
        framed = b"".join([*parts, b"%c" % self.ASSISTANT_TOKEN_ID])
        return np.frombuffer(framed, np.uint8).astype(np.int32)

    def encode_text(self, text: str) -> Int32Array:
        return np.frombuffer(text.encode(), np.uint8).astype(np.int32)
