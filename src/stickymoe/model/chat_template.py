"""Selects the framing that a checkpoint's chat template produces.

The template is rendered on probe dialogues, never on a user's: it may read the clock, and its
output does not distinguish special tokens from user text that spells them.
"""

import contextlib
import re
from pathlib import Path
from typing import NamedTuple, NoReturn

import msgspec
from jinja2 import Template
from jinja2.sandbox import ImmutableSandboxedEnvironment

from stickymoe.errors import UsageError
from stickymoe.model.chat_framing import ChatFraming
from stickymoe.model.tokenizer_settings import TokenizerSettings
from stickymoe.model.tool_calls import render_definitions
from stickymoe.schema import Message

_GRANITE_DATES = re.compile(r"Knowledge Cutoff Date: .*?\.\sToday's Date: .*?\.\s")
# A transformers extension that only marks the assistant's text, for training.
_GENERATION_TAG = re.compile(r"(\{%-?\s*(?:end)?)generation\b")


class _Probe(NamedTuple):
    system: str | None
    messages: tuple[str, ...]


# The newlines expose a template that strips text.
_PROBES = (_Probe(None, ("One\n", "Two\n")), _Probe("System\n", ("One\n",)))
_PROBE_REPLY = "Reply"


class _RefusedProbeError(Exception):
    """The template called `raise_exception`."""


def select_framing(
    directory: Path, settings: TokenizerSettings, framings: dict[str, ChatFraming]
) -> str:
    """Return the name of the first framing that agrees with the template, if there is one."""
    source = _read_template(directory, settings)
    try:
        outputs = _render_probes(source, settings, framings["default"]) if source else {}
    except Exception as error:  # A template's expressions can raise any exception.
        raise UsageError(f"{directory}: the chat template cannot be rendered: {error}") from error
    differences = {name: _find_difference(framing, outputs) for name, framing in framings.items()}
    for name, difference in differences.items():
        if difference is None:
            return name
    raise UsageError(f"{directory}: the chat template is not supported: {differences['default']}")


def probe_tools(directory: Path, settings: TokenizerSettings, framing: ChatFraming) -> bool:
    """Return whether the template frames tool definitions and results as `framing` does."""
    tools = [{"name": "function"}]
    turn = [Message("user", "One"), Message("tool", "Result")]
    for system in ([], [Message("system", "System")]):
        pieces = framing.list_pieces(
            [*system, Message("tools", render_definitions(tools)), *turn], True
        )
        try:
            template = _compile_template(
                _read_template(directory, settings) or "", settings, framing
            )
            output = template.render(messages=msgspec.to_builtins(system + turn), tools=tools)
        except Exception:  # A template's expressions can raise any exception.
            return False
        if _normalize_prompt(output) != _normalize_prompt("".join(text for text, _ in pieces)):
            return False
    return True


def _read_template(directory: Path, settings: TokenizerSettings) -> str | None:
    path = directory / "chat_template.jinja"
    return path.read_text("utf-8-sig", "replace") if path.is_file() else settings.get_template()


def _refuse_probe(message: str) -> NoReturn:
    raise _RefusedProbeError(message)


def _compile_template(source: str, settings: TokenizerSettings, default: ChatFraming) -> Template:
    """The template renders like `apply_chat_template`."""
    environment = ImmutableSandboxedEnvironment(
        trim_blocks=True, lstrip_blocks=True, extensions=["jinja2.ext.loopcontrols"]
    )
    variables = {
        "bos_token": str(settings.bos_token or default.first_turn[0]),
        "eos_token": str(settings.eos_token or default.reply_suffix[0]),
        "tools": None,
        "documents": None,
        "add_generation_prompt": True,
        "raise_exception": _refuse_probe,
        "strftime_now": lambda _format: "DATE",
    }
    return environment.from_string(_GENERATION_TAG.sub(r"\1with", source), variables)


def _render_probes(
    source: str, settings: TokenizerSettings, default: ChatFraming
) -> dict[_Probe, str]:
    """A template need not accept a system message."""
    template, outputs = _compile_template(source, settings, default), {}
    for probe in _PROBES:
        messages = [{"role": "system", "content": probe.system}] if probe.system else []
        for message in probe.messages:
            messages.append({"role": "user", "content": message})
            messages.append({"role": "assistant", "content": _PROBE_REPLY})
        with contextlib.suppress(_RefusedProbeError) if probe.system else contextlib.nullcontext():
            outputs[probe] = template.render(messages=messages[:-1])
    return outputs


def _find_difference(framing: ChatFraming, outputs: dict[_Probe, str]) -> str | None:
    for probe, output in outputs.items():
        turns = []
        for index, message in enumerate(probe.messages):
            messages = [Message("system", probe.system)] if probe.system and not index else []
            pieces = framing.list_pieces([*messages, Message("user", message)], index == 0)
            turns.append("".join(text for text, _ in pieces))
        expected = "".join((_PROBE_REPLY, *framing.reply_suffix)).join(turns)
        if _normalize_prompt(output) != _normalize_prompt(expected):
            return f"it renders {output!r:.500}, expected {expected!r}"
    return None


def _normalize_prompt(text: str) -> str:
    """Mixtral's templates differ in whether they spell the space that SentencePiece prepends."""
    return re.sub(r" ?(\[/?INST\]) ?", r"\1", _GRANITE_DATES.sub("", text))
