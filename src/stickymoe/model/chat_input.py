"""The input of a turn in the form that homes run and save, apart from any API's request."""

import itertools
import operator
from collections.abc import Iterable, Sequence

from msgspec import UNSET, Struct

from stickymoe.schema import Decoding, Exchange, Message, Turn, TurnInput

PARAGRAPH_SEPARATOR = "\n\n"


class ResponseFields(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """What a Responses API object repeats from its request. No field changes the reply."""

    has_instructions: bool = False
    """Whether `messages[0]` came from `instructions`, which the next response does not inherit."""
    previous_response_id: str | None = None
    max_output_tokens: int | None = None
    metadata_json: str = "{}"
    is_background: bool = False
    options_json: str = "{}"
    """The options for tools and the output format that the request has set."""


class ChatInput(Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """With the model and the earlier turns, determines a reply. `messages` has any role order.

    This is a storage format: add fields only at the end and with a default, and add no limit.
    `max_tokens=None` selects the default of `resolve_max_tokens`.
    """

    messages: tuple[Message, ...]
    max_tokens: int | None = None
    temperature: float = 1.0
    top_p: float = 1.0
    seed: int = 0
    ignore_eos: bool = False
    stop: tuple[str, ...] = ()
    response_fields: ResponseFields | None = None
    decoding: Decoding | None = None

    def count_characters(self) -> int:
        return sum(len(render_text(message)) for message in self.messages)


def render_text(message: Message) -> str:
    """Return all text of `message`. No supported template has a slot for `name` or `refusal`."""
    text = "\n".join(filter(None, (message.content, message.refusal)))
    return f"{message.name}: {text}" if message.name else text


def merge_messages(messages: Iterable[Message]) -> list[Message]:
    """Return the messages as the model sees them: rendered, and one per run of equal roles.

    The results of several tool calls stay separate.
    """
    merged = []
    for role, group in itertools.groupby(messages, operator.attrgetter("role")):
        if role == "tool":
            merged += [Message(role, render_text(message)) for message in group]
            continue
        first, *others = group
        if others or first.name or first.refusal:
            first = Message(role, PARAGRAPH_SEPARATOR.join(map(render_text, (first, *others))))
        merged.append(first)
    return merged


def insert_tools(messages: Sequence[Message], tools: Sequence[Message]) -> list[Message]:
    """Put the messages with role `tools` after the leading system messages."""
    index = next((i for i, item in enumerate(messages) if item.role != "system"), len(messages))
    return [*messages[:index], *tools, *messages[index:]]


def to_chat_input(fields: TurnInput) -> ChatInput:
    """Convert a request or a turn of the dialogue API."""
    return ChatInput(
        (isinstance(fields, Turn) and fields.messages) or _list_messages(fields),
        fields.max_tokens,
        fields.temperature,
        fields.top_p,
        fields.seed,
        fields.ignore_eos,
        fields.stop or (),
        decoding=(isinstance(fields, Turn) and fields.decoding) or None,
    )


def to_turn(chat_input: ChatInput) -> Turn:
    """The inverse of `to_chat_input`. Sets `messages` only if the other fields do not suffice."""
    messages = merge_messages(chat_input.messages)
    system = messages.pop(0).content if messages[0].role == "system" else None
    if messages and messages[0].role == "assistant":
        messages.insert(0, Message("user", ""))
    expected_roles = ["user", "assistant"] * (len(messages) // 2) + ["user"]
    is_plain = [message.role for message in messages] == expected_roles and not any(
        message.name or message.refusal for message in chat_input.messages
    )
    history = tuple(
        Exchange(message.content, reply.content, reply.token_ids)
        for message, reply in zip(messages[::2], messages[1::2], strict=False)
    )
    return Turn(
        message=(messages if is_plain else chat_input.messages)[-1].content,
        system=system if is_plain else None,
        history=history if is_plain else UNSET,
        messages=UNSET if is_plain else chat_input.messages,
        max_tokens=chat_input.max_tokens,
        temperature=chat_input.temperature,
        top_p=chat_input.top_p,
        seed=chat_input.seed,
        ignore_eos=chat_input.ignore_eos,
        stop=chat_input.stop,
        decoding=chat_input.decoding or UNSET,
    )


def _list_messages(fields: TurnInput) -> tuple[Message, ...]:
    messages = [] if fields.system is None else [Message("system", fields.system)]
    for exchange in fields.history or ():
        messages += [
            Message("user", exchange.message),
            Message("assistant", exchange.reply, token_ids=exchange.reply_token_ids),
        ]
    return (*messages, Message("user", fields.message))
