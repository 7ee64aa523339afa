"""The chat framings of each checkpoint architecture."""

import msgspec
from msgspec.structs import replace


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

    def select_pieces(self, system: str | None, is_first_turn: bool) -> tuple[tuple[str, ...], str]:
        """Return the pieces of a turn, and the value of their `system` field."""
        system = self.default_system if system is None else system + self.system_separator
        if is_first_turn and system is not None:
            return self.first_turn, system
        return self.later_turn, ""


MIXTRAL_MARKERS = ("[INST]", "[/INST]")
_START, _END, _END_OF_TEXT = "<|start_of_role|>", "<|end_of_role|>", "<|end_of_text|>"
_GRANITE_TURN = (_START, "user", _END, "{message}", _END_OF_TEXT, "\n", _START, "assistant", _END)
_GRANITE = ChatFraming(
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
CHAT_FRAMINGS = {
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
