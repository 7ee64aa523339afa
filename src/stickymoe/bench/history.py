"""Records what clients sent and received, and checks that against the saved history. No I/O.

    record = DialogueRecord("id")
    record.add_request(index, request)            # before every send
    record.add_completion(index, request, event)  # after every `complete`, of retries too
    violations = check_history(record, dialogue.turns)

A request without a completion may or may not be saved. `verification.py` checks the replies.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Literal

import msgspec

from stickymoe.schema import CompleteEvent, Turn, TurnInput

MIN_SAVED_SITES = 2

ViolationKind = Literal[
    "lost", "doubled", "changed", "wrong", "not_durable", "rejected", "unreadable"
]
_Finding = tuple[ViolationKind, int, str]


class Violation(msgspec.Struct, frozen=True):
    kind: ViolationKind
    dialogue_id: str
    index: int
    detail: str


@dataclass(frozen=True, slots=True)
class Completion:
    index: int
    request: TurnInput
    event: CompleteEvent
    matches_stream: bool


@dataclass(slots=True)
class DialogueRecord:
    dialogue_id: str
    requests: dict[int, list[TurnInput]] = field(default_factory=dict)
    completions: list[Completion] = field(default_factory=list)
    rejections: dict[int, str] = field(default_factory=dict)

    def add_request(self, index: int, request: TurnInput) -> None:
        requests = self.requests.setdefault(index, [])
        if request not in requests:
            requests.append(request)

    def add_completion(
        self, index: int, request: TurnInput, event: CompleteEvent, streamed_text: str | None = None
    ) -> None:
        matches_stream = streamed_text in (None, event.reply)
        self.completions.append(Completion(index, request, event, matches_stream))

    def add_rejection(self, index: int, detail: str) -> None:
        """Record a permanent error, such as `turn_out_of_order`, in answer to a valid request."""
        self.rejections[index] = detail


def check_history(record: DialogueRecord, saved_turns: Sequence[Turn]) -> list[Violation]:
    """Return at most one violation of each kind per index.

    `saved_turns` must be read after the last completion; it is empty for `not_found`.
    """
    findings: list[_Finding] = [
        ("rejected", index, detail) for index, detail in record.rejections.items()
    ]
    for index in range(len(saved_turns)):
        findings += _check_saved_turn(record, saved_turns, index)
    for completion in record.completions:
        findings += _check_event(completion)
        findings += _check_is_saved(completion, saved_turns)
    details = {(kind, index): detail for kind, index, detail in findings}
    return [
        Violation(kind, record.dialogue_id, index, detail)
        for (kind, index), detail in details.items()
    ]


def _check_saved_turn(
    record: DialogueRecord, saved_turns: Sequence[Turn], index: int
) -> Iterator[_Finding]:
    turn = saved_turns[index]
    if turn.index != index:
        yield "changed", index, f"the saved turn at this position has index={turn.index}"
    if any(matches_request(turn, request) for request in record.requests.get(index, ())):
        return
    if any(matches_request(turn, earlier_turn) for earlier_turn in saved_turns[:index]):
        yield "doubled", index, "the saved turn repeats an earlier turn's request"
    else:
        yield "changed", index, "no client sent the saved request for this index"


def _check_event(completion: Completion) -> Iterator[_Finding]:
    index, request, event = completion.index, completion.request, completion.event
    token_count = event.usage.completion_tokens
    if event.index != index:
        yield "wrong", index, f"the `complete` event has index={event.index}"
    if not completion.matches_stream:
        yield "wrong", index, "the streamed text differs from the `complete` event's reply"
    if request.ignore_eos and request.max_tokens not in (None, token_count):
        yield "wrong", index, f"completion_tokens={token_count}, expected {request.max_tokens}"
    if len(set(event.saved_on)) < MIN_SAVED_SITES:
        yield "not_durable", index, f"saved_on={event.saved_on} has under {MIN_SAVED_SITES} sites"


def _check_is_saved(completion: Completion, saved_turns: Sequence[Turn]) -> Iterator[_Finding]:
    index = completion.index
    if index >= len(saved_turns):
        yield "lost", index, f"the turn completed, but only {len(saved_turns)} turns are saved"
    elif not matches_request(saved_turns[index], completion.request):
        yield "lost", index, "the turn completed, but another request is saved at its index"
    else:
        for name in ("state_digest", "finish_reason", "reply"):
            if getattr(saved_turns[index], name) != getattr(completion.event, name):
                yield "changed", index, f"the saved {name} differs from a `complete` event's"


def matches_request(turn: Turn, request: TurnInput, ignored_name: str = "") -> bool:
    """The server resolves an omitted `max_tokens`, so that matches any saved value."""
    return all(
        getattr(turn, name) == getattr(request, name)
        for name in TurnInput.__struct_fields__
        if name != ignored_name and (name != "max_tokens" or request.max_tokens is not None)
    )
