"""What a client of the OpenAI endpoints sent and received, and its check against saved turns."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Literal

from msgspec.structs import replace

from stickymoe.bench.history import Violation, matches_request
from stickymoe.schema import Exchange, Turn, TurnInput, Usage

Api = Literal["dialogue", "chat", "responses"]


@dataclass(frozen=True, slots=True)
class Reply:
    """`dialogue_id` and `saved_index` are the response's `X-Dialogue-Id` and `X-Turn-Index`."""

    request: TurnInput
    text: str
    usage: Usage
    response_id: str
    dialogue_id: str
    saved_index: int


@dataclass(slots=True)
class Conversation:
    replies: list[Reply] = field(default_factory=list)
    """The replies that the conversation continued from."""
    duplicates: list[tuple[int, Reply]] = field(default_factory=list)
    """The replies to repeated requests, each with its turn's index in the conversation."""

    def list_replies(self) -> list[tuple[int, Reply]]:
        return [*enumerate(self.replies), *self.duplicates]


def get_system_prompt(history: Sequence[Reply], request: TurnInput) -> str | None:
    """Only a conversation's first request has the `system`, which every later one resends."""
    return (history[0].request if history else request).system


def check_reply(
    conversation: Conversation, index: int, reply: Reply, saved_turns: Sequence[Turn]
) -> Iterator[Violation]:
    """Check the reply to turn `index` against the turns of its own `dialogue_id`."""
    position = reply.dialogue_id, reply.saved_index
    if reply.usage.completion_tokens != reply.request.max_tokens:
        counts = f"{reply.usage.completion_tokens}, expected {reply.request.max_tokens}"
        yield Violation("wrong", *position, f"completion_tokens={counts}")
    if any(reply.text != other.text for other in conversation.replies[index : index + 1]):
        yield Violation("wrong", *position, "a repeated request got another reply")
    if reply.saved_index >= len(saved_turns):
        yield Violation("lost", *position, f"only {len(saved_turns)} turns are saved")
        return
    turn = saved_turns[reply.saved_index]
    system = get_system_prompt(conversation.replies[:index], reply.request)
    if not matches_request(turn, replace(reply.request, system=system), ignored_name="history"):
        yield Violation("lost", *position, "another request is saved at the reply's position")
    elif turn.reply != reply.text:
        yield Violation("changed", *position, "the saved reply differs from the streamed text")
    history: list[Exchange | Turn] = [
        *(saved_turns[0].history or ()),
        *saved_turns[: reply.saved_index],
    ]
    expected = [(item.request.message, item.text) for item in conversation.replies[:index]]
    if [(item.message, item.reply) for item in history] != expected:
        yield Violation("changed", *position, "the saved history differs from the conversation")
