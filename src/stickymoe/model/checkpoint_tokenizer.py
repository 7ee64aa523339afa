"""Chat framing and token bytes for a checkpoint's `tokenizer.json`.

Chat templates are recognized but never executed: they may read the clock, and their output does
not distinguish special tokens from user text that spells them.
"""

import re
from pathlib import Path

import msgspec
import numpy as np
from tokenizers import CompiledTokenizer, Tokenizer, decoders

from stickymoe.errors import UsageError
from stickymoe.model.arrays import Int32Array
from stickymoe.model.checkpoint_files import read_json_file
from stickymoe.model.tokenizer import IncrementalDecoder


class ChatFraming(msgspec.Struct, frozen=True):
    """Sequences of pieces, each a special token or a format string of `system` and `message`."""

    template_marker: str
    special_tokens: tuple[str, ...]
    first_turn: tuple[str, ...]
    later_turn: tuple[str, ...]
    reply_suffix: tuple[str, ...]
    default_system: str = ""
    system_separator: str = ""


_START, _END, _END_OF_TEXT = "<|start_of_role|>", "<|end_of_role|>", "<|end_of_text|>"
_GRANITE_TURN = (_START, "user", _END, "{message}", _END_OF_TEXT, "\n", _START, "assistant", _END)
CHAT_FRAMINGS = {
    "granitemoe": ChatFraming(
        template_marker=_START,
        special_tokens=(_START, _END, _END_OF_TEXT),
        first_turn=(_START, "system", _END, "{system}", _END_OF_TEXT, "\n", *_GRANITE_TURN),
        later_turn=_GRANITE_TURN,
        reply_suffix=(_END_OF_TEXT, "\n"),
        default_system="You are Granite, developed by IBM. You are a helpful AI assistant.",
    ),
    "mixtral": ChatFraming(
        template_marker="[INST]",
        special_tokens=("<s>", "</s>"),
        first_turn=("<s>", "[INST] {system}{message} [/INST]"),
        later_turn=("[INST] {message} [/INST]",),
        reply_suffix=("</s>",),
        system_separator="\n\n",
    ),
}


class _TokenizerConfig(msgspec.Struct):
    chat_template: object = None


def select_chat_framing(directory: Path, model_type: str) -> ChatFraming:
    """Return the framing of the architecture, unless the checkpoint was tuned for another one."""
    framing = CHAT_FRAMINGS[model_type]
    template = None
    if (template_file := directory / "chat_template.jinja").is_file():
        template = template_file.read_text("utf-8", "replace")
    elif (config_file := directory / "tokenizer_config.json").is_file():
        template = str(read_json_file(config_file, _TokenizerConfig).chat_template or "")
    if template and framing.template_marker not in template:
        raise UsageError(
            f"{directory}: the chat template is not supported; "
            f"expected one that uses {framing.template_marker}"
        )
    return framing


class CheckpointTokenizer:
    """Implements `ChatTokenizer`."""

    def __init__(self, path: Path, framing: ChatFraming, vocab_size: int) -> None:
        try:
            definition = Tokenizer.from_str(path.read_text("utf-8-sig"))
            self._tokenizer = definition.compile()
        except (OSError, ValueError) as error:
            raise UsageError(f"{path}: {error}") from error
        vocabulary = self._tokenizer.get_vocab()
        if missing_tokens := set(framing.special_tokens) - vocabulary.keys():
            raise UsageError(f"{path}: the special tokens {sorted(missing_tokens)} are missing")
        if (max_id := max(vocabulary.values())) >= vocab_size:
            raise UsageError(f"{path}: token id {max_id} is not below vocab_size={vocab_size}")
        self._framing = framing
        self._special_ids = {token: vocabulary[token] for token in framing.special_tokens}
        is_byte_level = isinstance(definition.decoder, decoders.ByteLevel)
        self._token_bytes = _list_token_bytes(self._tokenizer, vocab_size, is_byte_level)
        self.reply_suffix_token_ids = self._encode_pieces(framing.reply_suffix)

    def encode_prompt(self, message: str, system: str | None, is_first_turn: bool) -> Int32Array:
        framing = self._framing
        system = framing.default_system if system is None else system + framing.system_separator
        pieces = framing.first_turn if is_first_turn else framing.later_turn
        return self._encode_pieces(pieces, message=message, system=system)

    def encode_text(self, text: str) -> Int32Array:
        encoding = self._tokenizer.encode(
            text,
            add_special_tokens=False,
            encode_special_tokens=True,  # Encodes their spelling as ordinary text.
            padding=None,
            truncation=None,
        )
        return np.array(encoding.ids, np.int32)

    def create_decoder(self) -> IncrementalDecoder:
        return IncrementalDecoder(self._token_bytes)

    def _encode_pieces(self, pieces: tuple[str, ...], **fields: str) -> Int32Array:
        token_ids = [
            np.array([self._special_ids[piece]], np.int32)
            if piece in self._special_ids
            else self.encode_text(piece.format(**fields))
            for piece in pieces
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
