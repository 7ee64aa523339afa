"""Chat framing and token bytes for a checkpoint's `tokenizer.json`."""

import copy
import re
from collections.abc import Sequence
from pathlib import Path
from typing import Self

import msgspec
import numpy as np
from tokenizers import CompiledTokenizer, Tokenizer, decoders

from stickymoe.errors import UsageError
from stickymoe.model.arrays import Int32Array
from stickymoe.model.chat_framing import MIXTRAL_MARKERS, ChatFraming, Piece
from stickymoe.model.chat_template import probe_tools, select_framing
from stickymoe.model.checkpoint_files import read_json_file
from stickymoe.model.tokenizer import ChatTokenizer, decode_reply
from stickymoe.model.tokenizer_settings import read_tokenizer_settings
from stickymoe.schema import Message


class _TokenizerModel(msgspec.Struct):
    dropout: float | None = None


class _TokenizerFile(msgspec.Struct):
    model: _TokenizerModel


class CheckpointTokenizer(ChatTokenizer):
    """Uses the one of `framings` that the checkpoint was tuned for."""

    def __init__(self, path: Path, framings: dict[str, ChatFraming], vocab_size: int) -> None:
        if dropout := read_json_file(path, _TokenizerFile).model.dropout:
            raise UsageError(f"{path}: dropout={dropout} is not supported")
        try:
            definition = Tokenizer.from_str(path.read_text("utf-8-sig"))
            self._tokenizer = definition.compile()
        except (OSError, ValueError) as error:
            raise UsageError(f"{path}: {error}") from error
        self._vocabulary = vocabulary = self._tokenizer.get_vocab()
        if missing_tokens := set(framings["default"].special_tokens) - vocabulary.keys():
            raise UsageError(f"{path}: the special tokens {sorted(missing_tokens)} are missing")
        if (max_id := max(vocabulary.values())) >= vocab_size:
            raise UsageError(f"{path}: token id {max_id} is not below vocab_size={vocab_size}")
        is_byte_level = isinstance(definition.decoder, decoders.ByteLevel)
        self.token_bytes = _list_token_bytes(self._tokenizer, vocab_size, is_byte_level)
        for token in filter(self._is_encoded_from_text, framings["default"].special_tokens):
            raise UsageError(f"{path}: {token} is not a special token, so text could forge it")
        self._check_decoder(path)
        has_prefix_space = decode_reply(self, self.encode_text("a")) == " a"
        settings = read_tokenizer_settings(path.parent, self._tokenizer, has_prefix_space)
        self._framings = {
            name: framing
            for name, framing in framings.items()
            if vocabulary.keys() >= set(framing.special_tokens)
        }
        self._set_framing(select_framing(path.parent, settings, self._framings))
        self.supports_tools = probe_tools(path.parent, settings, framings[self.framing_name])
        self.end_token_ids = {int(self.reply_suffix_token_ids[0])}
        """The tokens with which the framing and the tokenizer's settings end a reply."""
        if (eos_token_id := vocabulary.get(str(settings.eos_token or ""))) is not None:
            self.end_token_ids.add(eos_token_id)
        self.control_token_ids = frozenset(
            [token_id for token_id, token in self._tokenizer.added_tokens.items() if token.special]
            + list(self._special_ids.values())
        )

    def replace_framing(self, name: str) -> Self:
        if name == self.framing_name:
            return self
        tokenizer = copy.copy(self)
        tokenizer._set_framing(name)
        return tokenizer

    def find_role_marker(self, text: str) -> str | None:
        if not self._text_markers:
            return None
        text += decode_reply(self, self.encode_text(text))  # A normalizer may produce a marker.
        return next((marker for marker in self._text_markers if marker in text), None)

    def frame_messages(self, messages: Sequence[Message], is_first_turn: bool) -> Int32Array:
        framing = self._framings[self.framing_name]
        return self._encode_pieces(framing.list_pieces(messages, is_first_turn))

    def encode_text(self, text: str) -> Int32Array:
        encoding = self._tokenizer.encode(
            text,
            add_special_tokens=False,
            encode_special_tokens=True,  # Encodes their spelling as ordinary text.
            padding=None,
            truncation=None,
        )
        return np.array(encoding.ids, np.int32)

    def _set_framing(self, name: str) -> None:
        framing = self._framings[name]
        self.framing_name = name
        self._special_ids: dict[str, int] = {
            token: self._vocabulary[token] for token in framing.special_tokens
        }
        self.reply_suffix_token_ids = self._encode_pieces(
            framing.format_pieces(framing.reply_suffix)
        )
        self._text_markers = [
            marker
            for marker in (MIXTRAL_MARKERS if framing.template_marker in MIXTRAL_MARKERS else ())
            if marker not in self._special_ids or self._is_encoded_from_text(marker)
        ]

    def _is_encoded_from_text(self, token: str) -> bool:
        return self._vocabulary[token] in self.encode_text(token)

    def _check_decoder(self, path: Path) -> None:
        """Compare the token bytes with the file's decoder, on tokens of whole characters."""
        token_ids = sorted(
            token_id
            for token, token_id in self._vocabulary.items()
            if "\ufffd" not in self.token_bytes[token_id].decode(errors="replace")
            and not token.startswith("<0x")
        )
        if decode_reply(self, token_ids).lstrip() != self._tokenizer.decode(token_ids).lstrip():
            raise UsageError(f"{path}: the decoder is neither ByteLevel nor that of SentencePiece")

    def _encode_pieces(self, pieces: list[Piece]) -> Int32Array:
        token_ids = [
            np.array([self._special_ids[text]], np.int32) if is_special else self.encode_text(text)
            for text, is_special in pieces
        ]
        return np.concatenate(token_ids)


