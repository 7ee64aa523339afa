"""The chat framings of each checkpoint architecture."""

from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from stickymoe.model.chat_input import PARAGRAPH_SEPARATOR
from stickymoe.schema import Message

_GRANITE_TOOLS_SYSTEM = (
    "You are Granite, developed by IBM. You are a helpful AI assistant with access to the "
    "following tools. When a tool is required to answer the user's query, respond with "
    "<|tool_call|> followed by a JSON list of tools used. If a tool does not exist in the provided "
    "list of tools, notify the user that you do not have the ability to fulfill the request."
)

Piece = tuple[str, bool]
"""A string, and whether it is a special token instead of text."""


class ChatFraming(msgspec.Struct, frozen=True):
    """Sequences of pieces, each a special token or a format string of `system` and `message`.

    With `default_system=None`, a first turn without `system` is framed like a later turn.
    """

    template_marker: str
    special_tokens: tuple[str, ...]
    first_turn: tuple[str, ...]
    later_turn: tuple[str, ...]
    reply_suffix: tuple[str, ...]
    default_system: str | None = ""
    system_separator: str = ""

    def list_pieces(self, messages: Sequence[Message], is_first_turn: bool) -> list[Piece]:
        """Frame the other roles' messages before a reply, and the start of that reply."""
        system = self.default_system
        if is_first_turn and messages and messages[0].role == "system":
            system, messages = messages[0].content + self.system_separator, messages[1:]
        elif system and messages and messages[0].role == "tools":
            system = _GRANITE_TOOLS_SYSTEM
        has_system = is_first_turn and system is not None
        return self._frame_turn(system if has_system else None, messages)

    def format_pieces(self, pieces: Sequence[str], **fields: str) -> list[Piece]:
        return [(piece.format(**fields), piece in self.special_tokens) for piece in pieces]

    def _frame_turn(self, system: str | None, messages: Sequence[Message]) -> list[Piece]:
        """Without role headers, a later system message is a paragraph of the user's message."""
        text = PARAGRAPH_SEPARATOR.join(message.content for message in messages)
        pieces = self.later_turn if system is None else self.first_turn
        return self.format_pieces(pieces, system=system or "", message=text)


class RoleHeaderFraming(ChatFraming, frozen=True):
    """Frames a message of any role like the user's in `later_turn`, with that role's name."""

    def _frame_turn(self, system: str | None, messages: Sequence[Message]) -> list[Piece]:
        if system is not None:
            messages = [Message("system", system), *messages]
        start, _, *body = self.later_turn[:-3]
        pieces = []
        for message in messages:
            pieces += self.format_pieces((start, message.role, *body), message=message.content)
        return pieces + self.format_pieces(self.later_turn[-3:])


MIXTRAL_MARKERS = ("[INST]", "[/INST]")
_START, _END, _END_OF_TEXT = "<|start_of_role|>", "<|end_of_role|>", "<|end_of_text|>"
_GRANITE_TURN = (_START, "user", _END, "{message}", _END_OF_TEXT, "\n", _START, "assistant", _END)
_GRANITE = RoleHeaderFraming(
    template_marker=_START,
    special_tokens=(_START, _END, _END_OF_TEXT),
    first_turn=(_START, "system", _END, "{system}", _END_OF_TEXT, "\n", *_GRANITE_TURN),
    later_turn=_GRANITE_TURN,
    reply_suffix=(_END_OF_TEXT, "\n"),
    default_system="You are Granite, developed by IBM. You are a helpful AI assistant.",
)
_MIXTRAL = ChatFraming(
    template_marker="[INST]",
    special_tokens=("<s>", "</s>"),
    first_turn=("<s>", "[INST] {system}{message} [/INST]"),
    later_turn=("[INST] {message} [/INST]",),
    reply_suffix=("</s>",),
    system_separator="\n\n",
)
# Saved turns refer to these names, and the fingerprint covers "default": never edit an entry.
CHAT_FRAMINGS: dict[str, dict[str, ChatFraming]] = {
    "granitemoe": {
        "default": _GRANITE,
        "no-default-system": replace(_GRANITE, default_system=None),
    },
    "mixtral": {
        "control-tokens": replace(
            _MIXTRAL,
            special_tokens=("<s>", "</s>", *MIXTRAL_MARKERS),
            first_turn=("<s>", "[INST]", "{system}{message}", "[/INST]"),
            later_turn=("[INST]", "{message}", "[/INST]"),
        ),
        "default": _MIXTRAL,
    },
}