# Byte-level BPE spells printable bytes as themselves, and the others from U+0100 upwards.
_UNPRINTABLE_BYTES = [*range(0x21), *range(0x7F, 0xA1), 0xAD]
_BYTE_LEVEL_TRANSLATION = dict(enumerate(_UNPRINTABLE_BYTES, 0x100))


def build_byte_tokenizer_definition() -> dict[str, object]:
    """Return a `tokenizer.json` that encodes text like `ByteTokenizer`."""
    code_points = {byte: code_point for code_point, byte in _BYTE_LEVEL_TRANSLATION.items()}
    vocabulary = {chr(code_points.get(byte, byte)): byte for byte in range(256)}
    byte_level = {"type": "ByteLevel", "add_prefix_space": False, "trim_offsets": False}
    return {
        "version": "1.0",
        "added_tokens": [],
        "pre_tokenizer": byte_level,
        "decoder": byte_level,
        "model": {"type": "BPE", "vocab": vocabulary, "merges": []},
    }


def _decode_byte_level(token: str) -> bytes:
    return token.translate(_BYTE_LEVEL_TRANSLATION).encode("latin-1", "replace")


def _decode_sentencepiece(token: str) -> bytes:
    if byte_fallback := re.fullmatch(r"<0x([0-9A-F]{2})>", token):
        return bytes.fromhex(byte_fallback[1])
    return token.replace("\u2581", " ").encode()


def _list_token_bytes(
    tokenizer: CompiledTokenizer, vocab_size: int, is_byte_level: bool
) -> list[bytes]:
    """Return the bytes of each token id. Special and unassigned ids have none."""
    decode_token = _decode_byte_level if is_byte_level else _decode_sentencepiece
    token_bytes = [b""] * vocab_size
    for token, token_id in tokenizer.get_vocab(with_added_tokens=False).items():
        token_bytes[token_id] = decode_token(token)
    for token_id, added_token in tokenizer.added_tokens.items():
        token_bytes[token_id] = b"" if added_token.special else added_token.content.encode()
    return token_bytes
